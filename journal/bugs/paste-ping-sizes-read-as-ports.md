# The sizes in ping's first line were read as ports

- **Found by** an independent, model-run review of users' reports.
- **Showed** as `any 10.0.2.9:56 -> 10.0.2.9:84`.
- **Cause.** Two addresses and two numbers counted as a flow log.
- **Fix.** A repeated address is no pair, and numbers before "bytes" are no ports. A notice no longer calls a flow without a protocol SCTP.
- **Test.** `reports/paste-ping-sizes-read-as-ports`, `TestSizesAndRepeatedAddressesAreNoFlow`, `TestProtocolIsTakenFromAFieldAndNeverInvented`.
