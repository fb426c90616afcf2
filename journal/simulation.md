# The deterministic simulation

## Problem

Runs with real processes try a few thousand traces a minute, and their faults seldom land in the milliseconds that
matter. The promises must hold for every order of events.

## Design

The agent, the switch, the fault injector and the tracer have no I/O of their own, so they run unchanged on one virtual
clock. Only the collector's shell and the store are models. The store checks nothing but versions, so that a second grant
or verdict would reach the checker.

Most traces have a cap of 1 to 30. A trace then costs about 2.5 ms of CPU including its check, against about 25 ms at
the default cap of 300. The profile is flat (tracer 28%, switches 26%, checker 8%), so it was not tuned. Short traces are
useless for measuring conclusiveness, because three discovery packets are a quarter of a cap of 12; `--full-size` is for that.

Paths come from sending one packet of each tuple before any fault exists. Listing every ECMP branch instead would make the
reference expect losses on branches that a flow never takes.

Wrong guess: duplication inside a loop doubled a packet 32 times, and shrinking that schedule ran for ten minutes. The
generator no longer puts duplication or fragmentation into a loop.

## Bugs found

The first 1,000 schedules had 172 failures, although all unit tests passed. Only the first bug below, which took
about a million traces to find, named the wrong site. Each has a schedule of the same name in `internal/lab/simulation/testdata`.

