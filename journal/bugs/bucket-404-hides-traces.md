# A plain 404 from a proxy emptied lists

**Found by** an independent, model-run test of the archive.

**How it showed.** While the proxy of the bucket answered 404, lists succeeded without the archived traces, and reads gave `data_loss`.

**Cause.** The S3 client makes up `NoSuchKey` for any 404, and `Bucket.ReadRange` took that, or any body that failed its checksum, as a loss. A list left lost traces out in silence.

**Fix.** A loss needs the bucket's listing to agree: it lacks the object, has a shorter one, or has the ETag of the corrupt response. A 200 that is no listing, and a PUT without an ETag, are `unavailable`. Lists and incidents have `omitted_trace_count`, which the command line and the page show. It includes traces whose verdict cannot be decoded, and so matches no filter.

**Test.** `TestTheResponseOfAProxyProvesNoLoss`, `TestALostTraceMakesListsIncompleteAndKeepsItsKey`, and `reproducers/storage/bucket-404-hides-traces`.

**Cost.** A read of a missing object also lists it, and asks every controller.

**Rejected.** Requiring `x-amz-request-id`, which not every S3-compatible server is known to send.
