# On OVN, a disabled port was reported as a spoofed address

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** The verdict was `spoof_check` for a port without port security.

**Cause.** One flow drops both, and every stage of port security had that reason.

**Fix.** A disabled source port is `port_down`, and the egress stage has no reason.

**Test.** `TestOnlyARefusedSourceAddressIsSpoofing`, and `reproducers/connectors/ovn-disabled-port-called-spoofing`.

**Cost.** None.
