# Running 40,600 switches on real sockets

## Problem

The reference load needs 40,600 switches, each with its own UDP socket and TLS listener, and up to 600,000 tunnel
datagrams a second, on a machine that also runs the product. If the lab falls behind, its queueing shows up as the
product's wait. A process may hold 20,000 descriptors.

## Options

| option | outcome |
|---|---|
| `net.UDPConn` and `net.Listener`, a goroutine each | Not built: 81,200 to 162,400 goroutines whose stacks every collection scans. A drain also needs to know that a socket's reader is between two packets, which takes a lock on the packet path. |
| Hand packets between the switches of a process in memory | Rejected: no kernel queue, so no real overflow and nothing for a watermark to pass through. |
| `sendmmsg` across packets | Rejected: `leave` may be logged only after the send succeeded, and most sockets send one packet a round. |
| One worker thread with an epoll instance for about 2,000 switches, `recvmmsg` and `sendto` | Chosen. Listeners are in the same epoll instance, and a certificate is issued at a switch's first connection, so an idle switch has no goroutine, timer or key. |

## Measurements

`go test ./internal/lab/switchhost -run '^$' -bench Fleet -benchtime 3x`: 40,600 switches in 12 processes with one worker
each, 5,000 flows across 6 switches, no marks. A 32-core AMD EPYC VM over loopback, shared with other jobs.

| variant | datagrams/s | cores | end-to-end p50 | p99 | RSS |
|---|---|---|---|---|---|
| poll every 1 ms (default), three runs | 589,000-623,000 | 9.7, 9.8, 10.7 | 4.5-5.0 ms | 26-39 ms | 520 MiB |
| never sleep between rounds, three runs in alternation with those | 587,000-607,000 | 10.9, 11.0, 11.4 | 0.5-3.0 ms | 17-45 ms | 520 MiB |
| poll every 4 ms; every 10 ms (one run each, when the default took 10.6-10.8) | 601,000; 603,000 | 10.4; 10.2 | 15; 35 ms | 42; 76 ms | 521 MiB |
| three sockets a switch, on the standard ports | 579,000 | 10.2 | 5.5 ms | 51 ms | 675 MiB |
| 24 processes | 599,000 | 12.0 | 3.6 ms | 5.5 ms | 916 MiB |
| 10 packets/s a flow | 250,000 | 5.5 | 3.7 ms | 5.5 ms | 522 MiB |

All switches start in 0.6 to 0.9 s. The idle fleet used no CPU time in one second. No socket overflowed.

## What was wrong in the first guess

The design assumed that waking the receiver's thread would be most of a send's cost, and that sleeping between rounds
would halve the total. It saves about 10%, and sleeping longer saves almost nothing more. The profile is flat: 68% is in
the kernel, `sendto` with the receiver's softirq is 47%, `recvmmsg` 10%, and no function exceeds 6%. Consecutive packets
touch different sockets and tables, so the cost is probably cache misses: 16 µs a datagram, against 6 to 10 µs for one hot
relay socket. Little is left to gain without giving up real sockets.

The p99 of 26 to 39 ms comes from workers that are 80% busy; with twice as many it is 5.5 ms. The default of one worker
for 2,048 switches gave the full fleet at least 20; [it is now one for 512](lab-cpu.md).

Reading the statistics of all of a worker's switches in one task held up its packets. They are now read 128 at a time.

## Waiting under light load

The first worker waited in `ppoll` and `nanosleep`, which is what the table above measured. The smoke scenario then used
0.3 to 0.5 ms of CPU for each datagram. 58% of the samples were in the Go runtime's monitor thread, which starts polling
every 20 µs whenever a goroutine enters a system call, and backs off only over the next 10 ms.

The worker now sleeps with `time.Sleep`, waits in the runtime's own poller, and makes only raw non-blocking system calls.
Putting its epoll instance directly into that poller would wake a thread for each packet of a busy worker, so a second
instance with a one-shot event stands between them.

| load, versions in alternation | blocking system calls | runtime's poller |
|---|---|---|
| 1,240 datagrams/s in 12 processes (`-flow-rate 0.05`) | 0.94, 0.94, 0.90 cores; p50 1.8 ms | 0.35, 0.34, 0.35 cores; p50 2.4 ms |
| 250,000 datagrams/s, on an overloaded machine | 5.6, 5.8 cores | 5.7, 5.5 cores |

That version had a bug: a wait that ended by its deadline left the one-shot event enabled, so every later packet woke a
thread. It showed as 13% of a saturated process outside the worker. Disabling the event gave 5.0 and 5.1 cores at 250,000
datagrams/s, in alternation with 5.8 and 5.5.

## The drain

A drain reads each socket of the switch until `recvmmsg` returns less than a full batch, in the worker that forwards
them, and starts after the request. Under overload a socket may never be empty, so it also ends after more datagrams
than the buffer can hold (its size divided by 256). A stalled switch removes its sockets from the epoll set and keeps its
drain requests, so packets wait and overflow in the kernel. `SO_MEMINFO` supplies the drop count before each drain
completes; `SO_RXQ_OVFL` would report it only with a later packet. `SO_TIMESTAMPNS` supplies the time that a packet
waited, so that a pause is not taken for a slow link. Without the read in the drain, `TestWatermarkWaitsForTheKernelReceiveQueue`
gets a watermark that covers 0 of 962 records.
