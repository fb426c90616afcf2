# The page silently ignored query parameters

**Found by** an independent, model-run test of the web page.

**Symptom.** `/?flow=...&destination_port=443` gave a form for any port. `/traces?source_address=...` listed every trace.

**Cause.** The form has no inputs for the five fields that can replace `flow`, and no page looked for parameters that it does not read.

**Fix.** Those five fill the flow, and are refused beside `flow`, as in a batch. The form, the history and the incidents name each parameter that they ignore.

**Test.** `TestNoQueryParameterIsSilentlyIgnored`.
