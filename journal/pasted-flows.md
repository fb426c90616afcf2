# Pasted flows

**Problem.** Engineers paste a line from whatever tool they have. A misread line traces the wrong flow and ends in `no_traffic` or,
worse, `no_loss`. A refusal costs only a retype.

**Choice.** One grammar for each tool was rejected: a log prefix or a variant breaks it. The parser has two general readers, keys
with values and addresses by position, and takes the protocol from the most specific source that names one. All flows found in
the text must agree.

**Wrapped lines.** A line break may replace a space or split a token, and `:44` + `3` is valid either way. The parser reads every
mix of the two (up to four breaks, otherwise the two pure readings). A reading that only loses a port yields to the fuller one.
Readings that differ in a value are refused, unless the lines have the equal length that a terminal gives them. The test breaks
each standard form at every column.

**Wrong guesses.**

- The column test found a misread in the first version. Joining `SYN_SENT` and `src=` hid the first key, and the reply tuple's
  `src` completed the original tuple. Each tuple of a conntrack entry must now start with its source.
- A probe with 54 further lines found silent misreads that the table had not: `dport=80,443` gave 80, `--dports` and a bare
  trailing port gave `*`, and `||` and `!tcp` were read as "and tcp". They are now read rightly or refused.
- `2001:db8::9:443` is a valid address and also an address with a port. It is refused, except in a socket table, which always prints ports.

**Measured.** 0.14 to 0.19 ms for a conntrack line. The input that was taken for the worst, 8 KiB in 16 readings, was not: in a pasted capture the protocol
of the whole text was inferred again for each packet. It is now inferred once, and the patterns without a literal prefix run only if a substring that they
require is present. `go test ./internal/input/flowtext -run '^$' -bench Parse -benchtime 10x`, one run each on 2 busy cores:

| input | before | after |
|---|---|---|
| 85 lines of tcpdump | 278 ms | 13 ms |
| 8 KiB of log on 5 lines | 169 ms | 57 ms |
| 230 copies of a flow on 5 lines | 166 ms | 84 ms |

Three alternating runs of `parse-flow` on the capture, start-up included, took 196, 200 and 444 ms before, and 37, 32 and 51 ms after. The log gained less there,
and not in every run: 113, 118 and 276 ms, then 150, 79 and 131 ms. The old and the new parser agreed on 137,000 fuzzed inputs, errors included.

## Tunnels, slashes and conditions

**Problem.** Three kinds of text gave a wrong flow without a word: a capture of a tunnel (the outer protocol with the inner addresses), a firewall's `address/port` (two prefixes), and a
filter's conditions (dropped).

- **Tunnels.** Taking the last tuple of the text was rejected: it would accept two unrelated flows. The outer header is removed where tcpdump says that it decoded a tunnel, and the rest is parsed as usual.
- **Slashes.** A log writes both ends alike, so one number above the address's length makes both ports. If both readings fit and an address has host bits, the text is refused. Two clean prefixes stay prefixes.
- **Conditions.** A full grammar of pcap-filter, Wireshark, iptables and OpenFlow was rejected as four parsers for two fields. A table of spellings reads flags and sizes. "Never silently" does not rest on that
  table: whatever is left of a filter after all that was read is quoted in a notice. Refusing it instead would break `tcp,in_port=3,...`, which the manual lists.
- **A logged packet is no filter.** `Flags [S]`, `LEN=60` and an ACL log's `tcp_flags=psh|ack` describe one packet. Narrowing to it could say `no_loss` while other packets are lost.
- `syn-ack` means two set flags to people and "SYN without ACK" to Open vSwitch, so without a leading sign it is refused.

**Wrong guesses.** The table tests passed at once; a probe with about 50 further lines did not. `tcpdump -vv` puts `[no cksum]` before `VXLAN`, which gave the tunnel's own tuple again, and `-e` omits `IP` before the outer header.
The word "and" in a log's prose made it a filter, which "or" then refused. "failed in less 5 ms" was a size. `ip[2:2] > 100 + 20` was read as `> 100`. All are tests now.

**Measured.** With the conditions, 8 KiB on 5 lines took up to 198 ms, in 16 readings. A break next to a space cannot split a token, so it no longer doubles the readings. One run each of
`-bench Parse -benchtime 10x`, at a load average of 90 on 32 cores:

