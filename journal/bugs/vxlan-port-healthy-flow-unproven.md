# A healthy flow through a VXLAN port was `records_incomplete`

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** All 100 packets were delivered, and all were unproven. 35bfb27 said `no_loss`.

**Cause.** The driver sends on another interface inside its own call, and that send replaced the CPU's only transmission.

**Fix.** A tunnel port is a stacked port on the interfaces that can carry it. A send on an interface without a role has its own transmission, which also repairs a macvlan underlay.

**Test.** `TestTunnelPortSendsWhenItsCarrierDoes`, `TestUnderlayWhoseDriverSendsOnAnotherInterfaceHasItsSends`, and `reproducers/connectors/vxlan-port-healthy-flow-unproven`.

**Cost.** None measured.
