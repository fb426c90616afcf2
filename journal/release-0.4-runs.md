# The runs of 0.4.0 at full size

All on an otherwise idle AMD EPYC VM with 32 vCPUs, one run at a time, with fresh seeds. Each group of six ran on a new VM. *Withheld* is the time for which the VM's processors waited for its host.

```sh
hoptrace-lab run SCENARIO --seed SEED --report report.json > output.txt
python3 journal/experiments/summarize-run.py report.json output.txt
```

docs/performance.md and docs/scaling.md at 2ff525e2 have the figures that these replaced, of which most were from 0.2.0.

## At 2ff525e2

| scenario | seed | gates | misses | all waits p99, s | CPU, ms | MiB: nodes, agents | guests' lag, s | withheld, s |
|---|---|---|---|---|---|---|---|---|
| `incident` | 640101 | **2 wrong** | 756 of 96,800 | 98.9 | 53.8 | 6,547, 2,587 | 7.0 | 405 |
| `zone-loss --scale 0.406` | 640102 | void | 183 of 104,000 | 58.3 | 17.0 | 9,619, 1,159 | 1.1 | 15 |
| `peak-defaults` | 640103 | 0 | 0 of 18,000 | 16.0 | 16.5 | 2,176, 1,454 | 0.05 | 1 |
| `default-overlays` | 640104 | void | 0 of 22,000 | 35.8 | 19.2 | 2,166, 651 | 0.2 | 2 |
| `hot-gateway` | 640105 | 0 | 0 of 5,000 | 35.5 | 16.2 | 2,329, 228 | 0.03 | 1 |
| `hot-gateway-overflow` | 640106 | 0 | **2,829** of 5,000 | 299.6 | 42.8 | 3,456, 1,542 | 0.06 | 3 |

- **The void gates** counted 39,238 and 20,500 wrong verdicts, because the lab lost the sender of each record behind a compact mark. d1edec62 fixed that.
- **`incident` queued:** acknowledgement p99 62 s, arming p50 12 s, and 147 verdicts a second in its worst minute. Both wrong verdicts were an untrue `hop_stalled` interruption, at gateway-39 and host-18817.
  Of 220 listed misses, 90 omit a site (89 the overloaded gateway), 49 are `hop_restarted`, 43 `mark_unverified` and 25 `hop_stalled`.
- **`zone-loss`:** 99.3 to 99.7% on each overlay, 97.4% for engineers, 532 verdicts a second, 5,777 refusals of small tenants, a proof p99 of 45 s, and 34 s through a dead switch.
- **`hot-gateway-overflow`** ended `records_incomplete` at the deadline. I suspected the product's draining of one busy agent. It was the stand-in gateway, which searched its queue at each drain (af9ccdf8).

## At f87b9e5f

| scenario | seed | gates | misses | all waits p99, s | CPU, ms | MiB: nodes, agents | guests' lag, s | withheld, s |
|---|---|---|---|---|---|---|---|---|
| `incident` | 640201 | 0 | 45 of 96,800 | 37.2 | 19.5 | 4,610, 1,603 | 0.8 | 149 |
| `zone-loss --scale 0.406` | 640202 | **67 wrong** | 737 of 104,000 | 39.6 | 13.0 | 9,674, 971 | 1.3 | 57 |
| `default-overlays` | 640203 | 0 | 0 of 22,000 | 35.8 | 18.2 | 2,214, 657 | 0.04 | 5 |
| `sustained`, cut | 640204 | 0 | 0; 1% of 1,500,000 judged | 2.0 | 2.2 | 3,914, 89 | 1.3 | 41 |
| `headroom --scale 0.25`, cut | 640205 | 0 | 381; 5% of 103,000 judged | 111 | 25.6 | 9,078, 1,841 | 6.6 | 44 |
| `reboots` | 640206 | 0 | 10 of 600 | 29.5 | | 597, 26 | 0.09 | 0 |

```sh
sed 's/count: 1200/count: 200/; s/retention: 10m/retention: 2m/' scenarios/sustained.yaml
sed 's/duration: 630s/duration: 120s/; s/start: 240s/start: 50s/; s/start: 420s/start: 85s/' scenarios/headroom.yaml
```

- **`incident`:** 24 `hop_restarted`, 13 omissions of the gateway, 6 `mark_lost`, 2 `mark_unverified`.
- **`zone-loss`:** the two wrong verdicts that were printed call a provisional packet a discovery packet, although it met no hop that restarted or was unarmed. 440 of the misses were submitted in the 20 s in which the zone returned, against 4 in the run before.
  Of 173 listed misses, 107 are `mark_unverified`, 24 omit a site, 16 are `unsampled_loss`, 13 `hop_unreachable` and 11 `sample_incomplete`.
