# The lab counted a slow read as a changed verdict

- **Found by** a run of `retention-bucket` on three busy cores, in which `changed_verdict_count` was 32 of 36,000.
- **Cause.** The final reads shared one deadline of about a minute. After it, each of 256 concurrent reads had 1 s, and a trace without an answer counted as one without a verdict.
- **Fix.** A final read waits until a minute after the last one that was answered before it began. A trace that stays unreadable still fails the gate.
- **Test.** `TestSlowFinalReadIsNoLostTrace`.
