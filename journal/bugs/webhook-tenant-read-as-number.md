# A webhook for tenant 004711 got the verdicts of tenant 2505

- **Found by** an independent, model-run test of the clients.
- **Showed** with an unquoted `tenants: [004711]`.
- **Cause.** YAML read an octal number, and the decoder formatted it as text again.
- **Fix.** Each text value of the file must be a YAML string. The error says to quote it.
- **Test.** `clients/webhook-tenant-read-as-number`, `TestInvalidFileIsRefusedWithoutItsURL`.
