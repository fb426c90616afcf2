# "Protocol: TCP, Source: A" was refused, because "source" was taken for a port

**Found by** an independent, model-run test of the clients' fixes.

**Cause.** `source` is an alias of chargen in /etc/services. Percentages, minutes, times without seconds and `--to-ports` were not recognized as other values.

**Fix.** A key of the flow is never a service, and those values are exempt.

**Tests.** `TestOrdinaryWordsAndQuantitiesAreNoPorts`, and the reproducer.
