# `no_loss` rested on one marked reply while a rule denied a fifth of them

**Found by** an independent, model-run check of clients' histories.

**How it showed.** Every switch armed in 9 s, and the deadline was 30 s. The forward sample got 299 marks, and the replies 1.

**Cause.** Half-way to the deadline the replies lost their reserve of IDs, although their sampler was about to open. No premise asked for more than one delivered packet.

**Fix.** The reserve lasts as long as replies may still be marked. The premise `SampleNotStarved` withholds `no_loss` from a sample of under 33 packets that has under an eighth of its direction's marks, or of the cap if its sampler of replies opened late and ran out of IDs.

**Test.** `TestRepliesKeepTheirIDsWhileTheirSamplerArms`, and the reproducer.

**Cost.** If the replies' sampler never opens, the forward sample has three quarters of the cap and ends at the deadline.
