# "No loss. Check the guests" while the counts located lost packets

**Found by** an independent, model-run test of the reports.

**How it showed.** Complete counts missed 6 of 14,910 packets at one host.

**Cause.** Counts withheld `no_loss` only from one packet in 2,000 on, and the next step ignored them.

**Fix.** Three missing packets withhold it at any rate. With one or two, and in stored verdicts, the next step names the place and not the guests.

**Test.** `TestDecideWithCounts/under_0.05%_of_the_flow`, `TestNextStepOfNoLossNamesMissingPackets`, and the reproducer.

**Cost.** Very fast flows with rare loss are `unsampled_loss`.
