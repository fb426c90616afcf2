# The probe filter replaced the operator's tc filter, or stopped the agent

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A BPF firewall with priority 8 was deleted. Beside a u32 filter with that priority, or a shared block, the agent exited.

**Cause.** The filter replaced whatever had its priority and handle, and any failure refused the host.

**Fix.** A filter replaces only one with its own name, and otherwise takes a free priority, in the shared block if there is one. The agent's filters before Linux 6.6 do likewise. A failure is logged and retried, because the running agent discards probes itself. A tcx program without a link was rejected: finding an earlier one needs `CAP_SYS_ADMIN`.

**Test.** `TestProbeFilterKeepsTheOperatorsFilters`, and `reproducers/connectors/probe-filter-conflicts-with-uplink-filters`.

**Cost.** An earlier filter that accepts a probe hides it from this one.
