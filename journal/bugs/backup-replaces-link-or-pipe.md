# `backup` replaced a link or a pipe, and reported success

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** With a link to a file that did not exist yet, a link to a pipe, or a FIFO as `FILE`, the command exited 0 and the target got no backup.

**Cause.** `atomicfile` took `ErrNotExist` from `EvalSymlinks` as "no link", and renamed over any kind of file.

**Fix.** `ResolveFile` follows links to a new file, and refuses anything but a regular file, for every caller. Writing to a pipe was rejected: an incomplete backup could not be kept from replacing the reader's earlier one. The error for an incomplete backup now names the file beside the link's target, where it is.

**Tests.** `TestWriteFollowsLinksToANewFile`, `TestWriteRefusesATargetThatItCannotReplace`, and the reproducer `operator/backup-replaces-link-or-pipe`.
