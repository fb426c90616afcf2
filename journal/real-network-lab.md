# Scoring real traffic

## Problem

The lab's ledger is kept by the stand-in switch. Open vSwitch keeps none, and real guests label no packets.

## Choices

| question | options | choice |
|---|---|---|
| Truth | The stand-in's ledger with captures for the rest, or captures everywhere | Captures everywhere: one method, and nothing of ours observes the packets. A packet is its IP ID and a hash of what NAT must not change, so the comparison at the guests also shows altered bytes. A drop at the first hop cannot be scored, because its mark is never on a wire. |
| Checker | A second, simpler one, or the lab's | The lab's. It needs arming times and handovers, which a TLS proxy in front of the unmodified agent records. A test moves every loss site of a finished run to a healthy link, and the checker rejects exactly those verdicts. |
| Namespaces | `ip netns add`, or a thread that calls `unshare` | The thread. Nothing has a name, so `kill -9` of the lab leaves nothing behind. |
| Faults for each trace | Match inner addresses, or one tenant for each fault | Tenants. The network identifier has one offset in all three encapsulations, with and without the mark, so nftables needs one rule. |

## Failures on two cores

The first run on 32 cores passed in both arming modes. These runs were pinned to 2 cores of a machine with a load of 37
to 65.

| change | runs | result |
|---|---|---|
| None | 1 | 33 guest packets lost, 4 misses with `records_incomplete` at an Open vSwitch hop, no wrong verdict. |
| Switches at nice -10, as `ovs-ctl` does | 3 | 1, 116 and 502 lost. A wrong guess, or not enough. |
| A 4 MiB buffer for the switch's packet socket, in place of the default | 3 | None lost. One miss and one verdict that the checker rejected (a true drop, of a packet that arrived before the confirmation), both from the arming race in open-vswitch-evidence.md. |
| That race fixed | 3 | One passed. One lost 2 packets: a server retransmitted to a stopped client whose NAT session the kill had removed. The gate now excludes replies after the client's stop. One had a miss, `clock_uncertain`: with clock samples of 100 ms, the first discovery packet could not be ordered against the arming. |
| `--arming ahead`, which has no discovery packets | 3 | All passed, in 50 to 52 s. The Go test uses this mode. The miss under per-trace arming is not fixed. |

The scenario first expected every trace across the kill to be inconclusive. That was wrong. The collector sees the
connection close within milliseconds and holds marking, so 1 marked packet is lost or none, and `no_loss` is then true of
the sample. Those traces now have no expectation, and the gates judge them.

The timer tracer gets no verdict of this scenario wrong, so the scenario shows adoption and not difficulty.

## Details at 0.4.0

The manual has these in shorter form.

### Truth (real-networks.md)

Each guest and switch has a network namespace that ends with the run; the machine's own network does not change. All
connections are open before the first fault and the first trace.

The truth about packets comes from `tcpdump` at each switch and guest. A packet is identified by its IP ID and content,
and a packet that enters a switch and never leaves is attributed to the fault injected there. The checker also needs the
times of arming and of each report; for Open vSwitch and Linux a TLS proxy in front of the agent records them. The gate
`unmarked_packets_lost_to_tracing` counts each packet, marked or not, that a guest received with other bytes than were
sent, or never received although no fault was within 2 s of it. A fault of a Linux agent excuses no loss. A reply whose NAT session a restart had removed does not count, if its client has stopped or has sent nothing since. The summary says
where and when the others vanished: a stall of the machine for several seconds overflows a switch's socket, and fails the gate too.

The captures also give the count of all packets of each flow at each hop and link, against which the verdicts' flow counts and `no_loss` are
judged.

### Results (real-networks.md)

On a 32-core AMD EPYC VM with a load of 40 to 240 from other work, with arming ahead:

| | `linux`, 10 fresh seeds | `open-vswitch`, one seed |
|---|---|---|
| Traces | 71, of which 64 are answerable. The others cross a kill. | 62, of which 56 are answerable. The others cross the kill or end at the VXLAN peer. |
| A wrong hop, link, rule or outcome | None | None |
| Gates | All zero | All zero |
| Conclusive | 100% of the answerable traces in 19 of 20 further runs. 98% in the other, in which a TCP flow on a lossy link ended as `mark_unverified`. | 100% |
| Wait | p50 4.1 to 4.6 s | p50 4.1 s; p99 10.3 s, for TCP connections that the fault stalls |
| Packets that guests received | 84,300 to 88,500 in a run, of which about 5,200 are marked | 65,000, of which 4,600 are marked |
| Altered, or lost without a fault | None | None |

`go test ./internal/lab/labcli -run 'OpenVSwitch|LinuxScenario'` runs both with arming ahead, or with `-real-network-arming per-trace`.
The tests skip, and say why, without root or the programs.
