# A stopped interface of the splitter dropped tenants' buffers

- **Found by** an independent, model-run test of real hosts.
- **Showed** when `hoptrace-out` was set down during a trace: 3,249 packets were lost in three such events.
- **Cause.** The program redirected buffers there until the next refresh.
- **Fix.** The splitter is deleted: [a buffer leaves whole](../whole-buffers.md). An agent deletes the interfaces that one of 0.4.0 has left.
- **Test.** `hosts/splitter-down-drops-buffers`: 0 of 57,060 packets are missing.
- **Cost.** See that entry.
