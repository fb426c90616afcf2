# A limited token read another tenant's NIC in the evidence

- **Found by** an independent, model-run test of the clients.
- **Showed** when that NIC's queue dropped the traced packets.
- **Cause.** Redaction removed what it knew to be foreign, and took the peer of an error event, which has no link, for a switch.
- **Fix.** Each field that can hold text has a class in `redaction/fields.go`, and one without is removed, as are those of a later release. Ports and rules are checked wherever the records have them, which includes the counted discards of a watermark.
- **Test.** `clients/evidence-names-other-tenants-dropping-port`, `TestEveryFieldThatCanHoldTextHasAClass`, `TestUnknownFieldsAndForeignPortsAreHidden`.
