# A second cluster that refused API requests still served collectors

- **Found by** an independent, model-run test of the fix of [grown-cluster-split](grown-cluster-split.md).
- **Showed** as traces of the healthy majority without a verdict, after a replaced founder had been unreachable for its first 5 s and had formed a second cluster. The collectors took their assignments from it.
- **Cause.** A split withheld only the API and readiness. The store address still served collectors, and controllers without a member.
- **Fix.** A split closes every connection of the store address, and new ones are refused while it lasts.
- **Test.** `TestSecondClusterClosesAndRefusesCollectors`.
- **Cost.** None measured.
- **Open.** Until the others reach it, the second cluster answers as a new one.
