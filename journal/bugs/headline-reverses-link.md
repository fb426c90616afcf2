# The headline reversed a link

**Found by** an independent, model-run check of clients' histories.

**Symptom.** "297 packets left router-2 for router-1", although router-2 had denied them and router-1 was its unreachable predecessor. Unused IDs were counted as having left too.

**Cause.** The wording took any cause with two switches for a link from the last that saw the packets, and merged causes of different kinds.

**Fix.** Only packets on a link of the verdict's graph are said to have left. The others are counted separately, and as a bound if they include granted IDs.

**Tests.** `TestOnlyPacketsThatWereSentToAnUnreachableSwitchLeftForIt` failed without the fix. The reproducer is `history/headline-reverses-link`.
