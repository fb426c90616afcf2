# A controller that removed itself reported a failure

- **Found by** the control run of the reproducer `remove-revoked-member-refused`, whose output was read after its fix.
- **Showed** as `member remove` exiting 1 with `etcdserver: server stopped`.
- **Cause.** A follower can learn of its removal from the others' refusals, and stop, before it has applied the change.
- **Fix.** `RemoveMember` succeeds if the member stopped because it was removed.
- **Test.** `TestFollowerConfirmsItsOwnRemoval`.

`TestFollowerConfirmsItsOwnRemoval` once timed out: it locked the backend before the new cluster's version was applied. It now waits for that entry.