| schedule | gate | cause | fix |
|---|---|---|---|
| stripped-marks-before-overflow | wrong site | A link stripped every mark. After the sample, the receiver stalled and its socket overflowed, so the counters missed a majority of the packets, which was taken as proof that the marked ones were lost. | Only a count of zero proves loss. |
| reply-origins-share-rate | cap | Behind a NAT, each port got its own reply sampler, and each ran at the full rate. | Samplers of one direction share their rate limit. A later grant starts one interval late, so a restart gives no second burst. |
| paused-hop-holds-packet-at-release | attachment | Drained hops were released while an unreachable hop still held packets for them. | Wait for every hop on the path. |
| packet-waits-in-unarmed-hop | attachment | A packet that entered a hop before it was armed left 8 s later, after all watermarks. No wait can exclude that. | A release names the stored records, and an agent with more declines it. |
| second-driver-takes-path-hop-for-hint | attachment | The stored state did not say which switches are on the path, so a second collector gave up on one as a dead hint. | `path_switch_ids`. A second driver is also requested during attachment. |
| second-driver-holds-ended-epoch | attachment | One collector finished the trace milliseconds before the other stored the only copy of an old epoch. | With two drivers, finishing waits one attachment interval. |
| count-rule-outlives-lease | leaked rule | A trace that the standing rule created kept its long retention after a subscription. | The first lease replaces it. |
| mark-check-after-short-window | untrue reason | `mark_lost` when the check for lost marks merely had too few packets. | The reason `mark_unverified`; the check gets at least 20 s. |
| second-driver-misses-first-epoch | false discovery | A collector that never saw the first epoch dated the first mark too late. | No packet is a discovery packet then. |
| first-hop-is-never-unarmed | false discovery | Clock uncertainty made the first hop look unarmed for its own packet. | The first hop is armed by construction. |
| full-trace-table-is-no-restart | untrue reason | A full trace table moved `unarmed_since`, which was read as a restart. | Statuses carry the agent's start time. |
| unarmed-hop-before-paused-hop | untrue reason | `records_incomplete` for a predecessor without any gap. | It was unarmed or had restarted. |
| fragment-behind-restarted-hops | untrue reason | The missing records of a fragment were charged to the last hop. | They are charged to its predecessor. |
| fragment-leaves-after-restart | untrue reason | The transit time was measured from the `leave` of another fragment. | The fragments must match. |
| stopped-sampler-without-port | untrue reason | Stopping a sampler erased that its port was missing. | It ends as `port_removed`. |
| gateway-waits-for-sibling | untrue reason | An armed gateway that waited for another until the deadline was called unarmed. | `sample_incomplete`, unless another gateway has a cause. |
| late-second-driver | untrue reason | A second driver that started after marking had to stop decided before any hop had answered it. | It waits for each origin's status. |
| idle-gateway-at-deadline | untrue reason | The trace ended before the last status of an idle sampler. | Wait for it. |
| restart-after-whole-cap, migration-after-whole-cap, takeover-after-whole-cap | untrue reason | `sample_incomplete` with records of the whole cap. | That is a complete sample. |
| reply-without-marks-at-full-cap | false `no_loss` | The first version of the previous fix also applied to a direction with no packet. | It needs a delivered packet. |
| fragment-lost-in-loop, fragment-lost-at-revisited-switch | count | A loss was counted on the last visit of a switch or link. | A fate carries its hop index. |
| directions-share-link, directions-share-recovered-link | untrue reason | Both directions crossed one link the same way, and the forward counter answered the reply's check: `mark_lost` for lost replies. | A counter's ID holds its direction. |
| reply-sampler-stopped-after-opening | untrue reason | A window of 0 was read as a sampler that never opened. | The agent says so when it stops a sampler that was still installing. |
| restart-before-trace-with-wide-clock | untrue reason | An agent's start was compared with a lower bound on the first mark, which a slow clock sample had moved back by seconds. | Compare with an upper bound. |
| unlogged-packet-waits-in-next-hop | untrue reason | The predecessor's watermark was awaited up to the packet's arrival in a switch that had been stalled for 8 s. | The `leave` before it bounds that time. |
| restart-loses-leave-after-late-arming | false discovery | A restart lost a `leave` within one transit bound of the hop's first arming. | A restart is the explanation then. |
| first-epoch-without-clock | false discovery | A new collector got records of the first epoch but no clock sample, and dated the first mark too late. | No packet is a discovery packet then. |
| lost-batch-before-stall, lost-only-batch-before-stall | attachment | The last batch was lost and the datapath stalled, so no watermark revealed the loss. | After the verdict, unanswered fetches ask for the records again. |
| drained-hop-logs-again, drained-hop-logs-one-more-packet | attachment | A drained hop logged packets that its predecessor had held. They waited for the slow flush, and the final release discarded them. | Hops flush quickly once attachment has taken 10 s. |
| lost-batch-beside-dead-hop | attachment | A dead hop kept the conditional releases from being sent, and those were to reveal another hop's lost batch. | After those 10 s, each hop is drained by a watermark. |

One failure did name a healthy link, and the lab was at fault (link-delay-during-stall): delayed packets waited on the
sender's clock, so stalling the sender stretched the link beyond the transit bound. Links now have their own clock.

Four attachment failures were the checker's (held-records-outlast-connection and random-loss-before-total-loss are two). It
assumed that one fetch always survives a random loss, and that a connection outlives more than 5 s of unanswered requests.

## The first long run

10,107,102 traces in 2,100,000 schedules, in parts of 100,000 on 12 cores of a busy machine, each in 71 to 141 s. It was **not
a clean run of one version**: failures were fixed between parts, in the product or in the checker.

| commit | seeds | traces | failed schedules | wrong sites |
|---|---|---|---|---|
| 7235d34 | 1,000,000 to 1,299,999 | 1,444,977 | 45 | 4 |
| 658d23e | 1,300,000 to 1,499,999 | 962,286 | 5 | 0 |
| 56e6771 | 1,500,000 to 1,899,999 | 1,925,962 | 15 | 0 |
| c9bbcd8 | 1,900,000 to 2,199,999 | 1,443,322 | 5 | 0 |
| a4ebfd2 | 2,200,000 to 2,599,999 | 1,925,786 | 5 | 0 |
| 4482ca6 | 2,600,000 to 3,099,999 | 2,404,769 | 3 | 0 |

