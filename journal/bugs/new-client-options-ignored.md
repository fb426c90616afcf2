# An earlier controller ignored the new options of the command line

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** Against 0.1.0, `trace --packet-size 1400-` gave `no_loss` from small packets, and `list --note` listed every trace.

**Cause.** The client sent the binary encoding, in which a controller skips unknown fields.

**Fix.** A submission or a list with a field that 0.1.0 lacks is sent as JSON, in which every release refuses an unknown field.

**Test.** `TestAnEarlierControllerCannotIgnoreAField`, and `reproducers/operator/new-client-options-ignored`.

**Rejected.** Comparing versions, which a build from source does not have. Comparing the acknowledged request, because the controller stores and returns unknown fields.
