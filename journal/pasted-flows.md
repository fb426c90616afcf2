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
