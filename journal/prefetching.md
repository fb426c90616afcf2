# Hiding cache misses in the agent and the stand-in switches

## Problem

Two targets were open. With every flow traced, a switch lost 10 to 11% of its forwarding rate, against a target of 5%
([flow-counters](flow-counters.md)). The lab spent 38 µs on a datagram, against a target of 14 ([lab-cpu](lab-cpu.md)). Both profiles are
flat, and their samples sit on first loads, so I expected prefetching to remove most of the cost in user space. **It did not, and both
targets are still missed.**

## Method

An otherwise idle AMD EPYC VM of 32 cores, with the variants side by side, each in a network namespace of its own.

- Lab: `peak --scale 0.1` with 40 s of arrivals and seed 1. The figure is the CPU time of the two switch processes in 10 s, from about 36 s on,
  over the namespace's UDP datagrams. Seven or eight clusters share the VM's last-level cache. Compare only within a column.
- Tenant traffic: `Tenant/rate`, with CPUs of its own for each variant. One variant varies by about 1 point between runs.

## Roofline

A packet of the tenant benchmark takes 11 to 13 µs, so 2% is 240 ns and 5% is 600 ns.

| work, over both switches | cold lines | locked instructions | allocations | share of the rate |
|---|---|---|---|---|
| unmarked packet of an untraced flow | a filter word in each level; a slot for 6% of flows | 0 | 0 | 0.4% |
| unmarked packet of a traced flow | 3: the sampler's slot, and the counters of each switch. 2 at the least | 5, and a reading of the clock | 0 | 5 to 6% |
| marked packet, 1% of all | about 30 at each switch, and 16 in the lab's ledger, estimated from the profile | about 12 | first record only | 1.5 to 2% |
| rule change, 170 a second at each switch | not counted | not counted | about 60 | 1.1 to 1.6% |

The last two rows leave under 2.5%, or 280 ns, for two cold lines, five locked instructions and the clock.

Of the lab's time, UDP calls take 31%, the agents' hooks 17%, their connections 14%, the ledger 8%, tables and address maps 9% and the
scheduler 6% (on a busy machine). A third of today's cost is therefore less than the agents' hooks, connections and scheduling alone.

## The lab: each change by itself

Each row adds to the one above, except the last two, which add to the row before them only as they say.

| µs a datagram | run 1 | run 2 | run 3 |
|---|---|---|---|
| before | 46.4 | 41.4 | 44.3 |
| bursts of 16 packets with a prefetch of each one's slots, and a trace's state prefetched level by level | 44.5 | 39.0 | 43.0 |
| the event log's entries of a flow at a switch in one cache line | 43.4 | 38.1 | 41.1 |
| the prefetches of a burst issued together | 43.2 | 38.1 | 41.5 |
| one copy of each switch ID, and fixed indexes for the prefetcher's stores ([all of these](experiments/burst-prefetcher.patch), against 7b7570a) | 43.3 | 38.7 | 39.5 |
| the previous row with one worker for a process | 42.5 | 36 | 38.1 |
| that with [one socket for a process](experiments/shared-socket.patch) and trains of datagrams | 29.5 | 26.4 | 27.4 |

The last row divides by the datagrams of the row above, because the kernel counts trains. A train held 3.2 to 3.4 datagrams, as it would among 20 processes.

**The shared socket is the largest gain, a factor of 1.4, and was not kept.** The patch logs a `leave` before the send, so a killed or paused process
would look like a lossy link. A stalled switch has no kernel queue of its own in it, and an overflow belongs to no switch. Mending those adds cost, and
all changes together give a factor of 1.6, not 3. Segmentation offload does not apply to such trains: it needs segments of one size.

## Tenant traffic: each change by itself

| change of the rate, %; one figure for each run | no trace matches | every flow traced |
|---|---|---|
| before | -2.5, -3.8, -1.6, -2.3 | -9.6, -10.4, -9.7, -9.7 |
| a prefetch of each packet's slots, 16 packets ahead | -2.0 | -10.4 |
| also a trace's state prefetched | -2.7 | -9.3 |
| the prefetches of a burst issued together | -2.8 | -10.8 |
| with fixed indexes for the prefetcher's stores | -2.1, -3.7, -2.6, -2.8 | -9.2, -10.6, -8.7, -9.0 |

The burst needs a new public type, `agent.Prefetcher`, and splits the stand-in switch's input into two calls. It gains less than the noise, so it was not kept.

Wrong guesses:

- **That a prefetch is free.** Single prefetches had 1.9% of the samples on a busy machine. I take it that one that misses the TLB holds up the next locked
  instruction; there were no hardware counters. Issued together they had 0.9%.
- **That the misses are nearly all of the hooks' cost.** With every slot prefetched, the four searches for flow counters still took 1.5% and the sampler's 1.2%,
  and the prefetcher itself 1.5%. A system call runs between any two packets, so code, branch history and the tables' levels probably start cold too.
