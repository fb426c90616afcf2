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

Each row adds to the one above. The figure of 36 is computed from the CPU time, because the rest of its output was cut off.

| µs a datagram | run 1 | run 2 | run 3 |
|---|---|---|---|
| before | 46.4 | 41.4 | 44.3 |
| bursts of 16 packets with a prefetch of each one's slots, and a trace's state prefetched level by level | 44.5 | 39.0 | 43.0 |
| the event log's entries of a flow at a switch in one cache line | 43.4 | 38.1 | 41.1 |
| the prefetches of a burst issued together | 43.2 | 38.1 | 41.5 |
| one copy of each switch ID, and fixed indexes for the prefetcher's stores ([all of these](experiments/burst-prefetcher.patch), against 7b7570a) | 43.3 | 38.7 | 39.5 |
| one worker for a process | 42.5 | 36 | 38.1 |
| [one socket for a process](experiments/shared-socket.patch) and trains of datagrams | 29.4 | 26.4 | 27.4 |

The last row divides by the datagrams of the row above, because the kernel counts trains. A train held 3.2 to 3.4 datagrams, as it would among 20 processes.

**The shared socket is the largest gain, a factor of 1.4, and was not kept.** The patch logs a `leave` before the send, so a killed or paused process
would look like a lossy link. A stalled switch has no kernel queue of its own in it, and an overflow belongs to no switch. Mending those adds cost, and
all changes together give a factor of 1.6, not 3. Segmentation offload does not apply to such trains: it needs segments of one size.

### What was kept

The bursts were then taken out again. A trace's state and a switch's own structures are prefetched, the event log has its cache, and IDs are shared.

| µs a datagram | two clusters at `--scale 0.1`, side by side | full size, one run each |
|---|---|---|
| before | 42.7, 44.3 | 36.5 |
| the event log's cache alone | 43.8, 41.9 | |
| **kept** | 40.7, 41.9 | 35.1 |
| with the bursts | 42.0, 42.0 | |

That is a gain of 4 to 5%, from few runs and near their spread. On a busy machine, one profile before and one after had `appendRecord` at 10% and, with its prefetches, 5.3%;
`Record` and `CountPacket` fell from 7.8% to 4.6%. Those profiles had the bursts. The shared IDs were not measured alone.

## Tenant traffic: each change by itself

| change of the rate, %; one figure for each run | no trace matches | every flow traced |
|---|---|---|
| before | -2.5, -3.8, -1.6, -2.3 | -9.6, -10.4, -9.7, -9.7 |
| a prefetch of each packet's slots, 16 packets ahead | -2.0 | -10.4 |
| also a trace's state prefetched | -2.7 | -9.3 |
| the prefetches of a burst issued together | -2.8 | -10.8 |
| with fixed indexes for the prefetcher's stores | -2.1, -3.7, -2.6, -2.8 | -9.2, -10.6, -8.7, -9.0 |

The burst needs a new public type, `agent.Prefetcher`, and splits the stand-in switch's input into two calls. It gains less than the noise, so it was not kept.

Sixteen further runs side by side, at 95,000 to 100,000 packets a second without traces:

| change of the rate, % | no trace matches | every flow traced |
|---|---|---|
| before | -2.3, -2.3, -2.4, -2.5 | -9.4, -9.3, -10.3, -8.6 |
| **kept** | -1.9, -2.3, -2.8, -3.2 | -9.7, -9.6, -9.4, -9.7 |
| also [levels that grow 32-fold](experiments/level-growth-32.patch), so three in place of four | -2.0, -2.4, -2.4, -2.7 | -9.1, -8.5, -9.4, -9.2 |
| also [no search for a counter at the first hop or at an unmarked leave](experiments/one-line-bound.patch) | -1.6, -2.4, -2.5, -2.6 | -7.7, -7.4, -8.2, -7.1 |

- **What was kept does nothing for tenant traffic.** The lower figures against the earlier 10.7 to 11.7% come from a faster VM.
- Larger levels gain about 0.5 points, which is within the spread of the first row. A table of 352 entries would take 1.5 MiB in place of 0.4, so they were not kept.
- The last row miscounts on purpose. It does less work than a design with a flow's sampler and both counters in one cache line, which the `Visit` carries to the leave,
  and so bounds that design's gain: **1.5 points, to 7.6%.** It was not built, because it cannot reach 5%, and an unmarked packet's `Visit` would no longer be zero.
- For untraced flows, 1.0 to 1.4 of the 2.5 points are outside the forwarding thread, in the rule changes. No change was tried there. Allocation is about a sixth of that work, and at most
  one garbage collection fell into a mode's 20 s in the profiled run of the old code.

One run of the old code on a busy machine ended with the reset connection of [flow-counters](flow-counters.md). None of the 27 runs on the idle VM, in namespaces of their own, did, so the cause may lie outside the process.

Wrong guesses:

- **That a prefetch is free.** Single prefetches had 1.9% of the samples on a busy machine. I take it that one that misses the TLB holds up the next locked
  instruction; there were no hardware counters. Issued together they had 0.9%.
- **That the misses are nearly all of the hooks' cost.** With every slot prefetched, the four searches for flow counters still took 1.5% and the sampler's 1.2%,
  and the prefetcher itself 1.5%. A system call runs between any two packets, so code, branch history and the tables' levels probably start cold too.

## Removed again

The rows marked "kept" include prefetches of a marked packet's state, in assembly for two architectures. They gained nothing for tenant traffic, and with the other two changes 4% for the lab, which is about the spread
between runs. That does not pay for assembly, so they were taken out ([patch](experiments/marked-prefetch.patch)). The cache of the event log and the shared switch IDs stay; the lab's cost was not measured again.
