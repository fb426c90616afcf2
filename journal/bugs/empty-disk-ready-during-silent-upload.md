# A controller with an empty disk became ready while the only copies were still being uploaded

**Found by** the project's own test, which failed once on a loaded machine.

**Cause.** It waited only for uploaders whose report was at most 5 s old. A late report counted as a finished upload, and an operator who waits for readiness could replace the next disk.

**Fix.** A silent uploader is waited for during a minute, the time after which a loss is confirmed.

**Test.** `TestAnEmptyDiskIsNotReadyWhileTheUploadersAreSilent`.
