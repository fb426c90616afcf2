# A prompt restore sent no `verdicts_omitted`

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** when a script ran `hoptrace restore` directly after `cluster init`.
- **Cause.** A restore was noticed only by a cursor that the webhook had written in the empty cluster.
- **Fix.** The restore's last write invalidates the cursor of each configured webhook. Names in the backup would miss backups of earlier releases, and webhooks that were added since.
- **Test.** `operator/prompt-restore-sends-no-notice`.
