# A flow without a protocol was refused

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** in `CreateTrace`, although the changelog of 0.4.0 allows it.
- **Cause.** Only the command line set the default.
- **Fix.** The controller does.
- **Test.** `history/flow-without-protocol-refused`.
