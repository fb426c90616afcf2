# Fingerprints in eBPF

**Problem.** Without [fingerprints](fingerprint-rings.md) at both ends, a lossy link between Linux hosts cannot be named. The agent's user space sees no unmarked packet.

## Where the entries live

| option | result |
|---|---|
| A BPF ring buffer into the Go agent's rings | Not built. It takes a spin lock and user-space time for every packet, and a paused agent loses entries. |
| One array for each scope, in a map of maps | Not built. Each update of the outer map waits for an RCU grace period, and the size must be chosen before the rate is known. |
| One shared array | One busy flow would overwrite the entries of every other trace. |
| **Two shared arrays, chosen by a token bucket for each link and CPU** | Chosen. A link that never overflowed needs only the low-rate ring. `TestBusyLinkOverwritesOnlyItsOwnFingerprints`. |

Go reads the mapped memory only when a collector asks. The buckets are per CPU, so the time of a link's last overflow needs no atomic maximum.

## Why a reading is sound

- A writer takes a position, then reads the clock, and writes a stamp last. Every overwritten packet therefore passed the hook before the time of any surviving entry. With the clock read first, a preempted writer would break that.
- The reader checks the head again after it has copied an entry, so it never uses a torn one.
- A packet whose bytes cannot be hashed leaves an entry with the fingerprint 0, which ends the complete period of its link only.
- A departure counts after the driver has accepted it. Counting before the qdisc would turn a queue drop into a link's loss. A skipped tracepoint only lowers the departures, which names nobody.
- A tracepoint can read only a buffer's linear part, so the egress program leaves it a copy of the bytes beyond. Pulling them there [crashed the kernel](bugs/sctp-trace-panics-host-kernel.md).

## Cost

`go test ./internal/datapath/linux/hooks -bench .`, one run on a busy 32-core VM with Linux 7.3, for the underlay's ingress program: 384 ns for a counted packet, with its hash, and 512 ns with
its ring entry. Another flow of the same network takes 46 ns, because the prefilter has a term for a pair of addresses. A scope of a whole network sends all its packets through the parser. The rings take 48 MiB.

The verifier of Linux 6.1 needs 412,370 steps for that program, up from 102,112; its limit is 1,000,000, and 6.12 needs 45,301. A first version of the pull added the parser's offset to a packet pointer, which took the egress
program from 32,059 to 437,561 steps. Comparing sizes takes 33,927. Loading the hashed size through a copied pointer, to end the verifier's backtracking, gained nothing.

## On real hosts

Two hosts with Geneve and default MTUs, on Linux 6.12 under QEMU, with netem between them. Ten UDP flows of 40 packets a second had one trace each, in one run for each cell. The stated delay is uniform.

| link | 0.3.0 | fingerprints |
|---|---|---|
| 10% loss, 0 to 200 ms | 10 of 10 named; 68 of 96 vanished marks proven | 10 of 10 named; 98 of 98 proven |
| 10% loss, 0 to 900 ms | 8 of 10 named; 36 of 81 proven | 10 of 10 named; 92 of 92 proven |
| No loss, 0 to 200 ms | Not finished | 10 of 10 `no_loss` |

I expected 0.3.0 to name none of these, as in the simulation. It failed only with the larger delays. `TestOVN` has a relay instead of netem, because it also strips marks. Its lossy link is named by the earlier rules too, so it guards the fingerprints only now that those are deleted.

One healthy TCP flow with bursts gave `unsampled_loss` for 3 packets in its first second, although the guests lost none. The likely cause, not confirmed, is that they overtook the first marked packet during its upcall, and so preceded the port's counter.

## Details at 0.4.0

The manual has these in shorter form.

### Fingerprints (linux.md)

The programs keep the fingerprints of a traced flow's unmarked tunnel packets in the kernel: at the underlay's ingress, and once its driver has
accepted a packet. A TCP buffer of several segments is one entry. All traces share two rings. The first 1,000 entries a second of a link, on each CPU, go to one
and the rest to the other, so a busy flow does not overwrite a quiet one. A link's loss is named only if the rings still have about the last 6 s: by default, up to 170,000 entries a second on a host.
An offloaded buffer of UDP, or of a guest's own tunnel, has no fingerprint, so the marks that vanished before it stay unverified.
