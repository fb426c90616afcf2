# The cost of a trace after the commit service

## Method

Unless a row says otherwise, the load is `sustained` shortened to a minute, with 200 or 300 traces a second, on a VM whose 32 cores had a load average of 100 to 150. Two versions
ran at the same time, once. CPU times there are two to three times those of a quiet machine, and latencies mean little. A gain "by profile" is the change in one function's share.

The profiles are flat. In a controller the API's handlers take 30%, applying writes 13%, checking and compressing commits 10%, and the archive 8%. No function of ours is above 5%.
In a collector at `peak` on separate machines, summarizing the log for reviews takes 16%, dials 16%, system calls 12% and garbage collection 7%.

## Changes

| change | gain by itself |
|---|---|
| A submission reuses the inventory's head until a watch or a write changes it | 4.7% of the controllers' profile to 0.4%. But 1.8 points were the growth of the handler's stack, which moved to the next call |
| Verdicts and evidence use Zstandard's fastest level | 4.3% to 2.5%, by profile |
| The comparisons that all creations share are made once a batch | 3.6% to 3.3% for all comparisons, which is within the noise: a batch had about three creations. It should matter only near 5,000 a second, where it was not measured |
| Batches every 30 ms, from 50 | A loss: the log and Raft's streams rose from 5.7% to 7.5%. With 50 ms, no acknowledgement p99 can be under 50 ms |
| These four together | None: 6.5 and 6.8 ms of the controllers' CPU a trace, without and with |
| A connection stays open for 20 s if its switch was needed again soon after the last one closed | With 16 collectors and 100 switches, dials fell from 18.5% to 10.6% of their profile, and their CPU from 0.99 to 0.88 cores |
| etcd keeps 1,000 Raft entries for a slow member, from 5,000 | Controllers' memory 831 to 746 MiB after 45 s, before the larger log has filled. At `peak`, entries were about a third of the live heap |
| 128 to 1,024 submissions wait for the store, from 32 to 256 | With commits taking 0.25 to 1 s on the starved VM: at least 111 verdicts a second instead of 62, and 14.7 ms of CPU a trace instead of 21.5. Another pair was spoiled by a full disk |
| The commits of a large report are checked in parallel | Not measured. By calculation one goroutine allowed a collector 1,500 traces a second on this VM |

The old floor of 32 assumed that fewer submissions make the store faster. A batch costs nearly the same whatever its size, so when the store was slow for another reason the floor only cut the
throughput: one controller refused 10,284 submissions and accepted 1,303.

## Not built

- **Resumed TLS sessions.** A collector meets the same hypervisor about every four minutes at `peak`, so tickets would be kept for all 40,000. They would save about 6% of a collector, by profile.
- **Serving a waiting caller's verdict from the watch,** in place of a local read: 5% of a controller.
- **Growing a handler's stack in advance:** at most 3.5%.
- **Removing the epoll loop.** System calls are 12% of a collector with it, and nothing here showed that it has stopped paying.

## What stays missed

On separate machines, with the first four changes, `peak` took 15.4 ms of CPU a trace against a target of 4.5, and 4.0 GiB against 2. Acknowledgement p99 was 71 ms against 50.
Nothing above closes that gap. It needs fewer reviews of the whole log, fewer than about 60 messages and 1.6 to 1.9 dials a trace, and fewer keys in etcd.

A backlog's drain across a collector's death ran here only at a tenth of its size, with 3.9 million records. Every gate was zero, but the stand-in switches lagged by 39 s, so its waits say nothing.

`sustained` on separate machines held 1,000 traces a second and collapsed at 2,000, before the limit on submissions was raised. One controller's metrics point at compaction: in about 120 s its
2,046 batches held the database's lock for 49 s, 24 ms each, and no write is applied meanwhile. Each batch ends with a commit, and a commit took 9 ms on average. A larger `CompactionBatchLimit` and
fewer revisions a trace are the next things to try. Neither was tried.
