# The trace of a public address named an internal client's host

**Found by** an independent, model-run test of earlier leads.

**How it showed.** A server's inbound trace over VXLAN was `denied` at the host of an internal client, which was traced at the same time.

**Cause.** The claim for `0.0.0.0/0 -> VM` matched the other trace's marks, and the server's host followed their replies.

**Fix.** A claim with a source prefix is shared, like [one behind a NAT](compact-claim-marks-other-vms-replies.md).

**Test.** `leads/public-address-trace-follows-internal-client`.
