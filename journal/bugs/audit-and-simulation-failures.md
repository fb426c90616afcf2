# Failures of the audit and of fresh simulated schedules

**Found by** model-run passes of both.

**The audit** at 03f4551, seed 94001, two runs at a time on 4 cores: 10 of 17 runs failed. None named a wrong site or lost a trace, and `attachment` held. `peak` and `upgrade` did not run.

| check | cause | state |
|---|---|---|
| `conclusiveness`, lossy links | [Small caps](small-cap-lossy-link-not-named.md) | Fixed |
| `conclusiveness`, healthy flows | Reordering or duplicates make the counts too uncertain to cover the waits for grants in a sample of 2 s | Open |
| `sample_periods` | After a restart, the replies' period began with the latest epoch | Fixed; those runs were not repeated |
| `early_ends` | A restart withdrew the proof of a link after marking had stopped for it | Open |
| `path_counts` | Replies were counted until their sampler closed, 6 s after their period | Open |
| `sample_size` | One `no_loss` with 50 discovery packets of 55 | Not examined |
| `lab_health` | One rule was left at a switch whose agent had been stopped. Probably a hint whose status never arrived, which is not waited for | Open |

Two attempts each to show the healthy flows and the early end in the simulation failed, so only the audit shows them.

**The simulation** at 2f26a72 without d734ba2, `--situation any --seed 710000000`: 9 of 40,000 schedules (209,234 traces) failed. None had a false all-clear. One counted a delayed packet among the losses of a link
that was dead, and eight had an untrue reason. One schedule of each untrue reason is in `TestSavedSchedules`, expected to fail. `delivered_elsewhere` arises because the stand-in switch reports a drop without its port.
The other causes were not examined.
