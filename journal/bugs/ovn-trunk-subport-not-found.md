# An OVN child port was imported and never found

**Found by** an independent, model-run test of the agents on real switches.

**How it showed.** Each trace of it was `nic_not_found`.

**Cause.** A child port has no interface of its own.

**Fix.** `import-ovn` leaves it out.

**Test.** `TestChildPortIsNoNIC`, and `reproducers/connectors/ovn-trunk-subport-not-found`.

**Cost.** Child ports cannot be traced.
