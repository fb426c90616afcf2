# The code against its specifications

## Texts

| text | what was read |
|---|---|
| RFC 8300 (NSH) | The RFC: sections 2 to 5 and 9 |
| RFC 8926 (Geneve) | The RFC's sections 3.2 to 3.5.1, 4.1, 4.2, 6.3 to 6.6 and 7, in the English column of the copy in `tex2e/rfc-translater`. Before that, draft-ietf-nvo3-geneve-16 |
| RFC 7348 (VXLAN) | The RFC's sections 4.1 to 4.3, and 5 up to its IPv6 figure, from the same source. Before that, draft-mahalingam-dutt-dcops-vxlan-09 |
| VXLAN-GPE | Sections 3 and 4 of draft-ietf-nvo3-vxlan-gpe-12. **Not revision 13** |
| Open vSwitch | Passages of ovs-actions(7) of 3.1, and `lib/tun-metadata.c` of **an older release**. Not the source of the translation, of packet-in messages or of flow statistics: those assumptions rest on the tests of `internal/datapath/ovs` |
| etcd 3.7.4, Connect 1.21.1 | The functions named below. The disk guard's use of the log and of Raft was not read again; see disk-guard.md |

## Mismatches

| assumption | passage | change |
|---|---|---|
| An NSH receiver needs only metadata type 2 | 2.2: implementations "MUST support MD Types 0x1 and 0x2" | The stand-in forwards type 1, unmarked. `TestParseTunnel` |
| A non-critical option, or NSH, cannot cause a drop | Geneve 3.5.1: an endpoint "MUST drop" options beyond its capability. GPE 3.2: NSH is another next protocol, not a shim that is skipped | The contract forbids the mark toward such a peer, and states the service path. Documentation only |
| `exit` ends a probe | ovs-actions: "Actions in the action set are still executed" | `clear_actions` first. 3.1 is stricter than its manual, so `TestProbeEndsDespiteActionSet` reads that flow's counter |
| `WithReadMaxBytes` refuses a large body at once | `connectUnaryUnmarshaler` first reads it to its end | A limit on the whole body. `TestEndlessRequestBodyIsRefused` |
| Any `PermissionDenied` status is final for the store's client (new code) | `isPermanentError` needs an `EtcdError`, which the client makes only of etcd's own texts | The interceptor returns etcd's error and logs the reason |
| Open vSwitch forwards any content of the option | `tun_metadata_from_geneve__` returns `EINVAL` for a mapped option of another length | None possible; a stated limit. Not run |

## Confirmed

| assumption | passage |
|---|---|
| Class 0xFFF6 is experimental in both registries | Geneve 7: 0xFF00 to 0xFFFF. NSH 9.1.4: 0xFFF6 to 0xFFFE |
| Geneve: lengths count words, 252 bytes at most; version, O bit, a critical option and a wrong total each end a packet; reserved bits are ignored | 3.4, 3.5 |
| A Geneve endpoint may remove the mark, so silence needs the counters | 3.4: endpoints "MAY strip all options" if C is 0 |
| NSH: a context header's length counts bytes and is padded; the first instance counts; TTL 63, index 255; unassigned bits are ignored | 2.2, 2.3, 2.5.1 |
| GPE: I and P bits, version 0, next protocol 3 and 4; without P the payload is Ethernet | 3.1, 3.2 |
| A mark does not change the underlay's path, and transit devices do not alter it | RFC 8926, 3.4 and 3.5.1: forwarding and ECMP do not depend on Opt Len |
| A mark of another size needs another option type, not only another version | RFC 8926, 3.5.1: a fixed length is not redefined |
| Plain VXLAN has no room: reserved bits are zero on transmission | 5 |
| An output to the ingress port is skipped; a packet gets 4,096 resubmits | ovs-actions |
| Nested transactions share the limit on operations, a request may not put a key twice, and all conditions are evaluated before any write | `checkTxnRequest`, `checkIntervals`, `compareToPath` |
| A comparison of a missing key's value fails; a transaction is serializable only if all its reads are | `applyCompare`, `IsTxnSerializable` |
| Nested puts count against the quota, and deletes do not | `costTxnReq`, `applierV3Capped.Txn` |
| A watch gets progress only when it is synchronized and has started; the client broadcasts it on the stream | `progressIfSync` |
| etcd stops by itself only on its removal | The senders on `errorc` |
| The in-process client passes the same request checks | `v3client.New` |
| etcd skips text between the blocks of `ca.pem`, but refuses a block of another type | `tlsutil.NewCertPool` |
| Connect limits each message before and after decompression, reads a unary body to its end before the handler, and `ErrorWriter` answers in the caller's protocol | `UnmarshalFunc`, `receiveUnaryMessage`, `ErrorWriter.Write` |

## Left as it is

The stand-in tells the three encapsulations apart by their headers, so that they share a socket. It therefore does not ignore every
reserved bit of plain VXLAN, as section 5 requires: bit 5 selects GPE, and 0x6558 in bytes 2 and 3 selects Geneve. No conforming sender sets them.

The final texts of RFC 8926 and RFC 7348 changed none of the rows above. They showed one more difference: `wiretap.parseGeneve` reads every datagram to port 6081 as version 0 with
an Ethernet payload, where section 3.4 has other versions, control packets and other protocol types. Ignoring those was considered and rejected. The tap forwards nothing, and an arrival that it
counts can only withhold blame from a link, while one that it ignored could add blame. For the same reason it does not verify the outer UDP checksum.
