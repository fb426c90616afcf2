# The summary of a restored trace gave its reason twice

- **Found by** a model-run review of the known issues.
- **Cause.** The unproven packets have a switch and the direction's cause has none, so they formed two groups with the same wording.
- **Fix.** `store_restored` forms one group, whatever the switch.
- **Test.** `TestRestoredTraceClaimsNothingAboutItsPackets`.
