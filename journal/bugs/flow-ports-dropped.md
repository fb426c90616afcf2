# Typed flows and Wireshark rows lost their ports without a notice

**Found by** an independent, model-run test of the clients, and by one of the page: "on port 22" became any port.

**Cause.** As in [flow-several-ports](flow-several-ports.md). Ports after adjacent addresses, and `https(443)`, were not read either.

**Fix.** Those two forms are read. Any other port that is not at an address is refused, with the form to write.

**Wrong turn.** As a final refusal it also rejected a line that was wrapped between the address and its port. Rejoined lines are now tried, and count only if they give a port.

**Tests.** `TestAnotherValueGivesARefusalOrANotice`, `TestRemarksAndPayloadsDoNotChangeTheFlow`, and the reproducer.
