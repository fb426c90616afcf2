# More than 4,096 refused events stopped a webhook for good

- **Found by** an independent, model-run test of the fixes of the control plane.
- **Showed** after 4,600 verdicts that the receiver refused with 422, no later verdict was sent. The fix of the refused events had caused it.
- **Cause.** A refused event is skipped only after another was accepted, and a full outbox sent no other.
- **Fix.** A full outbox sends later events too. It does not keep those that are refused, and reads them again from the cursor.
- **Test.** `operator/refused-batch-blocks-webhook`, `TestMoreRefusedEventsThanAreKeptHoldUpNoOther`.
