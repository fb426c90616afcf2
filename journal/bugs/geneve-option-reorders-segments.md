# The Geneve option reordered a guest's TCP segments

- **Found by** an independent, model-run test of real hosts.
- **Showed** as 153 segments out of order for 155 marks.
- **Cause.** The tunnel's receive offload takes a segment with other options for another flow.
- **Fix.** [The receiver removes the option](mark-misses-flow-cache.md#the-second-fix) before that offload.
- **Test.** `hosts/geneve-option-reorders-segments`: 0 for 161 marks.
- **Cost.** The receive offload of the underlay's NIC runs before any program, and can still reorder such a segment. That was not tested.
