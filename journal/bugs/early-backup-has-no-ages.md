# A backup just after a controller's start gave every trace the age 0

- **Found by** a model-written test of failed restores, whose backup sometimes filled one segment in place of two.
- **Showed** as restored traces that age from the restore, so they are kept for up to twice the retention.
- **Cause.** The ages came from the last reading of the retention clock, which is 0 until its first.
- **Fix.** A backup reads the clock first.
- **Test.** The tests of `internal/storage/archive/failedrestores_test.go`, which failed repeatedly without it.