Three of the four wrong sites were shrunk, and are stripped-marks-before-overflow. Every later failure is an untrue inconclusive reason, an
unattached record, or one busy schedule taken for a livelock.

## The long run on one commit

The change that leaves records at the hops until a trace's end was tried first: 1 of 100,000 schedules from seed 4,000,000
failed, through the checker's error above. Two starts from seed 5,000,000 were abandoned because the checker had become stricter:
2eb5ece after 1,562,398 traces with two failures (unlogged-packet-waits-in-next-hop, and seed 5320721 below), and 3b1626f after 961,563 with none.

On 6bf5cc0, seeds 5,000,000 to 6,699,999 ran in parts of 25,000, on 18 workers of a busy machine, in 23 minutes:
**8,182,371 traces, 9 failed schedules, no wrong site**. That is short of ten million. It ended at 8,422,670 with no further failure. After the fixes below,
52b7bc2 ran 962,529 traces from seed 8,000,000 with none.

| seeds | gate | schedule |
|---|---|---|
| 5320721, 5813150 | attachment | drained-hop-logs-again, drained-hop-logs-one-more-packet |
| 5865324 | attachment | lost-batch-beside-dead-hop |
| 6078245, 6394837, 6626680, 6678517 | attachment | See "Four seeds that passed unexplained" below. |
| 5858850 | false discovery | restart-loses-leave-after-late-arming |
| 6316195 (three findings) | false discovery | first-epoch-without-clock |

All nine seeds pass on 52b7bc2. The long run was not repeated there. 275fe5a, which lacks only the last fix, passed 60,000
schedules (288,341 traces) from seed 4,200,000.

## The mutation check

On 8cab910, tests fail under all 18 mutations, and the simulation under 17. It misses the blame of a hop that has not
confirmed its rule, which a unit test catches. Under the byte order mutations a property test wrote failure files into `mark/testdata`; the
check now turns those off.

## Four seeds that passed unexplained

All four fail again on 6bf5cc0, in the default series. In each, some hop keeps attachment from finishing until its period ends, and the
unconditional release then discards records that another hop had not sent. Each fix was applied alone to 6bf5cc0, and removed alone from the
current code.

| seed | schedule | cause | passes on 6bf5cc0 with | fails today without that fix |
|---|---|---|---|---|
| 6078245 | drained-hop-logs-beside-stalled-hop | A drained hop logs packets that were queued upstream, and they wait for the slow flush. | 8cab910 | yes |
| 6394837 | drained-hop-logs-after-paused-hop-restarts | The same; the packets waited in a paused switch. | 8cab910 | yes |
| 6626680 | drained-hop-logs-behind-partitioned-hop | The same; they waited in a switch that could not report. | 8cab910 | yes |
| 6678517 | lost-batch-beside-held-hop | A hop's last batch is lost, and a hop whose records are held keeps the conditional release from revealing that. | 275fe5a too | no |

The last has lost its timing, and 750 variants of its fault did not restore it. lost-batch-beside-dead-hop has the same cause, and fails without the fix.

## Ten million traces

On 1e6e154, 12 of 2,100,000 schedules failed. In these three kinds the product was at fault, and the checker is unchanged. Only the first
seed of each kind was replayed.

| seed | schedule | cause | fix |
|---|---|---|---|
| 30254468 | unmarked-packet-in-flight-at-link-failure | A slow link failed just before the trace, and one unmarked packet that was still in flight reached the receiver's counter. The verdict compared that 1 with a lower bound on the packets sent, which was 0 of 16, and said `mark_lost`. | The comparison uses the sender's count since its last reading before the interval. A flow that sends at most two packets in the interval can still get `mark_lost` this way. |
| 30651280 | restart-loses-matched-replies | The reply sampler matched packets while the collector was down, and a restart of its switch lost that count. The new sampler saw no packet in one second between two bursts, so the reason was `no_traffic`. | After a restart, a reply origin without marks gives `sample_incomplete`. |
| 30856250 | lost-batch-before-permanent-hold | A watermark revealed a lost batch just before the verdict. The collector waited 500 ms for a reordered batch, and by then the hop's records were held for good. | After the verdict, missing records are requested at once. |

