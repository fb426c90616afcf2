# A full disk left a torn line in the audit file

**Found by** an independent, model-run test of access control.

**Cause.** The part of an entry that still fitted stayed in the file, and the next entry was appended to it.

**Fix.** That part is truncated away, and the whole entry goes to the log. Ending it with a line feed was rejected, because `jq` stops at an invalid line.

**Tests.** The reproducer, which needs a full file system.
