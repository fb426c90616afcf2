# Trace tags

## Problem

A tag must never be reused, also after retention, after a restore of an old backup, after a second restore of the same one,
and with any wall clock. It has 62 bits. Lists and retention need tags in about the order of submission.

## Options

These were reasoned through, not measured.

| option | why not |
|---|---|
| Time in the upper bits | A clock step repeats or exhausts tags. |
| The revision of the creating write | It is unknown until after the write that needs it as a key, and starts again after a restore. |
| Compare-and-swap of a counter with each batch | Three controllers conflict exactly when they are busiest. |
| Long-lived blocks per controller | An idle controller hands out old tags hours later. |

## Choice

A controller reserves 256 tags by putting one key and reading its etcd version. That increments atomically, cannot conflict,
and a repeated request only skips a block. A block expires after one second of monotonic time. The cost is one more write a
second per busy controller, and one before the first trace after a pause.

Each lifetime of a store starts at `max(end of the backup's tags + 2^40, clock) + random(2^46)`.

- 2^40 covers ten years of the original running on after its backup.
- Two restores of one backup share all their state, so only randomness can separate them if the clock is wrong. The guarantee
  is then probabilistic: if the first has used N tags, the second overlaps them with a probability of about 2N / 2^46, which
  is 1 in 35,000 after a billion tags. Harm also needs a switch that still holds that tag's trace.
- The clock term, 2^28 a second and capped at half the range, orders lifetimes that are more than three days apart. Closer
  ones may be in either order.

A trace is created only if the tag space is still the one that its tag came from, so a controller that outlives a restore
cannot use its old block. The ID is the tag in Crockford's base 32, about 11 characters.

A store that [may have been rolled back](bugs/rollback-reuses-trace-ids.md) skips `2^40 + random(2^42)` tags within its lifetime, which leaves room for over 600,000 skips.
Each outage of all controllers [causes one](bugs/rollback-of-all-disks-reuses-ids.md), so the gap of a restore has grown from 2^40 to 81 x 2^40, which passes 16 skips after the backup and
leaves room for 15,000 restores in a row. After more skips, the restore is separated from the original by chance, like a second restore.

## IDs after a restore

Chance alone separated the tags of two restores of one backup, and a ticket that quoted an ID of one could show a trace of the other. The tag cannot grow, because it is in the mark.
The ID can: each restore draws a suffix of 30 bits, and its traces store it. An equal ID now needs an equal tag and an equal suffix, which is 1 in 35,000 times 1 in a billion after a billion traces.

- The tag is padded to 13 digits before the suffix, so an ID stays one word of base 32, and its length tells the two forms apart. A separator would have broken callers that match IDs by a pattern.
- A request with a suffix costs one more read, which compares it with the stored one. An ID without a suffix is still accepted, because logs of collectors have only the tag.
- A random suffix for each trace was rejected: incidents name their examples from an index that has only tags, and would have had to read every example.
- Rollbacks get no suffix. Every start of a sole controller and every outage of all counts as a possible rollback, so nearly all IDs would have grown.
