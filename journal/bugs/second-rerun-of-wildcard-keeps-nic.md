# The second rerun of a wildcard keeps its NIC for another flow

**Found by** an independent, model-run test of [a fix](rerun-of-wildcard-refused-after-nic-added.md), which caused it.

**How it shows.** A rerun of a rerun, with the flow of another NIC of the VM, is refused until `--nic` is given.

**Cause.** The first rerun stores the NIC as named.

**Fix.** None yet. The earlier fix stays, because it refused a rerun without any change. Left to try: a request field for the earlier direction, so that the controller can keep the NIC itself.

**Test.** `TestSecondRerunOfAWildcardLooksUpTheNICOfAnotherFlow` is expected to fail.
