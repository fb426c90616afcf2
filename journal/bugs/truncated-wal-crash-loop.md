# A truncated log file passed the disk guard

- **Found by** an independent, model-run test of the store.
- **Showed** as `failed to read WAL, cannot be repaired` at every start, also after a flipped bit in a record's length or type.
- **Cause.** The guard took an unexpected end of any file as a torn last write, and no checksum covers a record's type.
- **Fix.** `checkLog` reads every file, requires each to be reached, checks that each record's content suits its type, and then reads the log as etcd will. A log that fails is replaced from another member.
- **Test.** `TestDamageToEarlierSegmentsIsFound` truncates at every record, and flips each bit of each type and of the low bytes of each length. It found one more case: a checksum record that becomes an empty snapshot record.
- **Cost.** A start reads the log after the last snapshot once more.
