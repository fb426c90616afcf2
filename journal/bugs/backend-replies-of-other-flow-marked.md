# Behind a load balancer, a trace marked the replies of another flow

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** A healthy flow to a virtual address was called denied, by the rule against the VM's direct connections to the backend.

**Cause.** The replies' selector was widened to any port of the client whenever the source address was unchanged, although the destination was translated.

**Fix.** As in [any-source-marks-other-tenants-replies](any-source-marks-other-tenants-replies.md).

**Test.** `TestRepliesKeepAWildcardOnlyWithoutTranslation`, and the reproducer.

**Failed attempts.** An agent that does not follow deliveries still has the converse: a direct wildcard flow also matches the replies of connections through a virtual address. They leave the evidence only if a hop logs them after their translation.
