# The lab's zone loss

## Decisions

| question | choice | rejected |
|---|---|---|
| What does a switch without power do to TCP? | A socket filter discards every segment, and open connections are held until the power returns | `kill` resets connections at once, which tells the collector what a real outage hides |
| And a controller or collector? | SIGSTOP, then SIGKILL and a start at the end | SIGKILL, for the same reason. Its kernel still acknowledges segments, and its page cache survives |
| How does a pair fail over? | The partner takes over the tunnel address, so senders still log the dead switch. It also gets the flow's faults | Routing new flows to the partner would hide the case for which failover groups exist |
| Which rows count in `incident_row_count`? | The worst read from the notice until the power returns | The first read has only a handful of switches, and passes with any grouping |
| How is "without automation" run? | The whole plan is drawn, and the group is then removed | Another scenario would draw other flows for the engineers |
| Where are the clauses? | `targets` in the scenario, over the report's keys | Go code for one scenario |

An early version gave 0 rows, and so met that clause, in a run that never showed the zone. The count is now infinite then.

## What the first runs showed

At `--scale 0.05` and 0.03, on Geneve with space for the 16-byte mark, before the product's work on this scenario. Every gate was zero.

- **Only 37 to 42% of the traces are live.** Both hosts, and any NAT or load balancer, must be outside the zone. So a flood of 3,000 a second has about 1,100 live ones, and
  their verdicts lag by 10 s. The first minute had 755 to 760 verdicts a second, scaled. To reach 1,000, traces that need a dead switch must end before its 60th second.
- **89% of the live traces were conclusive.** A lossy link into a pair with a dead member is 12% of them, and under a quarter of those were answered.
- `dead_switch_wait_p99_s` was 53 to 60 s.
- The acknowledgement p99 stayed at the clients' failover delay of 0.7 s for the whole outage.
