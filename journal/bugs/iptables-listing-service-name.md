# A row of `iptables -L` with `dpt:https` was traced for any port

**Found by** an independent, model-run test of the clients' fixes.

**Cause.** The row is rewritten to `--dport https`, and a service's name was read only after `:` or `=`.

**Fix.** It is also read after an option, which fixes `--dport https` in a pasted command too.

**Tests.** `TestOrdinaryWordsAndQuantitiesAreNoPorts`, and the reproducer.
