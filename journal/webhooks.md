# Webhooks

## Problem

A ticket system had to keep one client waiting for each trace. Delivery must survive a controller's crash, and never delay a trace.

## Options

| option | result |
|---|---|
| An outbox entry in each verdict's commit | Rejected. It adds bytes and a later deletion to every trace, and a destination that is down would fill the store. |
| Every controller sends everything | Rejected. It triples the requests, and each needs a stored position anyway. |
| The store's leader sends | Rejected. An external etcd has none among the controllers, and the leader may be the one that lacks the file or the route. |
| **A stored cursor of the [verdict stream](bulk-api.md), which is also a lease** | Chosen. The holder rewrites it each second on the condition that nobody else has. Another takes it after 5 s without a write, by its own monotonic clock. |

The cost is one write a second for each webhook and kind of event, and nothing without webhooks. A crash repeats about a second of events.

Incidents have no stream, so the holder lists them, and pauses for ten times as long as the list took. The API's key cannot identify an incident over time: a group's has the start of the period,
and a hidden rule's has an example trace. The cursor keeps hashes of the cause instead.

One event that a destination always rejects would block the rest forever. Skipping after some attempts would lose events in an outage. Skipping at 400, 413 and 422, the statuses that seem to judge the body,
was wrong too: receivers answer 400 to a wrong signature, so a change of the secret [lost every event](bugs/webhook-secret-change-loses-events.md).

| way to tell a bad event from a bad secret | result |
|---|---|
| Send `verdicts_omitted` as a probe, and skip if that is accepted | Rejected. A receiver that refuses the unknown type would block all verdicts, and one for incidents does not get it. |
| Go on, and read the stream again from the stored cursor after the first acceptance | Rejected. With steady refusals the cursor never moves. |
| **Keep refused events in memory, go on, and skip one only if another was accepted between its refusals** | Chosen. The stored cursor stays before the oldest. Eight refusals over a minute let a secret change on several replicas of the receiver. |

The hashes of the events that were accepted beyond the cursor are a second key, because release 0.4.0 would take a longer cursor for a damaged one, and start from now.

Beside `peak`, a receiver on the same machine got 14,312 verdicts after 20 ms at the median, 72 ms at p99 and 0.4 s at most.

A ready-made `text` for chat services was left out: notes and rule texts are users' text, and each service has its own markup.