Two more kinds of the long run had one cause, a tie of two times. A probe's timer fired at the very instant of a watermark, just after it, so the
watermark seemed to cover the probe. With the probe's leave in a gap, a healthy first hop was blamed (30108083); with a restart, a hop that did drop it was named
without proof (30508446). A real clock gives that tie only if it is coarse. A record is now dated after the latest watermark.

With these fixes, 2 of 100,000 further schedules failed (20,000 from seed 41,000,000 and 80,000 from 42,000,000). Both also fail on 1e6e154.

| seed | finding | cause | fix |
|---|---|---|---|
| 42049979 | `mark_lost` is untrue | Unmarked packets crossed the link before it failed, and waited 8 s in the receiver's stalled datapath. Its counter then took them for new arrivals. | A counter leaves out the packets that reached the switch before it existed. |
| 42060169 | false discovery packet in a cancelled trace | The evidence has no record of the first hop, so `firstMarkTime` comes from a later hop and is 1.4 s too late. A restart within that time passes for a first arming. | No packet is a discovery packet while the first hop has marked and none of its records is held. |

## The second ten million

On 8721e45, from seed 50,000,000, 7 schedules of 10,108,176 traces failed. They were of the kinds above, so the fixes had covered instances and not kinds. This time each
claim was restated as what the evidence must cover. The checker is unchanged. The three attachment failures are in [attachment.md](attachment.md).

| first seed | count | schedule | cause | rule |
|---|---|---|---|---|
| 50722989 | 2 | unmarked-burst-in-flight-at-link-failure | Six unmarked packets were on a slow link when it failed, and reached the new counter. A second driver had no earlier reading of the sender, so its estimate of the packets sent was 0. | An arrival counts toward `mark_lost` only if it came more than the transit bound after the first marked packet left. Earlier fixes had tuned the comparison and kept such packets in it. |
| 50067679 | 1 | reply-status-outdated-at-deadline | The collector was paused until the deadline, and took a status from the reply sampler's first 0.6 s for its last. | `no_traffic` needs the status of a closed sampler. Otherwise the reason is `sample_incomplete`. |
| 51319175 | 1 | restart-just-after-arming | A hop was armed 33 ms before the first mark and restarted 0.5 s later. The 50 ms tolerance made the packet a discovery packet, although the clocks were known to 1 ms. | The tolerance applies only where the clocks leave the order open. |

Wrong guess: the last was taken for another late `firstMarkTime`. The conclusive share of 1,500 full-size schedules is 98.068% with and without the three rules.

A denser generator (1 or 2 flows, 2 to 8 tracer faults, up to 3 node faults) was tried to make such failures frequent. It did not: 1 of its first 100,000 schedules failed.

Searches on the way to the next long run (1.7, 2.1 and 2.4 million traces, on three commits) found one failure each. The first was the checker's, and is in [attachment.md](attachment.md).
In seed 83235827 (first-hop-lacks-first-records), a second driver had only the later records of the first hop, and dated the first mark too late. Three earlier fixes had each covered one way to
lack that record; now no packet is a discovery packet while any forward origin's first record is missing. In seed 81120450 (watermark-within-clock-uncertainty), delayed statuses left the sender's clock
uncertain by 4 s, so the receiver's watermark seemed too early, and the reason was `records_incomplete`. It is `clock_uncertain` when the watermark may lie over 100 ms past the awaited time.

The audit also got `no_traffic` for a busy flow: two restarts had voided both grants of a cap of 2. The rule for restarted reply origins now holds for forward ones too.

## Outages longer than a lease

