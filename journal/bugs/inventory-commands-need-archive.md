# Inventory commands failed while the bucket was down

**Found by** an independent, model-run test of the clients.

**How it showed.** `hoptrace inventory` and `enrolment` ended with `no controller answered` while MinIO was stopped.

**Cause.** `client.Bind` chose a controller by listing the newest trace, which it read from the bucket.

**Fix.** It lists the newest running trace, which needs a quorum and no segment.

**Test.** `TestBindNeedsNoArchive`, and `reproducers/clients/inventory-commands-need-archive`.
