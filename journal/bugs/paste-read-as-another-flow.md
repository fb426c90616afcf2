# A paste was silently read as another flow

- **Found by** a model-run replay of public bug reports.
- **Showed** in four ways. An ICMP error was traced in place of the connection that it refused. `ovn-trace --db=tcp:HOST:6642` made a flow without a protocol TCP. A handshake was refused as two flows.
  A datapath flow with a masked port was refused, and one with a masked address got a notice about a port.
- **Cause.** Every protocol word and pair of addresses counted as part of the flow, and a slash always meant a prefix length or a port.
- **Fix.** Before the tuples are read, an error is replaced by its quote, a tool's connections are removed, and masks are applied. Tuples that mirror each other merge, and the first SYN, echo or DNS message orients them.
- **Rejected.** Orienting by the lower port: a NAT or a passive transfer breaks it silently. Tracing the error with a notice: the trace would start, and answer another question.
- **Test.** `otherflows_test.go`. Two older rows expected the refusals that this removes, and now expect the flow.
