# The command line called a lost trace unaffected

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** for a trace that the API calls `data_loss`, `hoptrace watch` retried for 15 s, and then said that no controller had answered and that the trace was not affected.
- **Cause.** The client took that code for a passing failure of one controller.
- **Fix.** It asks each controller once, because another may have a copy, and then reports the loss.
- **Test.** `operator/lost-trace-called-unaffected`.
- **Cost.** While a controller is down, the message is still that of an outage.
