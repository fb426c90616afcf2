# A kill during the audit log's compression left a temporary file for ever

**Found by** an independent, model-run test of the operator's tools, which saw `.audit-*.gz.N` files of up to 52 MB.

**Cause.** The next process compressed the original again under another temporary name, and nothing removed the first.

**Fix.** Each pass of the compression removes the temporary files of its own log. The archive's directory and the staged copy of a database were already cleaned.

**Test.** `TestAuditSyncerRemovesTheOutputOfAnInterruptedCompression`.
