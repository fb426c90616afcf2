# An import never committed at a controller with a slow disk

- **Found by** an independent, model-run test of the store and its clients.
- **Showed** with a follower whose `fsync` took 300 ms, beside 10 updates a second: no commit or refusal in 90 s.
- **Cause.** The pause that an import asks of the writers was a fixed second, which is shorter than an attempt on such a disk.
- **Fix.** The import asks for three times the duration of its last attempt, up to 4 s. After 20 attempts it is refused with the cause.
- **Test.** `history/import-starved-by-updates`.
- **Cost.** Updates can wait 4 s for such an import.
