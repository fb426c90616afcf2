# An inbound trace showed the clients and rules of its public address's next owner

**Found by** an independent, model-run test of access control.

**Cause.** The address was checked only at the submission, and every rule of an inbound forward path counted as the caller's.

**Fix.** Controllers cancel such a trace when the inventory changes. Packets may be marked before that, so tuples, rules and evidence are also hidden while the marked address is not the caller's.

**Cost.** Earlier inbound traces of a released address lose those details too. The verdict says only that the trace was cancelled; the controller's log has the cause.

**Tests.** `TestTraceIsCancelledWhenItsNICOrAddressMovesToAnotherTenant`, and the reproducer.
