# Shared switch health

## Problem

Each trace through a dead router waited out its own deadline of 300 s, and neither `incidents` nor `list` named the router meanwhile.

## Where the state lives

In etcd, with the heartbeats, was rejected by calculation: 500 rebooting hosts reported by three collectors are 60 KB, or 0.7 MB/s of history. Every collector has a session with every
controller, so each controller merges the reports itself, and one that restarts has them again within a second.

## When a switch is down

"Every attempt has failed for 60 s while the same collectors reached other switches" has three gaps, each closed:

| gap | answer |
|---|---|
| Traces come and go, so there may be no attempts for a while, and nobody would notice the switch's return | A collector dials a failed switch every 3 s, until two minutes after its last trace |
| With one trace whose first hop is dead, the collector reaches nothing else, and the switch would never be down | It dials the switch that answered last, and then the inventory in order, until one answers |
| A collector that was cut off for minutes reaches one switch, and all its other failures would count at once | Only the time since its contact resumed is verified |

Counting an open, quiet connection of another collector as "reached" was rejected: after a power loss such a connection stays open. Only an answer or a handshake counts.

An outage outlives its last report by 15 s, so that it continues when the next owner of a dead collector's traces fails too.

## Broken connections

A connection was broken after one request had been unanswered for 5 s. A single lost message whose trace then ended was enough, and every other trace on that connection paused.
It now takes three unanswered requests in a row. With 5% loss each way, that is 1 in 1,000 series instead of 1 in 10 requests, and an answer to any trace ends the series.
