# A panic outside a handler, or in the wording, could stop every controller or a verdict

- **Found by** an independent, model-run review of the code. No trigger is known.
- **Cause.** `net/http` contains a panic only in the handler's goroutine. Bulk submissions, drop histories and webhooks ran the same code in others, and each controller would get the same input in turn. A panic in the wording refused the verdict's commit.
- **Fix.** Those goroutines return the panic as an error. A verdict whose wording fails is stored without one.
- **Test.** `TestPanicOfARequestBecomesAnInternalError`. The webhook and the wording have none.
