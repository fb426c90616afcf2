# One flipped bit made a cluster of one need a restore

**Found by** a reading of the code (K29).

**How it showed.** A damaged log entry stopped the only controller from serving. A flipped bit in a key hid the value without any error.

**Cause.** There was no other copy, and no redundancy in the one copy.

**Fix.** A CRC locates a single flipped bit. Before etcd starts, each such bit in a key or a value is corrected in the database file. While it runs, values are corrected when they are read, and those that etcd compares are written again.

**Test.** `TestOnlyControllerCorrectsAFlippedBitInEachKey`, `TestOnlyMemberRepairsTheValuesThatEtcdCompares`, `TestEveryBitErrorIsDetectedAndOnlyASingleOneIsCorrected`.

**Cost.** One pass over the database at each start. A log entry with several flipped bits and no other member still needs a restore: skipping it could drop an acknowledged trace or change a verdict.