- **`sustained`** stayed at 3,700 to 3,900 MiB, and etcd at 65 to 77 MiB. No higher rate was tried.
- **`headroom`** does not fit: the stand-ins took 4,296 s of CPU time, and the guests skipped 47 million packets. 1,402 traces were not acknowledged, and the acknowledgement p99 was 85 s.

## At 5dd133f7

| scenario | seed | gates | misses | all waits p99, s | CPU, ms | MiB: nodes, agents | guests' lag, s | withheld, s |
|---|---|---|---|---|---|---|---|---|
| `incident` | 640301 | 0 | 41 of 96,800 | 34.7 | 17.6 | 3,564, 1,334 | 0.4 | 58 |
| `zone-loss --scale 0.406` | 640302 | **73 wrong** | 853 of 104,000 | 40.4 | 13.2 | 9,708, 979 | 2.8 | 37 |
| `hot-gateway-overflow` | 640303 | 0 | 1 of 5,000 | 23.1 | 46.0 | 2,548, 250 | 0.03 | 1 |
| `restarts` | 640304 | 0 | 6 of 600 | 43.6 | | 629, 33 | 0.07 | 0 |
| `late-records` | 640305 | 0 | 0 of 650 | 38.8 | | 635, 42 | 0.01 | 0 |

- **`incident`** was 99.96% conclusive, with an excess p99 of 1.8 s, a loss wait of 14.4 s (p50) and 24.4 s (p99), and 4.4 s and 15.3 s for the dead router. Its misses: 22 `hop_restarted`, 7 `mark_lost`, 6 omissions of the gateway, 6 `mark_unverified`.
  Its three runs get worse with the time withheld, but they are also of three commits.
- **`zone-loss`:** at least 44 wrong verdicts give an untrue `records_incomplete`, and at least 2 a false discovery packet. 141d7173 and 41257675 correct these two kinds. 478 misses were submitted as the zone returned.
  The overlays had 97.6 to 98.2% and the engineers 94.4%, with 580 verdicts a second, 4,137 refusals of small tenants, 31 s through a dead switch, and 12.5 cores.
- **`BenchmarkTenantTraffic`,** once, at 105,700 packets a second without traces. The forwarding thread of traced flows loses 25%, where 0.2.0's lost 9 to 10.5%. The cause was not isolated.

| traces | rate, % | forwarding thread alone, % | p99 delay, ms |
|---|---|---|---|
| None, a second pair | -0.2 | -0.2 | 1.70, as the first |
| They match no packet | -6.5 | -1.8 | 1.82 |
| The same, without grants | -7.1 | -2.1 | 1.76 |
| One for every flow | -29.3 | -24.6 | 1.95 |

## `peak` at 011b6c6c against 03a1d681

Alternating runs, each commit with its own lab. Every gate was zero. docs/performance.md has the waits.

| seed | 640401 | 640402 | 640403 |
|---|---|---|---|
| CPU time a trace, ms: old; new | 19.05; 12.68 | 20.67; 12.63 | 20.79; 14.19 |
| collectors + controllers, MiB: old; new | 1,076 + 1,577; 1,074 + 1,566 | 1,099 + 1,937; 1,117 + 1,544 | 1,097 + 1,848; 1,089 + 1,503 |
| both at one time, MiB: new | 2,500 | 2,544 | 2,516 |
| acknowledgement p99, ms: old; new | 41; 45 | 42; 47 | 39; 53 |
| withheld, s: old; new | 7; 7 | 92; 6 | 44; 494 |

The ratio of the median CPU times is 0.61, and 0.67 in the one pair that the host left alone. At 32fb8991 the new code took 12.2 to 13.3 ms, so no gain since then is measurable, except in the agents' buffers: 837 MiB, from 957.
The one miss is a `mark_unverified` at lb-1.

## At a091fbe7, the released code

The first two ran on a VM with older processors and 64 GiB, whose host withheld about 390 s in each. [zone-loss.md](zone-loss.md) has the runs on separate machines.

| scenario | seed | gates | misses | all waits p99, s | CPU, ms | guests' lag, s |
|---|---|---|---|---|---|---|
| `zone-loss --scale 0.406` | 6103 | 0 | 1,330 of 104,000 | 44.5 | 17.7 | 4.6 |
| `incident` | 6104 | **11,388 unattached late records** | 3,425 of 96,800 | 140 | 77.5 | 7.9 |
| `incident` | 6105 | 0 | 44 of 96,800 | 34.6 | 15.6 | 0.3 |

- **`zone-loss`** has none of the two kinds of wrong verdict any more. 535 of its misses were submitted in the 20 s after the loss, and 541 in those after the return.
- **`incident` collapsed** on the slower VM from about 140 s on, as seed 640101 had: acknowledgement p99 95 s, and 101 verdicts a second in its worst minute. The guests skipped 40% of their packets.
  The printed unattached records are of the two busiest routers. The cause was not examined. Two of five runs have collapsed, both with about 400 s withheld.
