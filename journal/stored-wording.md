# The wording of a verdict is stored with it

Each read derived `summary` and `next_step` from the verdict. An upgrade could therefore change what a ticket had quoted, and each new sentence needed a test of the evidence's format.

| option | result |
|---|---|
| A field in `Verdict` | Rejected. A controller of 0.3.0 returns an unknown field over gRPC as it is, so during an upgrade a token that is limited to tenants would get the wording without redaction. |
| The collector words it | Rejected. The controller would have to derive it too, to check it. |
| Derive the headline and the form's labels from the stored text | Rejected. A rule's name can contain `--rate`. |
| A field beside the verdict, written by the committing controller | Chosen. The request comes from the table in memory, and from etcd only after a checkpoint has moved it. |

Measured on the 1,688 traces of `internal/verdict/testdata/evidence-4.binpb.gz`, on three busy cores, three runs:

| | for each trace |
|---|---|
| Building the wording, once | 36 to 57 µs. Checking the verdict takes 137 to 161 µs. |
| Deriving it at each read, which no longer happens | 46 to 53 µs |
| Verdict, compressed in groups of 32 | 260 bytes without the wording and 382 with it; the evidence has 842 |

A redacted trace loses its stored wording and gets one derived from the redacted verdict, as before. A verdict of 0.3.0 or earlier has none, and `TestFormat4VerdictsVerifyAndKeepTheirWording`
holds its derived wording to that of 0.3.0. That release had already reworded the verdicts of 0.2.0, and going back would change them again.

## Details at 0.4.0

The manual has these in shorter form.

### API (api.md)

Every controller serves the API over HTTPS, as gRPC, gRPC-Web and JSON, from one definition:
`api.proto` and `inventory.proto`.
openapi.yaml describes the JSON form. Any controller answers any call. A JSON call is a POST to `/hoptrace.v1.<Service>/<Method>`. The service is `InventoryService`
for `GetVM` and the other inventory methods, and `TraceService` for the other methods:

`CONTROLLER` is one `host:port`. A decided trace has `verdict`, and its wording in `lead`, `summary` and `next_step`, which is stored with it. That of a redacted trace, or of a verdict of 0.3.0 or earlier, is derived at each read.
The streams, `WatchTrace`, `WatchVerdicts`, `ImportInventory` and `ExportInventory`, need a gRPC or Connect client; a plain POST gets 415.
