# Deliveries to two NICs of one host were credited to one

**Found by** an independent, model-run test of verdicts.

**How it showed.** Two VMs got 165 and 134 marks, and the verdict said that all 299 reached one.

**Cause.** A node of the path had one exit port and one count.

**Fix.** `PathNode.exits` has a count for each port, if there are several.

**Test.** `TestEachExitPortHasItsOwnCount` and `verdicts/deliveries-at-one-host-credited-to-one-nic`.

**Cost.** None.
