# Four tests had lost checks

**Found by** a model-run review of the changes to tests.

| Test | What it had lost | Result with the check |
|---|---|---|
| `TestOverlappingBackendIsHidden` | Its inventory of over 50,000 NICs | Overlaps stay hidden. But without an overlap the caller no longer sees its own rule, the cost of [a fix](overlapping-address-reveals-backend.md). That case is now expected to fail |
| `TestTraceIsCancelledWhenItsNICOrAddressMovesToAnotherTenant` | An outbound trace goes on when its NIC's public address moves | Passes |
| `TestARestoreTakesNothingFromOneThatFailedItsChecksum` | The segments of the failed restore, which now removes them itself | Passes with copies of them, and fails if unverified segments are trusted |
| `TestLinkIsNamedBesideAStandbyThatIsDown` | Two of its five seeds | Passes |