| input | before | after |
|---|---|---|
| 8 KiB of log, lines ending in a space | 93 ms | 16 ms |
| 230 copies of a flow, likewise | 178 ms | 29 ms |
| 480 conditions, likewise | 198 ms | 37 ms |
| 185 copies of a flow, no space at the breaks | not run | 198 ms |

The last stays. Trying fewer readings of a long text would remove it, but could hide a port that a break had split.

## Details at 0.4.0

The manual has these in shorter form.

### Flows (cli.md)

- IPv6, UDP, SCTP, ICMP, any letter case, log prefixes, wrapped lines and JSON logs work too, up to 8 KiB.
- An absent port or `*` matches any port. An address may be a prefix or `*`: `udp 10.0.1.5:* -> 10.0.2.0/24:53`.
- A conntrack line gives its first tuple. `ss` and `netstat` lines give the local address as the source.
- Host names are not resolved. Service names such as `https` are.
- A capture of a tunnel (VXLAN, Geneve, GRE, IP in IP) gives the inner flow, with a notice. Without the inner packet it is refused.
- A request with its replies is one flow, in the direction of the request. If no packet shows which end opened it, the first one decides, with a notice.
- An ICMP error gives the flow that it quotes, with a notice. Without a quote it is refused.
- In a datapath flow or an OpenFlow rule, an omitted or masked field is a wildcard or a prefix. A mask that fits neither is widened, with a notice.
- A tool's own connection, such as `--db=tcp:192.0.2.1:6642`, gives neither a protocol nor an address.
- `10.0.1.5/51514->10.0.2.9/443` has ports, because a number is too large for a prefix length. Where both readings fit, as in `10.0.1.5/20->10.0.2.9/21`, it is refused.
- The protocol `any` matches all. So does text without a protocol, with a notice.
- Text is also refused if it lacks an address, unless it is only one, or if it holds two flows, lists several ports, or has an IPv6 address whose
  last group could be a port. The error says which.
- A number, address or service name that the flow does not use gives a notice that quotes it. It gives a refusal if it is listed beside a port or an address, as in `:443, 5432`, or is
  called a port while the flow has none, as in `on port 22`. Times, quantities, other keys' values and the fields of the formats above give neither.
- Comments, a rule's actions and a packet's decoded payload are not read, except a comment or a ticket's description that has the only flow. A row of `iptables -nL` is read as its rule, and a line of `nft monitor trace` as a logged packet.

A filter or a rule can also select packets. The flags and the length in a logged packet do not.

| syntax | TCP flags | size |
|---|---|---|
| hoptrace | `tcp_flags=+syn,-ack` | `packet_size=1400-` |
| pcap-filter | `tcp[tcpflags] & tcp-syn != 0`, `tcp[13] & 0x12 == 2` | `ip[2:2] > 1400`, `greater 1414`, `less`, `len` |
| Wireshark | `tcp.flags.syn == 1`, `tcp.flags == 0x002` | `ip.len`, `ipv6.plen`, `frame.len` |
| iptables | `--syn`, `--tcp-flags SYN,ACK SYN` | `--length 1400:1500` |
| OpenFlow | `tcp_flags=+syn-ack`, `tcp_flags=0x002/0x012` | |

A frame's size is taken to be Ethernet's, 14 bytes more than the IP packet's. A condition on flags or size that has alternatives, such as "SYN or FIN", is
refused. Any other condition, such as `vlan 7`, is ignored with a notice that quotes it.

`parse-flow -o json` prints `protocol`, `source_address`, `source_port`, `destination_address` and `destination_port`.
A wildcard port is `null`. `tcp_flags` and `packet_size` are present if the text has such a condition.

### Batch files (cli.md)

A file is CSV with a header, or JSON Lines, of at most 20,000 rows. It is read like an inventory file.
The fields are, as optional as their flags, `flow`, `vm`, `nic`, `tenant`, `network`, `tcp_flags`, `packet_size`, `wait_for_loss`, `direction`,
`probe`, `packet_cap`, `rate`, `window`, `deadline` and `note`. The five fields of `parse-flow` can replace `flow`. Flags give the values of empty fields. An integer may be written `10.0`, but no number `1.000` or `1,000`.