The generator stops a collector for at most 10 s. With 50 to 120 s, hops outlive their leases, and the new epoch was reported as `hop_restarted` for a switch that had never restarted.
It is now `records_incomplete` where the agent provably answered in both epochs, or where only a grant names the old epoch and the agent has discarded a trace since its start.
This and the rules above made the evidence version 2: 107 of 14,469 verdicts of version 1 came out differently, 87 of them as `mark_unverified` for `mark_lost`.

## The third ten million

On 3f225f8, from seed 90,000,000: 10,100,426 traces, and no failed schedule. The attachment check had been relaxed before this run, and has since been restored ([attachment.md](attachment.md)); under the
strict one, 1 schedule failed in a search of 1.7 million traces. The checks of verdicts are unchanged. The searches just before had found a new kind of untrue reason about every
3 million traces, so a longer run may well find another.

## Scripts, the real collector and situations

The sections above describe the tracer before it was rewritten as facts and proofs, and a simulation with a model of the collector.

Schedules were one line of JSON each, which nobody could review. All 70 were converted to scripts, and each was checked to give the same schedule. The simulation now runs
`engine`, `ownership` and `commit.Check`. Its own copy had supplied the true age of a trace, which hid a bug. Four required situations are scripts:
`damaged-marks-during-collector-outage`, `address-moves-to-connected-standby`, `link-recovers-as-sample-ends` and `restore-with-pending-write`. Each failed on the old
tracer, the first two with the released age and hint logic overlaid.

A trace costs about 8 ms of CPU on a busy machine. The profile is flat; the only saving was to verify a verdict once.

### What the situations found

The first 3,000 schedules of `--situation any` on the new tracer had 93 failures. They were of these kinds:

| kind | fix |
|---|---|
| Reordering looked like counted loss, or hid it | Only the outer intervals of a run are doubted, unless anchors show reordering. A large deficit is never put down to overtaking. |
| Counts were called complete after a migration, with wildcards, or without the first hop's count | They are partial. |
| A filter or reordering looked like stripping | No statistical test with a filter; marks are ordered by their leave. |
| A link was named although a standby may have received the packets, or late arrivals fell into a gap | `otherReceiversComplete` covers standbys that logged packets; `marginPassed` needs complete records. |
| After a restore, a record was credited to a grant of another epoch | It must match the grant's epoch. |
| `no_loss` although the replies were never watched, or a hop on the path stalled and overflowed | New premises `repliesWatched` and `pathNotStalled`. |
| `no_traffic` after an outage with protocol 1, or after a stall of an origin that then moved | `originsUninterrupted` covers both. |
| A switch was blamed for an outage that a second driver ended | A driver that starts after the deadline notes the outage. |
| The sample period left out a restart | It starts at the submission if the first hop's clock is unknown. |
| The simulation moved ports to another network on a reroute, which replaced their counters | Ports keep their networks. |

The checker was wrong in some cases. The largest change: a packet that a later one overtook is `displaced` in the ledger, and may count as missing, because no counter can
tell it from a lost one at the end of a sample. An `unsampled_loss` without a real loss is still a miss. Three combinations are no longer generated, because the product
cannot decide them; [the document](../docs/simulation.md) lists them as limits.

Wrong guess: requiring 30 anchors before a link is called stripping removes an untrue `mark_lost` on links that lose and duplicate packets, but names links that do strip.

### Mutations

The first run over the premises left nine unnoticed: `arrivalLogged` twice, `hopArmed` twice, `clockRelated`, `firstHopSawNothingMore`, `sampleNotEmpty`, `requestsAnswerable`, and
`everyPacketDelivered` of `noTraffic`. Each now has a test. All 32 premises were seen to be caught, in several partial runs.

### Old and new verdicts

