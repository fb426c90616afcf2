# The reserve for replies held a trace until its deadline

- **Found by** an independent, model-run test of the limits.
- **Showed** behind a router whose record buffer was full: a window of 10 s took 290 s.
- **Cause.** IDs stayed reserved for replies until a packet was delivered or had ended, and a packet that a gap leaves unproven did neither. The window does not run while the sampler waits for a grant.
- **Fix.** A packet of which no further record can come has ended.
- **Test.** `limits/reply-reserve-holds-trace-until-deadline`.
