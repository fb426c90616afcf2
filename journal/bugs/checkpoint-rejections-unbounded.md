# A checkpoint could outgrow etcd's request limit

**Found by** a reading of the code; it was not shown on running programs.

**How it showed.** In a unit test, the checkpoint grew with each kept log entry that had a rejected command.

**Cause.** Only the size of the log made entries due, and one long trace keeps all later ones.

**Fix.** Entries are also due once their rejections take 64 KiB.

**Test.** `TestRejectionsDoNotOutgrowACheckpoint`.

**Cost.** Traces get keys of their own sooner when many commands are rejected.