[`compare-verdicts.py`](experiments/compare-verdicts.py) ran the old tracer (with the new agent) and the new one (afe6946). The old one was judged only by the checks that its
verdicts have data for. Of 110 traces in the saved scripts 83 have the same verdict, and the old tracer fails 3 of 89 scripts. In 600 fresh schedules, half of them with situations,
about 2,600 of 3,100 verdicts are the same; the old tracer fails 2 schedules and the new one none. The two mark different packets, so a difference need not be a change of rule.
The explanations come from the rules and from five traces that were read, not from each trace.

| old → new | traces | explanation |
|---|---|---|
| `dropped` ↔ `no_loss`, other sites | 23, 22, 38 | Another sample of a random loss. |
| `dropped` → `mark_unverified`, and back | 31, 4 | Marks on a link now need counts that balance. Samples with a cap of 1 to 30 often have too few anchors. |
| `mark_lost` → `mark_unverified` | 10 | A link that recovers as the sample ends is no longer said to strip marks. |
| any → `tracer_unavailable` | 79 | A new reason. The old verdicts blamed a switch, or ignored the outage. |
| `no_loss`, `no_traffic`, `records_incomplete` → `hop_stalled`, and `no_loss` → `unsampled_loss` | 25, 8 | New reasons: the flow lost packets that were not marked. |
| `hop_restarted`, `nic_not_found`, `hop_not_armed` → `no_loss` | 21, 10, 12 | Sampling goes on after a restart or a migration, and the verdict states the interruption. |
| `no_loss` → `hop_not_armed`, `sample_incomplete`, `mark_unverified` | 14, 15, 11 | Only declared discovery packets are left out of the sample, and a sample that competing traces thinned needs counts. |
| `dropped` → `records_incomplete`, `hop_restarted`, `sample_incomplete` | 14, 13, 8 | Not fully explained. The late-arrival margin needs 4 s more of records. In the `hop_restarted` trace that was read, the old tracer proved 5 drops and the new one none, which may be a regression. |
| One reason → another | the rest | The first missing premise gives the reason, and the premises have another order than the old rules. |

The conclusive share of the default series fell from 91.5% to 88.7%.

## Left open

On 834e798, 28 of 38,800 schedules (165,959 traces) failed. Two campaigns of over ten million traces followed, on other seeds each: 1,755 of 2,100,000 schedules failed on 4ad4781, and 1,808 of 2,076,514
after the fixes in counts-in-verdicts.md, one commit before 649e3cb. Wrong sites fell from 54 to 15, and false `no_loss` from 269 to 220; the total did not fall. Scripts of the known kinds are in `internal/lab/simulation/testdata/saved`:

- `no_loss` although unmarked packets were lost: while marking was paused for a stalled or stopped switch and the counts were partial, and on replies whose tuple a reroute changed at a source NAT.
- `missing_count` includes packets that a reroute sent to another peer, or translated to another tuple, after their connection's last mark. This also gives an untrue `unsampled_loss`, and
  is the most frequent kind. It was hidden while the simulation changed the ports' networks.
- After a restore, a packet ID that was granted again is reported in the wrong direction.
- Untrue reasons: `mark_lost` on a link that loses and duplicates packets, or loses later fragments; `no_traffic` after a migration; `hop_stalled` for a slow queue that overflows; `records_incomplete` or `hop_not_armed`
  for a healthy switch when the deadline ends a wait.
- `unsampled_loss` that names the wrong switches after a restart between them.
- A link that strips some marks is named if packets are also duplicated or delayed, or a hop stalls.
- A rule stays installed after all switches restart while a collector is isolated. The cause was not examined.

Also, the overall outcome is `no_loss` when the forward sample ended before any reply was marked. The reply direction then says `sample_incomplete`.

Those kinds were then fixed; see [surplus](surplus.md) and [untrue-reasons](untrue-reasons.md). On c0e18f4, with a harder generator and a stricter check of counts, 62 of 2,586,100 schedules failed (12.4 million traces).
`internal/lab/simulation/testdata/saved` now has shrunk scripts of those. Two of the false `no_loss` are at the default cap: a flow ends while its switches or their agents are stopped, so that no later mark or count shows the loss.

