# Flows and dates that 0.2.0 read were refused or widened

**Found by** an independent, model-run test of the clients, and by a comparison of both releases on 80 texts.

| text | result | cause | fix |
|---|---|---|---|
| `A > B: icmp: echo request`, `tcp A > B: dport: 443` | Refused; any port, without a notice | Any word with a colon after the addresses began a payload | Only the names of tcpdump's text decoders do |
| A flow in a ticket's `description`, a comment or a URL's query | Refused | Remarks were always removed | One with two addresses stays if the rest has fewer |
| `DROP TCP A B 51514 443 132`, of Windows' firewall; also in 0.2.0 | Refused, or another protocol | The size was read as a flow log's protocol | A protocol's name before the addresses wins |
| `2027-01-08 14:05-05:00` | Refused | It was taken for a range | After an ISO date it is an offset, unless the second time is the later |

`2027-01-08 03:00-05:00` stays ambiguous, and is refused. So is a SIP packet whose only protocol is in its payload.

**Tests.** `TestFlowIsNotRemovedAsARemarkOrAPayload`, `TestNegativeOffsetAfterAnISODateIsNoRange`.
