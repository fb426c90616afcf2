# A long list never succeeded with a bucket that answers in 100 ms

- **Found by** an independent, model-run test of the operator's tools.
- **Cause.** A page of 1,000 traces takes 63 round trips, and the request has 5 s.
- **Fix.** A list starts no read after half of its time, and returns a short page, which the API allows.
- **Rejected.** Sharing the reads of one block: the traces of a filtered list are in different blocks.
- **Test.** The reproducer, which now also checks that each trace is listed once.
