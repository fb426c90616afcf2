# A denial became a drop without a reason if its verdict was lost

**Found by** the lab's `linux` scenario, on starved cores.

**How it showed.** Four traces of flows that a rule denied gave `dropped, unknown` at the right hop.

**Cause.** If the socket of nftables' rule tracing overflows, the agent forgets the verdicts that it holds. A drop without a verdict was then taken for one that no rule made. The run's logs do not show an overflow; a paused agent reproduces the records.

**Fix.** Such a drop is a gap if its packet arrived before the last overflow was noticed. With that alone, another run on busy cores lost six answers to such gaps: only rounds read the socket, and a round waits for a grace period and for `nft`. The reader of events now empties it too.

**Test.** `TestDenialIsAGapIfItsVerdictWasLost` and `TestVerdictsAreReadWhileARoundIsBlocked`.

**Cost.** Those packets are unproven, also the ones that an ingress chain dropped.
