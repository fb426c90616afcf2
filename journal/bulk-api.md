# Bulk submission and a stream of verdicts

## Problem

Automation made two calls for each trace, one of them a long poll. With short traces the API was a quarter of the controllers' profile, and a consumer of all verdicts had to page through lists, which are in the order of submission.

## Submission

`CreateTraces` runs `CreateTrace` for each request, so admission, idempotency and the audit log have one implementation. The client joins concurrent *attempts* into calls, beneath its failover.
Retries, `submission_id` and `Retry-After` therefore work for each trace as before. With a controller of 0.3.0 it makes single calls.

## The stream's cursor

| option | result |
|---|---|
| The client names the traces that it still lacks | Not built. It is exact and stateless, but cannot serve a consumer that did not submit them. |
| The verdict's time | Rejected. A proposing controller stamps it before the commit, which may be delayed without a bound. |
| The archive's positions alone | Rejected. A trace gets one only after its attachment period. |
| Store the revision with each verdict | Not built. A controller of 0.3.0 would drop it when it archives. |
| **A revision and an archive position** | Chosen. Nothing new is stored. |

Each controller keeps the tags of the last 131,072 verdicts with their revisions. If they reach back to the cursor, a resumption repeats at most the verdicts of one entry of the log. The revision of the watch's response was used first, and a lagging controller then repeated older ones.
Otherwise, as after a restart of that controller, it reads the archive from the position and then all decided traces in etcd. That skips nothing, because a verdict after the cursor was not archived at the cursor. It repeats those that
were decided but not yet archived. So the stream is at least once.

After a rollback of the store, revisions repeat, so the cursor has the number of vouches. At first that number also rose when all members restarted, which ended every stream; a vouch now has a term step of its own. After the rollback of an external etcd or of all members together, it is refused only while it is ahead of the store. `hoptrace batch` reads a trace by itself 10 s after its deadline, so it ends in that case too.

## Results

At 110 traces a second the controllers took 6% less, with about one request in each call; larger bundles were not measured. `hoptrace batch` got all 600 verdicts of 600 rows in 7.3 s, while the controllers were killed and restarted in turn.

## Details at 0.4.0

The manual has these in shorter form.

### Methods (api.md)

| method | role | what it does |
|---|---|---|
| `WatchTrace` | viewer | Streams provisional progress twice a second, with `notices` of what the trace waits for: a switch that does not answer, a first packet, or (`tracer_unavailable`) a collector that has not reported for 4 s. The last message has the verdict. The stream ends if its token expires or is revoked, or if the client accepts no data for 30 s. |
| `GetStatus` | viewer | Controllers, live collectors, running traces, inventory counts, and the sizes of the store and the archive. While the controller cannot write to the store, `are_collectors_unknown` is set. |
| `CheckSwitches` | tracer | Asks the agents of up to 1,000 switches a page what limits their traces. A token that is limited to tenants must give one of its VMs, and gets no `detail`. |
| `GetVM` | viewer | A VM's NICs, and the tenant of each one's network. `tenant` is empty if they differ. |
| `ImportInventory`, `UpdateInventory`, `ExportInventory` | admin | See inventory. |

Each role includes the ones above it in the order viewer, tracer, admin. A caller sees all tenants, unless the token is limited. Traces and their
verdicts are read linearizably through any controller; one that has lost its quorum answers `unavailable`, and ends its
waiting calls within about 4 s.
