# The S3 server of a test once did not start

**Found by** a run of `.ci/run`.

**How it showed.** `TestSegmentsMoveToABucketAndSurviveThere` got `connection refused` for a minute.

**Cause.** Not proven, because the server's output was discarded. Its port was chosen on 127.0.0.1 and released before the server bound it, while other tests opened thousands of connections from that address.

**Fix.** The server gets a random loopback address, and an error has its output.
