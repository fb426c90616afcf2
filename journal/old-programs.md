# Programs older than 0.3.0

## Problem

Collectors guessed an agent's release: from `protocol_version`, from a sampler without `tail_matches`, and from a dummy sampler of probes that only
the Linux datapath refused. Controllers served a second collector protocol, inferred uptime from the heartbeats of 0.2.0, and took a plain token as a cookie.
The conversion of old stores and backups lay in four packages.

## What 0.3.0 speaks

Agent protocol 2, `hoptrace-commit/2`, encrypted cookies, and heartbeats with `served_duration`. Release 0.2.0 also reports agent protocol 2.

## Options

| option | outcome |
|---|---|
| Raise the agent protocol to 3, and refuse 2 | Not built. It would refuse the agents of 0.3.0 too. |
| Recognize 0.2.0 by a sampler without `tail_matches`, and refuse it | Not built. That is again a guess, and only a first hop shows it. |
| Refuse protocol 1, and treat 0.2.0 as an agent without the later capabilities | Chosen. Its missing counts are unknown, so a wildcard can be inconclusive. |

The premises for protocol 1 (`Sampling.OpenBy`, `StallsReported`) stay, because `verify` recomputes stored verdicts whose evidence has such agents.

## A wrong guess

The lab's fault `use_protocol_1` filtered the messages of a full agent. `omit_capabilities` starts a real agent with a minimal `agent.Config`. The branch that counted
a link from the start of a trace if one end had protocol 1 looked obsolete. Without it, `TestLossyLinkIsNamed` missed a late link failure before such an agent in at least 7 of 8 seeds.
So a switch of protocol 2 without flow counters and fingerprints had never had that answer. Its agent now declares `lacks_flow_counters`, and gets the early counters.
The field is negative so that the agents of 0.3.0, which do not state it, get no further rules during an upgrade.

## Migration

`store/migrate` has the versions of earlier stores and backups. `kv` calls it through `kv.Converter`, and a backup's reader returns only records of the current version.
The second rows of `archive/missingterms.go` stay with the indexer: they depend on a position in the index, and on no version.
