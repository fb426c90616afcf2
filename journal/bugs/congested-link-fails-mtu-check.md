# A full queue passed for a lower MTU

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A flow of full-size packets overloaded an underlay port whose queue is limited in bytes. The sender withheld its marks, and the verdict was `mark_lost`.

**Cause.** A size was rejected if its echo requests were lost and requests of 64 bytes were answered. Such a queue does the same.

**Fix.** The control requests are each at most 1,280 bytes, together as large as the tested one, and must all be answered. Otherwise the test has no result, and the earlier MTU stays. One control request of 1,280 bytes was rejected, because a queue can have room for that and no more. So was keeping the old MTU until a new measurement, which would have made the same mistake.

**Test.** `TestQueueWithoutRoomForTheSizeIsNoLowerMTU`, and `reproducers/connectors/congested-link-fails-mtu-check`.

**Cost.** A check sends twice the bytes. If the MTU falls on a path that is also lossy or congested, the check may have no result, and marks continue until a measurement has one.
