# A port before "times out" or "packets" was ignored without a notice

**Found by** an independent, model-run test of the clients' fixes.

**Cause.** `443 times` counted as a quantity even in a list of ports, any text with ` dropped (` counted as Hubble's, and `port_dst` was no known key.

**Fix.** A number after the name of a port or protocol, in a list, or before "times out" is no quantity. Hubble's format needs its packet summary. `port_src` and `port_dst` are read.

**Tests.** `TestAnotherValueGivesARefusalOrANotice`, `TestEveryPortAndAddressMatters`, and the reproducer.
