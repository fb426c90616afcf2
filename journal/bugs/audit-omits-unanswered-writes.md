# A write whose client disconnected took effect without an audit entry

**Found by** an independent, model-run test of access control.

**Cause.** Entries were written only after a confirmed commit, and the commit goes on after the call has ended.

**Fix.** A creation, cancellation, update or import that fails in a way which may not have stopped it gets its entry with `is_unconfirmed`.
Detaching the write from its caller was rejected: under overload, abandoned submissions would then stay in the queue.

**Tests.** `TestWriteWhoseCallerHasGoneIsAudited`, and the reproducer.
