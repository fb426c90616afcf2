# Journal

One file for each design decision, with the options, the measurements and the wrong guesses. An entry describes the code at the time it was written; [docs/](../README.md#manual)
describes the present. Commit ae698d2 is release 0.1.0. [experiments/](experiments) has the designs that lost, and the scripts that measured them.

## Marks, samples and counts

| entry | decision | result |
|---|---|---|
| [mark](mark.md) | A tunnel option with a CRC-32C, whose fields show their byte order | One identity across NAT and byte swaps; other damage withholds blame |
| [fair-sample](fair-sample.md) | Sample every position of a burst, not the first packet after an interval | Before it, flows that lost 70% had samples that lost 0.1%. Bursty flows take longer to reach the cap. A uniform sample of Poisson traffic would take 38 to 51 s, so the flow counts give the loss rate |
| [flow-counters](flow-counters.md) | Each hop counts all packets of a traced flow, if its datapath opts in | Shows loss that the sample misses. Both forwarding-rate targets were missed on a busy machine |
| [fail-closed-costs](fail-closed-costs.md) | Measure each fail-closed form alone | Under 0.8 points of conclusive verdicts each in mixed schedules. Agents without fingerprints cost 4.1, and unreported floods 2.9 where every schedule has an agent of protocol 1 |
| [all-clear-scope](all-clear-scope.md) | Each remaining false all-clear gets an observation, fails closed, or narrows its claim | Three cases are limits of the method. The costs in conclusive verdicts are listed |
| [switch-check](switch-check.md) | Collectors ask each agent for its limitations, over a connection of their own | An operator learns before the first ticket why a switch cannot be traced |
| [drop-history](drop-history.md) | Agents keep a day of drop counts, and report them by age | A ticket about the past gets counts, and a flow to trace |
| [kernel-causes](kernel-causes.md) | Each cause that the kernel gives is a drop reason with its own advice | Four field cases get their cause; a full connection table no longer hides its host |
| [advice](advice.md) | Agents report a default deny, a rule's own name and what they cannot do | No next step changes a shared rule, or offers an option that cannot help |
| [hop-counters](hop-counters.md) | The `Visit` of an unmarked packet carries a wildcard's match from the arrival to the leave | Rare loss of short connections is located in every hop. Without such counters, sparse marks fail closed |
| [compact-mark](compact-mark.md) | Claim the flow at the receiver, and join its visits by fingerprint in the collector | No message for a packet: a healthy trace over five compact links takes 97 messages |
| [link-inequality](link-inequality.md) | Prove a loss on a link by one inequality over fingerprints | Replaces six statistical tests and their four wrong answers |
| [fingerprint-rings](fingerprint-rings.md) | Keep the fingerprints of unmarked packets for each pair of addresses, and answer queries with bounds | A stripped mark and a lost packet differ without statistics. A ring that missed a packet says so |
| [inventory-sources](inventory-sources.md) | Each entry has a source, and an import merges the others in | Several OVNs and files share an inventory, and updates made during an import are kept |
| [ovn-dependencies](ovn-dependencies.md) | Read OVN's rows by ID, take new peers from their tunnels, and give way to a port's rate limit | A joining chassis cost the southbound database over 1 s for each agent, and now costs it nothing |
| [linux-compact-mark](linux-compact-mark.md) | Set the outer TTL at the underlay, and split a TCP buffer to mark one segment | 20 of 20 cells on VXLAN and 8 of 8 on OVN, from 0; a traced bulk flow on a CPU-bound path loses 16 to 37% |
| [bulk-tcp](bulk-tcp.md) | Keep splitting a buffer where the queue has room, and keep the 16-byte mark | Whole buffers clear no healthy TCP flow; a traced flow loses 7 to 23%, against a goal of 2% |
| [whole-buffers](whole-buffers.md) | A TCP buffer leaves whole, and its outer TTL tells the receiver which segment is marked | Replaces the split of the two entries above, which dropped segments in four ways |
| [ttl-filters](ttl-filters.md) | Test each peer with ICMP echoes, and withhold the outer TTLs that its path loses | No tunnel packet is lost behind a filter that the echoes show. Other filters still drop marked buffers |
| [claims-by-key](claims-by-key.md) | Traces that share a selector get only the visits that their own leaves name | 600 traces of 10 flows take 0.6 GiB instead of 8 |
| [linux-cost](linux-cost.md) | Profile the programs, and cut their work for an unmarked packet | Idle agents add 3.5% of CPU time and a trace 15%, by estimate for separate kernels. Both goals are missed |
| [compact-visit-cost](compact-visit-cost.md) | Hold a flow's visits in a circular buffer, and queue the fingerprints | A compact visit takes 4.2 µs instead of 8.2. Both goals for the forwarding rate are missed |
| [delivery-counters](delivery-counters.md) | Count a wildcard's packets at each port that delivers a mark | Four false all-clears are withheld, without a site |
| [linux-fingerprints](linux-fingerprints.md) | Keep the Linux agent's fingerprints in two shared rings in the kernel | No user-space work for a packet, and a busy flow does not overwrite a quiet one |
| [arming-ahead](arming-ahead.md) | One standing rule for all tags is the default | Excess p99 of 0.15 s, against 3.4 s for a rule for each trace |
| [both-directions](both-directions.md) | Divide grants by the measured rates of the two directions | Excess p99 from 6.7 to 1.8 s; the target of 1 s is missed |

## Verdicts

| entry | decision | result |
|---|---|---|
| [failover-groups](failover-groups.md) | The inventory declares who can share a tunnel address, and every standby must count before a mark proves a loss | Three wrong answers fail closed; an unlisted standby is a limit of the method |
| [reception](reception.md) | A receiver states which tunnels it watched | Seven ways to name a healthy link now name the host, or nothing |
| [expected-exits](expected-exits.md) | One search decides where an address belongs | Four total outages no longer give `no_loss` |
| [watermark](watermark.md) | Read the time, drain every queue, then read the record count | Silence proves something only after a watermark. Evidence groups the packets that have the same records |
| [facts-and-proofs](facts-and-proofs.md) | Each claim is a list of premises over facts with intervals | Replaced four passes of special cases. 40,012 verdicts of 0.1.0 still verify |
| [counts-in-verdicts](counts-in-verdicts.md) | Counts withhold a verdict, and never name a site | Tells lost packets from stripped marks. surplus replaces its rules for links and for packets after the last mark |
| [rare-loss](rare-loss.md) | Prove the loss of unmarked packets by a list of fingerprints, or by a hop's count of its discards | Names a link or a hop at 0.01% of a flow |
| [surplus](surplus.md) | Compare only unmarked packets, of which a stripped mark adds one and a lost mark none | Of 29 links that 10 million traces named for stripped marks, 3 are left. The conclusive share fell from 89.4 to 88.4% |
| [silent-links](silent-links.md) | Blame a silent link only for packets that a live counter covers | Removed false blame of links that strip marks. Its limit on partial stripping is replaced by counts-in-verdicts |
| [starved-hosts](starved-hosts.md) | Reproduce false blame with links that exceed the transit bound, and wait for late packets | Starvation alone caused none. Also found shared marks in Open vSwitch |
| [early-ends](early-ends.md) | End marking once a loss has lasted 5 s and 66 packets are marked | Lossy traces wait 18 s instead of 44 in the simulation. 0.6% of its traces omit a site that began to lose packets later |
| [analysis-schedule](analysis-schedule.md) | When the collector analyzes its evidence | Only when the result can change what the trace does next |
| [short-waits](short-waits.md) | End a whole denial after 16 marks, and pause a fast sample for the margin of a link | With the default settings a denial waits 2.9 s and a lossy link 9.8 s. 3 more of 7,392 verdicts omit a site |
| [restarts](restarts.md) | Pause marking while a hop is down, and keep records in a file that outlives the agent | Conclusive share from 93.4% to about 99%. Later packets replace the provisional ones that a reboot leaves unproven |
| [restart-doubt](restart-doubt.md) | Ask the hops behind a restarted one for their earlier visits | 24 misses at a zone's return instead of 177. Waiting for the doubt to end hid outages, and was undone |
| [maintenance](maintenance.md) | Keep a sample on one side of a migration, and fetch a drained gateway's records at the reroute | Traces of migrating VMs from 39% to 99% conclusive in the simulation |
| [attachment](attachment.md) | One invariant for late records, instead of special cases | A relaxed check was withdrawn; its replacement excuses no injected defect |
| [stored-wording](stored-wording.md) | The committing controller stores a verdict's wording beside it | An upgrade cannot change it, for 122 bytes in the archive and the time of one read |
| [vague-tickets](vague-tickets.md) | A selector of any protocol with one origin for each address; an index of switch hashes | A VM alone can be traced; a switch's tenants take 25 ms among 3 million VMs |
| [underlay-report](underlay-report.md) | Leaves carry their outer header, and evidence keeps it only for a lossy link | A pattern is stated in 6 of 728,000 samples without one |
| [verdict-lead](verdict-lead.md) | A verdict begins with four lines, built from the same groups and advice as its headline | At most 25 words a line, and a last line of constants |
| [verdict-wording](verdict-wording.md) | Headline, next step and lists render one list of groups, ordered by size | An unproven group can lead, and the three cannot disagree |
| [untrue-reasons](untrue-reasons.md) | Measure what a sample leaves out, and bound it by the probability of missing a loss | `no_loss` no longer covers pauses of marking, and no reason accuses a switch that had no time to answer |

## Agents

| entry | decision | result |
|---|---|---|
| [pull-transport](pull-transport.md) | Collectors pull length-prefixed protobuf over TLS, with declarative requests | Half of gRPC's memory and CPU time. Its threading is replaced by the event loop of collector-cost |
| [agent-waits](agent-waits.md) | One mutex, with every critical section bounded | No hook waits for a loop over all traces or for the record file. Probes are limited to 500 a second |
| [tenant-traffic-cost](tenant-traffic-cost.md) | Alternate the modes in slices of 18 ms | Noise fell from 20% to 4%, still too much for a 2% target. Replaced by tenant-traffic |
| [tenant-traffic](tenant-traffic.md) | Measure pinned processes side by side; keep counts in the table's slots | Resolves 2%, and traced flows miss that target. flow-counters has later figures |
| [linux-agent](linux-agent.md) | eBPF programs take one offered mark at a time from package `agent` | Unmodified OVN can start a trace, and the sampler exists once |
| [freed-buffers](freed-buffers.md) | Traces and the drop history share the tests of which freed buffer is a lost packet | Three ways to name a healthy host, and seven wrong histories, are gone |
| [open-vswitch-evidence](open-vswitch-evidence.md) | Increment the hop index by the CRC's linearity; prove sends with a packet socket | 10 flows, and no change of the mark |

## Collectors

| entry | decision | result |
|---|---|---|
| [overload-collapse](overload-collapse.md) | Keep slow connections, scale timeouts with round trips, queue new traces; the lab's guests no longer feed an overload | Two separate collapses, of which one was a storm of handshakes |
| [commit-service](commit-service.md) | Collectors propose, and controllers check and commit | Collectors have no access to etcd, and see only their own traces |
| [takeover-age](takeover-age.md) | The median of the controllers' clocks stamps a trace, and a monotonic clock ages it | Replaced the collectors' estimate, which ended traces 38 s early under a wrong clock |
| [switch-health](switch-health.md) | Controllers merge the collectors' reports of unreachable switches in memory | A trace no longer waits out its deadline behind a dead router |
| [dead-switches](dead-switches.md) | One rate of redials for the fleet, outages for two collectors, a zone as one switch, heartbeats | The wait behind a dead zone fell from 60 to 10 s |
| [dormant-traces](dormant-traces.md) | Traces that wait for dead switches count against no start limit, and a collector sheds their excess | A flood into a dead zone no longer stops all starts |
| [start-limit](start-limit.md) | The limit of running traces follows the traces that end, and long phases run in parallel at once | An overloaded collector gave 61 verdicts a second instead of 26 |
| [flood-queue](flood-queue.md) | The loop measures its own delay, and traces from a failed zone take no room | At a quarter of the brief's fleet, the wait p99 fell from 38 to 25 s |
| [late-advances](late-advances.md) | A late advance postpones no fetch, excuses no dead switch, and moves the deadline at most three times | The longest wait of a full `zone-loss` fell from 299 to 84 s |
| [slow-collectors](slow-collectors.md) | A lagging collector measures its share of a core | With 2% of one, the longest wait fell from 55 to 4.2 s |
| [mark-budget](mark-budget.md) | Traces reserve their rates along their paths, and batch traces pause without room | A gateway stays within its budget, with the same verdicts |
| [overloaded-switches](overloaded-switches.md) | A switch that falls behind gives the collectors a divisor for the rates | A hot gateway on VXLAN loses no packet. A switch with 40% of its CPU time to spare, or less, still can |
| [request-window](request-window.md) | A window of bytes bounds the unanswered requests to an agent | A busy agent recovers from a pause |
| [collector-cost](collector-cost.md) | Fewer messages, one event loop, and admission of whole traces | Cost follows the number of messages, not their size |
| [collector-variants](collector-variants.md) | Reused memory, resumed TLS sessions and a smaller heap goal | 7 to 10% less CPU time, part of it spent on a quarter less memory. About 7 ms a trace remain, against a goal of 2.5 |
| [collector-cpu](collector-cpu.md) | Huge pages, fewer advances, and a pointer-free index of compact leaves | 19% less CPU time, at about 5 ms a trace against a goal of 3.3; handshakes and messages take 2.1 ms |
| [collector-messages](collector-messages.md) | Claims go with the first request, and visits are joined in place | 10 to 20% less CPU time on VXLAN, and none on Geneve. Fewer messages gained nothing |
| [local-costs](local-costs.md) | A slow flow's ring grows by its use; no timer is reset for a batch; no pools | 15% smaller buffers in the agents, and about 1% less CPU time |
| [backlog-drain](backlog-drain.md) | Fetch and judge a backlog once, behind new traces | Affected excess p99 from about 7 to 2 s at a third of the size; `late-records` became slower |

## Store and archive

| entry | decision | result |
|---|---|---|
| [store](store.md) | One key for each active trace, conditional writes and hedged requests | Verdicts are write-once, also across a restore. commit-service, archive-layout and trace-log replace its membership, retention and keys |
| [cluster-init](cluster-init.md) | An operator forms a cluster, and vouches for a stopped one that lacks a member | Empty or rolled-back disks never resume by themselves; collectors no longer carry the store's state |
| [disk-guard](disk-guard.md) | A member compares its disk with the others' before it votes | Plain etcd lost 100 of 200 acknowledged keys after a disk was rolled back; the guard prevents it |
| [degraded-leader](degraded-leader.md) | A quorum of followers replaces a leader with a slow disk, or one that loses large packets | About 3 s, and no change if all are equally slow |
| [trace-tags](trace-tags.md) | Reserve blocks of 256 tags by a key's version, and jump at a restore | No conflicts between controllers, and no reliance on a clock |
| [trace-log](trace-log.md) | A batch is one key, which every controller replays into a table | 5,000 traces a second instead of under 2,000, at half the CPU time |
| [one-writer](one-writer.md) | The leader joins the batches and heartbeats of one tick into one proposal | 60 proposals a second instead of 145, and 16% less CPU time with three smaller changes. The goal of 3 ms a trace is missed |
| [controller-heap](controller-heap.md) | Active traces stay encoded, and the heap is sized by the work of a collection | A decided trace is 11 objects instead of 84, and the peak memory 23% lower. The CPU time at a fifth of the load is unchanged, and the goal of 3 ms a trace is missed |
| [controller-floor](controller-floor.md) | Huge pages, partial decoding and ticks of 20 ms; no gating of reads at the ticks | 7% less CPU time and 6% less memory. The goals of 2.7 ms and 1,000 MiB are missed: the log and single API calls alone take 2.7 ms |
| [reads-without-rounds](reads-without-rounds.md) | The log's batch confirms a submission's inventory, in place of a quorum round | 18% less CPU time. The goals of 2.7 ms and 1 GiB are missed |
| [webhooks](webhooks.md) | How do verdicts reach a ticket system across crashes? | A stored cursor of the verdict stream, which is also a lease |
| [bulk-api](bulk-api.md) | A stream of verdicts whose cursor is a revision and an archive position | It resumes at any controller, at least once, and stores nothing |
| [controller-cpu](controller-cpu.md) | Pace the batches, and read locally | 2.45 to 1.06 cores, for 22 ms of acknowledgement p99. control-plane-cost and trace-log shorten the interval |
| [control-plane-cost](control-plane-cost.md) | Batches every 30 ms, up to 1,024 waiting submissions, and reused connections | More throughput while the store is slow. `peak` misses its targets for CPU time, memory and acknowledgement p99 |
| [old-programs](old-programs.md) | Refuse programs older than 0.3.0, and convert their data in one package | Nothing guesses a release; a minimal switch gets a link's late failure named |
| [archive-layout](archive-layout.md) | Finished traces move to segments, indexed by their position in a log | Replaced early expiry. Nothing lost in 47 power losses |
| [archive-index](archive-index.md) | Immutable runs with a bitmap for each filter value, instead of Pebble | List p99 at most 28 ms and incidents 0.3 s, with 20 million traces and 5,000 new ones a second |
| [live-inventory](live-inventory.md) | An update that costs what it changes | A change feed in the head, and one writer; 1,000 updates a second on 2 cores, with a p99 above the target |
| [common-causes](common-causes.md) | Incidents grouped by receiver, sender, rack, zone or rule | Inferred at read time, by a test of concentration |
| [trace-listing](trace-listing.md) | Index keys in etcd, then an index in memory | It grew with the traces. Replaced by archive-index |
| [inventory-layout](inventory-layout.md) | Hash tables of compressed buckets, switched by one head key | 3 million VMs in 24,832 keys, imported in 12 s |
| [address-lookup](address-lookup.md) | A cached map from tenant to networks | 0.3 ms for a typical tenant, with no migration |

## Admission and access

| entry | decision | result |
|---|---|---|
| [overload](overload.md) | The client says what it knows of its earlier attempts | Refusals are true, and take about 1 ms at the median. Retries are spread, after a collapse |
| [fair-admission](fair-admission.md) | A caller leaves `sqrt(own count * limit) / 16` slots free | One caller gets 94%, and competing callers converge on equal shares |
| [classes](classes.md) | Interactive traces go first at every stage, and heavy tenants are refused first | Beside a flood, an interactive trace waits 0.8 s instead of 6 |
| [request-limits](request-limits.md) | Check the role before decoding, count elements, and share streams | Refused requests that took 1,273 MiB now take 40 |
| [import-guards](import-guards.md) | Refuse a removal of over 10%, and a column that resembles a field | A truncated file no longer empties the inventory |
| [tls-choices](tls-choices.md) | P-256 keys, X25519 to agents, and peers verified by role and name | About 1 ms a handshake. commit-service replaces its filter on collectors' writes |
| [enrolment](enrolment.md) | A second, constrained root, and a join token for each switch | 40,600 switches enrolled in 138 s, with a controller killed halfway |
| [signed-grants](signed-grants.md) | Controllers sign grants, and agents sign receipts for unused IDs | The cap holds against a collector's key; verdicts can still be forged |
| [rule-owners](rule-owners.md) | The commit stores whose rule a site names, from a reported port or an untranslated address | No change of the inventory reveals a rule; more own rules are hidden |
| [trust-bounds](trust-bounds.md) | Store sign-outs in bounded shards; bound the leaks that no observation removes | Five limits remain, four with an option |
| [oidc-keys](oidc-keys.md) | An own key cache, with a token bucket for fetches | Withdrawn keys expire in a minute, and a provider's outage is `unavailable` |

## Interfaces

| entry | decision | result |
|---|---|---|
| [client-failover](client-failover.md) | Hedged attempts, and one health check for all waiters | A failed controller costs a client 1.1 s |
| [pasted-flows](pasted-flows.md) | Two general readers, not a grammar for each tool | Wrapped lines are read, and an ambiguous paste is refused |
| [web-page](web-page.md) | Server-side templates and SVG, with the token in a cookie | One parser and one wording for the page and the command line |
| [packaging](packaging.md) | Follow the manual in systemd containers | The units worked; several steps of the manual were corrected |

## The lab

| entry | decision | result |
|---|---|---|
| [stand-in-switch](stand-in-switch.md) | No sockets or goroutines in the switch; a trailer follows stripped marks | The lab and the simulation share the forwarding code |
| [switch-host-sockets](switch-host-sockets.md) | One thread and epoll instance for about 2,000 switches | 40,600 switches on real sockets, with real overflows |
| [lab-cpu](lab-cpu.md) | GOMAXPROCS follows the load, and the heap uses huge pages | 38 µs a datagram, about as in 0.1.0; the target of a third of that is missed |
| [lab-trunks](lab-trunks.md) | The largest scenarios batch their datagrams between processes, and thin the flows that only wait | An eighth less CPU time for the switches; the rest is mostly the real agents |
| [zone-loss](zone-loss.md) | A power loss is silent, standbys take over addresses, and a scenario lists its targets | Shows the misses beside dead standbys, and that only 37% of the flood is live |
| [prefetching](prefetching.md) | No prefetching, no bursts and no shared socket | Nothing gained more than the noise. The targets for the lab's CPU time and for traced flows stay missed |
| [event-log](event-log.md) | Append events to a shared memory mapping | The ledger survives a killed switch, with no system call for an event |
| [flow-ledger](flow-ledger.md) | Count each packet in its period of entry, which the frame carries | The checker judges verdicts against all packets of a flow |
| [scoring](scoring.md) | Judge each claimed packet, and compare with a reference tracer | A verdict that is right by luck counts as wrong. flow-ledger extends it |
| [scenario-schema](scenario-schema.md) | One flow group for written-out and generated flows; paths come from the switch code | A new workload needs no Go |
| [sizing-the-scenarios](sizing-the-scenarios.md) | 220 traces a second; a hold ends at a record count | 5,000 traces mark at once. With early ends, `peak` needs 310 a second |
| [tracer-fault-injection](tracer-fault-injection.md) | Wrap the agent's session, and draw each delay from a hash | The reference tracer pays the same delays |
| [lab-process-faults](lab-process-faults.md) | Proxies, seccomp, resource limits and a patched vDSO | Process faults need no root, and no hook in the product |
| [real-network-lab](real-network-lab.md) | Captures everywhere, judged by the lab's checker | Real traffic is scored by the same gates |
| [compact-attribution](compact-attribution.md) | A join is provisional, and each summary attributes arrivals by causality, hop limit and the sender's watermark | The two wrong sites among equal packets, and a third that only a script showed, are gone |
| [compact-stand-ins](compact-stand-ins.md) | The outer TTL travels in the trailer, and the ledger joins deferred records afterwards | The simulation runs compact links and the Linux agent's way of marking, and found two ways to name a wrong hop |
| [simulation](simulation.md) | The agent, switch and tracer run unchanged on a virtual clock | 0.1.0 ran 10 million traces without a failed schedule. With the real engine and checks of whole flows, 28 of 38,800 failed; it lists their kinds |
| [ci-stages](ci-stages.md) | Run the stages of CI side by side, and keep slow packages out of `go test -short` | The reproducers under QEMU still exceed the aim of 15 minutes |
| [flaky-tests](flaky-tests.md) | Run the suite starved, stalled and with duplicate writes | Found faults in the product and in tests. starved-hosts continues it |

## Measurements

| entry | question | result |
|---|---|---|
| [release-0.4-runs](release-0.4-runs.md) | How does 0.4.0 do at full size, on one machine? | Every run with its commit and seed. `zone-loss`, `headroom` and the CPU time miss their targets |
| [full-size-runs](full-size-runs.md) | How does 0.2.0 do at full size, on separate machines? | `peak`, `incident` and the failovers pass every gate. `hot-gateway-overflow` failed one, and `sustained` passed only at a fifth of its rate |
| [released-figures](released-figures.md) | What did 0.1.0 measure? | Its performance and scaling pages, kept for their methods. Replaced by full-size-runs |
| [baseline](baseline.md) | What did the first full-size version cost? | Excess p99 of 3.5 to 13.4 s on 10 cores, with cap violations |
| [comparisons](comparisons.md) | What does each choice gain against the version without it? | Flushes, pacing, early ends and record columns, each with its patch |
| [separate-machines](separate-machines.md) | Do the promises hold under real power losses and partitions? | Found a slow backlog and a slow hot gateway, which have their own entries |
| [where-the-time-goes](where-the-time-goes.md) | At full size, what do traces and machines wait for? | `peak` waits for the tenants' packets, and a zone's loss for a core or for a router's budget |
| [headroom](headroom.md) | Where does the cluster stop keeping up? | Four faults of the product and three limits of the lab, on 100,000 switches |
| [hot-gateway](hot-gateway.md) | Had 5,000 traces through one gateway regressed? | No: the product's share is under 0.5 s. The stand-in got several receive queues |

## Reviews

All were made by models.

| entry | subject | result |
|---|---|---|
| [design-review](design-review.md) | The code, read by a model that did not write it | Five readings, with their defects and fixes. archive-layout replaces its early expiry |
| [checker-review](checker-review.md) | Every relaxation of a check or a test | Several were too lenient, and were tightened |
| [independent-check](independent-check.md) | The promises, checked by `audit/`, which shares no code with the product | At 0.4.0, no wrong site or lost trace, and two bugs fixed |
| [guest-audit](guest-audit.md) | `audit/` judges verdicts by the packets that guests sent and received | Seven defects found and fixed; a link that strips marks and reorders can still be blamed |
| [specification-check](specification-check.md) | The code against the RFCs and the libraries' source | Mismatches were corrected; it lists the texts that were not read |

## Bugs

[bugs/](bugs/README.md) has an index, and one file for each bug: who found it, how it showed, its cause, the fix with its failed attempts and its cost, and the test. Commit 35bfb27 is release 0.2.0.
