# CI's stages side by side

## Problem

`.ci/run` took 41 minutes in six serial stages, and `go test ./...` took 19 minutes and failed on two shared cores.

## Decision

All test binaries are built first, so that nothing compiles beside a test with a real clock. Then two phases run on disjoint cores of a 32-core machine:

| phase | cores | stages | seconds, in one run on a shared AMD EPYC VM |
|---|---|---|---|
| 1 | 8 | OVN under QEMU, Go lint | 274, 35 |
| 1 | 8 | The lab's scenarios, race detector | 248, 35 |
| 1 | 8 | Other packages | 342 |
| 1 | 8 | Simulation | 329 |
| 2 | 28 | Reproducers | 776 |
| 2 | 4 | Audit, Python lint, `go test -short` | 208, 39, 48 |

Each test binary has its own network namespace, and each scenario of the lab's tests has the seed 1. Reproducers share pools of four cores, so that one can burst while its processes start. One takes a core, and one under QEMU two.

`go test -short ./...` leaves out the packages that start processes or wait on real clocks. Without root on two cores it took 102 s with a warm build cache. With empty caches, beside a CI run, it took 444 s, most of it to download and compile.

## What misses the aim of 15 minutes

The reproducers: 406 runs took 16,300 s in sum and 10,200 s of CPU time, and the whole of that run 20 minutes. About 60 boot a kernel under QEMU without KVM, for 100 to 290 s each, and use about one core of their two.
One core each would save about 5 minutes. It was not tried, because under load one already missed its own check of the traffic before its trace, with 109 of 120 packets. Booting one machine for several scripts is the likely fix.

## Failures of the first runs

- With a load of 97 on 32 cores, the machine of `TestOVN` stalled for up to 0.7 s. With 0.3 s of injected jitter two traces exceeded the transit bound, and were rightly inconclusive. The test needs its own cores.
- The controller's tests, unabridged on four cores, once timed out after 5 s for the archive's index. They are not part of `-short`.
- The tests of `internal/datapath/ovn` needed `ovsdb-server`, which is not on an ordinary user's `PATH`. They are not part of `-short` either.
