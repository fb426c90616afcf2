# A flow whose later fragments were all denied got `no_loss`

**Found by** an independent, model-run test of verdicts on Linux.

**How it showed.** The sender sent the last fragment first, and a rule dropped it. Every first fragment arrived, and counted as its datagram.

**Cause.** A later fragment has no ports, so it is marked only after its first. The proof took bytes without a record for bytes that the guest had never sent, and called them delivered.

**Fix.** Such a packet is unproven (`EveryFragmentMarked`). Evidence of format 3 keeps the old rule.

**Test.** `connectors/reordered-fragments-give-no-loss`, and a script of `internal/verdict` that had asserted the wrong answer.

**Cost.** A healthy flow with such fragments is inconclusive, and the rule is not named. That needs a first hop that logs fragments before it knows their flow.
