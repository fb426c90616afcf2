# Lines of tcpdump with ordinary IPv6 addresses were refused

- **Found by** an independent, model-run test of the clients.
- **Showed** for every address with two or more groups after `::`.
- **Cause.** The endpoint was split at its last colon, because the text before that is an address too.
- **Fix.** The later of the last colon and the last dot is tried first.
- **Test.** `clients/flow-tcpdump-ipv6-refused`, `TestFramedLineGivesItsFlowOrARefusalAtEveryWidth`.
