# Each choice against the version without it

## Method

Commit 7cd636d, with one patch from [experiments/](experiments) for each variant, and `wait-split.patch` in all. `peak` at `--scale 0.2` with 60 s of arrivals
(2,640 traces) and an attachment period of 15 s; seeds 1 to 3. Four clusters ran at once on an otherwise idle 32-core AMD EPYC VM, each pinned to 8 cores.

    git apply journal/experiments/wait-split.patch journal/experiments/flush-4s.patch
    go build -o lab ./cmd/hoptrace-lab
    sed 's/duration: 220s/duration: 60s/; s/attachment_period: 30s/attachment_period: 15s/' scenarios/peak.yaml > short.yaml
    taskset -c 0-7 journal/experiments/measure.py flush-4s ./lab short.yaml --scale 0.2 --seed 1

The first four rows below ran together, and so did the last four. The second group loaded the machine more, so its CPU figures may read high against the first row.
Waits and message counts compare across groups. No run had a wrong verdict, a miss or a failed gate.

## Results

Medians, with ranges where a decision rests on them. Messages are those that collectors received for one trace, and syncs are those of the three members' logs.

| variant | wait p50, s | excess p99, s | acknowledgement p99, ms | collectors, cores | controllers, cores | messages | syncs |
|---|---|---|---|---|---|---|---|
| unchanged | 32.0 | 0.15 (0.14-0.16) | 27 (24-30) | 0.84 (0.80-0.86) | 0.82 (0.79-0.83) | 53 | 7.7 |
| no write pacing | 32.0 | 0.09 (0.04-0.09) | 13 (11-15) | 0.99 (0.96-1.01) | 1.28 (1.19-1.31) | 53 | 15.6 |
| standing connections | 32.0 | 0.14 (0.13-0.15) | 27 | 0.84 (0.81-0.85) | 0.80 | 53 | 7.8 |
| flush every 4 s | 32.0 | 0.14 (0.14-0.15) | 27 | 0.99 (0.95-1.00) | 0.82 | 76 | 7.8 |
| flush every 100 ms | 33.0 | 3.75 (0.36-6.27) | 39 | 2.35 (2.30-2.44) | 0.76 | 906 | 7.7 |
| no early end | 32.4 | 0.18 (0.17-0.18) | 29 | 1.09 (1.05-1.09) | 0.82 | 62 | 7.7 |
| [per-trace arming](arming-ahead.md) | 33.4 | 3.36 (3.23-3.36) | 27 | 1.11 (1.05-1.11) | 0.81 | 91 | 7.8 |
| both directions | 19.6 | 6.49 (6.43-6.59) | 29 | 1.14 (1.08-1.14) | 0.87 | 74 | 7.4 |

**Ending early.** The 26% of traces with total loss wait 9.1 to 9.2 s at the median, against 32.3 to 32.4 s without it and 33.1 s for the reference. It also saves 15% of all records. Kept.

**Flushing.** A faster flush buys no time, because the last packet and the first sign of loss flush at once. Both variants kept that sign. At 100 ms, two of three runs were
slower, with marking stretched to 34 and 37 s at p99; their 8 cores were probably the limit. 15 s stays.

**Write pacing** costs 14 ms of acknowledgement and 0.06 s of excess at p99, and saves half the syncs and 29% of all CPU. CPU is the target that is hard to meet, so it stays.

**Connections.** Keeping every connection open took the dials for a trace from 1.72 to 1.65, since few traces share a hypervisor within a minute. It changed neither wait nor CPU, and took the
collectors from 394 to 479 MiB. That variant does not dial ahead, so the gain of connections to the whole fleet is a calculation. A handshake takes 0.77 to 0.80 ms of CPU for both sides together
(`go test ./internal/security/pki -bench Handshake/p256 -cpu 1`), or 1.4 ms for a trace. The time from the acknowledgement to the first mark is only 0.11 s above the injected arming delay at the median, and
that includes the first grant's paced write. Only the first hop's dial precedes it. So standing connections could save milliseconds of a 32 s wait, and the tenth of the collectors' CPU that a
[profile](collector-cost.md) gave to dials, for 40,600 connections at each collector. Pull stays.

**Both directions** (`peak-both-directions`, whose fault mix adds faults of replies) share the cap and mark at the same time, so the median wait is shorter, for 38% more messages. The excess is 1.0 s at the median and
6.5 s at p99, far above that of forward traces. A reply's sampler can be installed only after a forward packet has shown where it is delivered, so a second arming delay follows the first. That is one of three causes; see [both-directions.md](both-directions.md).

## Record encoding

`record-rows.patch` on 865a999, then `go test ./agent/wire -run '^$' -bench Encoding -cpu 1`. It builds, marshals and unmarshals 300 records. Three runs:

| encoding | bytes a record | ns a record |
|---|---|---|
| packed columns | 10.0 | 135, 155, 129 |
| a message for each record, with indexes into shared tables | 14.9 | 352, 336, 353 |
| a message for each record, with its own event and flow | 72.6 | 1,227, 1,199, 1,224 |

At 520,000 records a second, that is 0.07, 0.18 and 0.64 cores for both ends. Columns stay.

## Tenant traffic

The methods are in [tenant-traffic-cost.md](tenant-traffic-cost.md) and [tenant-traffic.md](tenant-traffic.md), and the results of the idle machine in [performance.md](released-figures.md#tenant-traffic). Two more series, on 7cd636d:

- `internal/lab/switchhost` with `-benchtime 6x` marked no packet in its measured interval, which fell between two marks of each trace. The forwarding thread still lost 4.5 to 4.9%, so most of the
  cost for traced flows is the match and not the mark. Use `-benchtime 10x`.
- `internal/lab/vswitch` over UDP, three runs of three rounds, as ratios to tracing off: off again 0.98, 1.00, 1.01; `armed` 1.05, 1.04, 1.02; `marking` 0.85, 0.83, 0.82 at 16,000 marks a second. Tracing cannot
  make forwarding faster, so this benchmark has a bias of up to 5% and cannot resolve 2%.
