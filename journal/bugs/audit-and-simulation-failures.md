# Failures of the audit and of fresh simulated schedules

**Found by** model-run passes of both.

**The audit** at 03f4551, seed 94001, two runs at a time on 4 cores: 10 of 17 runs failed. None named a wrong site or lost a trace, and `attachment` held. `peak` and `upgrade` did not run.

| check | cause | state |
|---|---|---|
| `conclusiveness`, lossy links | [Small caps](small-cap-lossy-link-not-named.md) | Fixed |
| `conclusiveness`, healthy flows | Reordering or duplicates make the counts too uncertain to cover the waits for grants in a sample of 2 s | [Fixed](small-cap-wildcard-inconclusive.md). Open with per-trace arming if discovery ends before a delayed packet has found the last hops |
| `sample_periods` | After a restart, the replies' period began with the latest epoch | Fixed, [twice](reply-period-omits-marks-before-reboot.md) |
| `early_ends` | A restart withdrew the proof of a link after marking had stopped for it. Or a standby restarted before it was cleared, or a new owner had no confirmation of an ended epoch | Open. The last needs the confirmation in the record file |
| `path_counts` | Replies were counted until their sampler closed, 6 s after their period | [Fixed](replies-counted-beyond-their-period.md) |
| `sample_size` | One `no_loss` with 50 discovery packets of 55 | [Fixed](discovery-takes-slow-sample.md) |
| `sample_size` | Under 80% of the cap was used: replies on a starved switch left their IDs unused, a reboot voided a grant, or a late restart regained none | Open. A longer wait for the restarted hop's records changed no simulated trace, and was undone |
| `lab_health` | One rule was left at a switch whose agent had been stopped. Probably a hint whose status never arrived, which is not waited for | Open |

Two attempts to show the early end in the simulation failed, so only the audit shows it. `lab_health` did not fail again in 20 further runs.

After the fix for short samples, 8 runs were repeated on 4 busy cores. `late-records` and `switch-clocks` passed. `ahead`, `per-trace`, `processes` and both runs with restarts failed `early_ends`, and `tickets` failed `path_counts`.
Three of them, whose switches the machine starved, also failed `sample_size` and `unmarked_packets`, and two of those `conclusiveness`. Only `tickets` was repeated after the fixes for `path_counts` and for [damaged marks](damaged-marks-end-discovery.md), and passed.

**The simulation** at 2f26a72 without d734ba2, `--situation any --seed 710000000`: 9 of 40,000 schedules (209,234 traces) failed. None had a false all-clear. One counted a delayed packet among the losses of a link
that was dead, and eight had an untrue reason. One schedule of each untrue reason is in `TestSavedSchedules`, expected to fail. `delivered_elsewhere` arises because the stand-in switch reports a drop without its port.
The other causes were not examined.
