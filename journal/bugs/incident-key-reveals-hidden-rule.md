# An incident's key revealed its hidden rule

**Found by** an independent, model-run test of access control.

**Cause.** The key is an unkeyed hash of the rule's group and ID, so guesses could be checked offline, or with `ListTraces`.

**Fix.** With a hidden rule, the key names a site of one of the caller's traces. A hash that matches only hidden rules lists nothing.

**Tests.** `TestIncidentWithAHiddenRuleListsItsTracesButConfirmsNoGuess`, and the reproducer.
