# Limits on one caller's requests

## Decoding

Four gzipped `UpdateInventory` requests with 2.7 million empty NICs each took a controller of ae698d2 from 39 to 1,273 MiB, and 5 s, before their 403. With an admin's token it reached 2,595 MiB.
An empty message is 2 bytes on the wire and over 100 in memory, so no limit on the encoded size can admit real imports and refuse these.

The role is now checked from a table before the body is read: 40 MiB and 0.05 s. A pass over the encoded message counts its elements without allocating, against a
budget for each method: 103 MiB and 0.4 s for the admin. Connect also decompressed an oversized message to its end to report its size, so the decompressor stops at the limit. Changing the gzip
library reopened that hole through an embedded `WriteTo` method; the test caught it.

## Streams

10,000 `WatchTrace` streams on one trace for 20 s, while another caller reads it (`experiments/watch-streams.go.txt`). One controller, one run each, at a load average of 90 on 32 cores.

| | streams | the other caller's p50, p99 | controller's CPU and peak memory |
|---|---|---|---|
| ae698d2, one token | 8,107 failed with 503 | 37 ms, 7.5 s, and one 503 | 16 s, 513 MiB |
| ae698d2, 100 tokens | 1,158 failed | 9 ms, 1.6 s | 70 s, 1,091 MiB |
| Shared and limited, one token | 100 served, 9,900 refused with 429 | 5 ms, 46 ms | 5 s, 161 MiB |
| Shared and limited, 100 tokens | All served, 331,000 messages against 143,500 | 149 ms, 1.7 s | 22 s, 277 MiB |

In the last row the other caller is no better off; the reader shared its process with the 10,000 streams, and the cause was not examined.

A controller now serves 3,000 streams in all, and a caller must leave as many free as it has. With 100 tokens, 2,980 were served and 7,020 refused, and the other caller had 5 ms and 46 ms, at a load average of 60.

A stream checks its token again before a message, at most once a second, and a wait before its reply. A timer for each call was rejected: 5,000 waits would wake 5,000 times a second for nothing. So was a check in the
middleware for every method, which would abort a backup when a short OIDC token expires. A client that reads nothing never reaches the next check, so a write fails after 30 s. On a cluster, `hoptrace watch` ended in the second
of the expiry, and the web page showed its sign-in form 3.6 s after a revocation. Without a terminal the command at first went on waiting in a long poll, while its health checks were logged as failed sign-ins.

A limit of a few hundred waiting `GetTrace` calls for each caller would break batches, which wait for every trace. The limit is that of running traces, and 100 for one trace, which bounds the
reads that one verdict causes.

Plain reads had the same fault: 200 slow ones from one caller held all 64 of the store's read slots, and another caller's submission got 503. Each caller now has 48 slots, and queues behind
itself. A timeout in that queue is `unavailable` and not `resource_exhausted`, because the client would otherwise stay with a controller that has lost its quorum.

## Details at 0.4.0

The manual has these in shorter form.

### Access (access.md)

Every page, and every API call but a switch's check-in and its poll for revocations, needs a bearer token, from the token file or from an OpenID Connect provider.

The role is checked before a request's body is read. A request must arrive within 30 s; an import has 15 minutes and a restore 48 hours.
api.md has the limits for each caller. Tokens of one name are one caller.

### Tokens (access.md)

These commands edit a file that holds no secret. Each line is `NAME ROLE sha256:HASH`, then optionally `class=batch`, `expires=2030-01-31T00:00:00Z` and any number
of `tenant=NAME`, percent-encoded. Without `--validity` a token does not expire. Copy the file to every controller. A change or an expiry takes
effect within a second for new requests, and within 3 s for open `WatchTrace` streams. An import, export, backup or restore fails at its next message, so its token must outlast it. A `GetTrace` call that was waiting then fails in place of its reply. The command line stops waiting at once, and says how to resume. The controller logs an invalid line and uses the valid ones, also at its start. While it cannot read the file, tokens get `unavailable`.
The commands begin the file with a comment which makes a last line without a line feed invalid, because an incomplete copy could have lost its restrictions.

### Audit log (access.md)

Each controller writes one line, with `"msg":"audit"`, for each event that it serves. By default the lines go to its log, at every `--log-level`.
`--audit-log FILE` sends them to a file of JSON lines instead. That is rotated at 100 MiB, and `--audit-log-file-count` (100) compressed files are
kept. If the file is removed or renamed, the next entry creates it again. A named pipe or a device is neither rotated nor synced.
An entry that the file cannot take goes to the log. An entry is written after the action, and the file is synced before the reply. Without the file, durability is up to the receiver of the log.

Every entry has `time`, `controller`, `event`, the `caller` if one is known, and the peer's `address`. `forwarded_for` is the request's
`X-Forwarded-For` header, which only a proxy of your own makes trustworthy.

| `event` | Fields | Note |
|---|---|---|
| `trace_created`, `trace_cancelled` | `trace`, `tenant` | A retry with the same idempotency key is recorded again |
| `trace_read` | `trace`, `tenant` | A get, watch, page or export; once a minute for one caller and trace |
| `traces_listed` | `traces` | The IDs on one page |
| `inventory_imported` | The counts, and those removed | |
| `inventory_updated` | `put`, `removed` | The entries' kinds and names |
| `inventory_exported` | | |
| `join_tokens_created` | `switches`, `expiry` | |
| `certificate_issued` | `switch`, `key_hash`, `is_renewal` | |
| `administration_requested` | `procedure` | A backup, a restore or a change of members, before it runs |
| `sign_in_failed` | `reason` | A token that is unknown, expired or otherwise not valid, or a refused check-in of a switch. `hoptrace_controller_failed_sign_ins_total` counts all such tokens |
| `request_refused` | `resource`, `reason` | An API call or a page with too low a role, or another tenant's trace |

A write that may have taken effect although it failed, as when its caller has gone, has its entry with `is_unconfirmed`.

### The request (api.md)

The stored request has every value filled in, and `defaulted_fields` names the limits, `directions`, `vm` and `nic` if they were left out. Leave those out again
to rerun a trace with another window or flow. To keep a NIC that was looked up, send it with `vm` and `nic` in `defaulted_fields`. A spread rate is the cap divided by the window and by the number of directions. Gateways
share that rate by their packets. So the sample lasts for the window, and is smaller than the cap if no replies flow.

New connections to a public address, for up to an hour:

```sh
call CreateTrace '{"request": {"flow": {"protocol": "tcp", "source_address": "0.0.0.0/0", "destination_address": "203.0.113.7"},
  "filter": {"tcp_flag_mask": 18, "tcp_flags": 2}, "window": "3600s"}}'
```

Marking stops 5 s plus the transit bound before the `deadline`, or a quarter of it before if that is less.
A collector that takes a trace over may pass its `deadline` by 5 s to fetch records. A trace whose deadline has passed before any collector
served it ends as `tracer_unavailable`. If a delay of under 2 s has left too little of a short deadline for a sample, the collector first waits for the
first hop, and the reason is `hop_unreachable` if that does not answer.

A trace has at most 64 first hops, counted as ports times destination addresses. At gateways, only packets from outside the cloud are watched, and a verdict without a loss says so.
Such a packet has no network yet, so the request is refused if another tenant lists the same public address. Without a public address it is refused if another network has the
private one as a public address, or shares a gateway and has it too.