### A sample whose end has no date

If the first hop's epoch ended before the collector had a clock for it, and no later hop dated the last mark, the sample's period had no end. `EstimateDuration` returns 0 for such an interval, so the paused
share was 0 and `SampleDated` held. It now assumes that marking paused throughout, so that only the counts can support `no_loss`.

- The first attempt bounded the loss over the sample's own period instead of its longest one. `undated-marks-on-a-slow-link` failed at once.
- Six of the eight saved scripts of a false or incomplete `no_loss` pass, and are now the regressions `undated-end-*`. `no-loss-3` and `no-loss-6` have dated periods and still fail.
- On the same 40,000 schedules (`--situation any`, from seed 411000000), failures went from 2 to 1, and the conclusive share from 82.396% to 82.394%. The large campaign was not repeated.

## Details at 0.4.0

The manual has these in shorter form.

### The simulation (simulation.md)

A schedule runs the real agent, stand-in switch, fault injector, collector (`engine`, `ownership` and the tracer) and commit validation on one goroutine
and on virtual time, and the checker and `verdict.Verify` judge it. Connections and the store (compare-and-swap, watches, a restore) are models; etcd,
TLS and the controller's API are not simulated. A seed always gives the same run of the same code, so a long run continues with
`--seed` set past its last schedule.

A schedule has about five traces over 12 shared switches, in either arming mode: NAT, load balancers, ECMP, revisited
switches, inbound flows, replies, wildcards, probes, several traces of a flow, reroutes, migrations and cancellations. It draws
network faults, every tracer fault, and crashes, pauses, isolation and double ownership of collectors.
With `--compact-links` most links are plain VXLAN or have no headroom, and a schedule has up to three more situations: competing traces, or those of the compact mark.
With `--attachment-faults` a schedule has one flow and longer faults, most of which begin between 3 s before a verdict and the end of its attachment period.

`go test ./internal/lab/simulation` runs 4,100 schedules, and replays every file in its `testdata`. To turn a failure into a
regression test, copy its shrunk script there. `--output-directory` also gets one script for each kind of miss, unless `--shrink-misses=false`.

### Results (simulation.md)

Most traces have a cap of 1 to 30. `--situation any --seed 92000000 --schedule-count 150000` gave 784,153 traces at 2e1b56c0. Of the answerable ones, 80.2% were conclusive, and a timer tracer would have given 74,118 wrong verdicts.
The other series were not run at that size. No verdict named a wrong site. The aim is no failure, and **15 schedules failed**:

| finding | count |
|---|---|
| An untrue `sample_incomplete` | 10 |
| An untrue `delivered_elsewhere` | 4 |
| `no_loss` of probes, without a word on a gateway that had stopped | 1 |

The last passes since af3b4866. The others are known issues, and in `testdata/saved`. The journal has scripts of further kinds.

`--compact-links --situation any --seed 4000000` gave 26,329 schedules with 164,431 traces at cd671d27. Of the answerable ones, 64.4% were conclusive, and a timer tracer would have given 27,053 wrong verdicts.
No verdict named a healthy hop or link, or gave a false `no_loss`. **25 schedules failed**, most by an untrue reason or count; two named a lossy site for a packet that it did not provably lose.
The journal has an earlier run of 139,401.

### The mutation check (simulation.md)

`go run ./internal/lab/mutation [CONDITION...]` makes each premise of each claim in `internal/verdict/proof/claims.go` hold in turn, through `go test -overlay`, and fails if
no test notices. It reads the premises from that file, so a new one needs no entry. Then it removes 19 conditions in the code that produces the facts: arming, epochs,
watermarks, the drain of queues, the transit bound, byte order, grant accounting and intact marks. It prints the tests that fail under each mutation.
