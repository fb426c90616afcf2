# Four false all-clears on samples of one to twenty packets

**Found by** a campaign of the simulation.

| script in `TestRegressions` | cause | fix |
|---|---|---|
| `overtaking-on-a-slow-link-hides-loss` | Later packets overtook the last mark in a slow queue, and made up for 3 of 4 lost ones. | Counts that show reordering verify nothing if a mark took longer than the transit bound. |
| `mark-of-an-expired-epoch-after-a-stall` | A mark after the agent's start was taken as misdated, although its epoch had only expired. The period began at the submission, across a stall. | Without a restart, the mark need only precede the next epoch. |
| `stall-spans-two-samplers` | Only the stalls of the sampler with the longest total were used. | Other samplers' stalls at other times count too. |
| `predicted-origin-restarts-without-a-report` | A predicted origin whose epoch ended without a report counted as unused. It had marked a reply that was lost. | It stays in the sample if packets were sent to its switch. |
