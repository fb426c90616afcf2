# A port range without one bound was read as one port

**Found by** an independent, model-run test of the connectors and the command line.

**Symptom.** `--sport 1024:` and `--dport :1023` of iptables traced only that port, without a notice. So did `:1024 and above`.

**Cause.** A colon at the end of a value was taken for punctuation, and one at its start for an operator. The check for unused values looks for numbers, and none was left over.

**Fix.** The missing bound is written out, so that the range gets the notice of any other. A range in words is refused.

**Tests.** `TestOpenPortRangeIsNotOnePort`, and the reproducer `clients/flow-open-port-range`.
