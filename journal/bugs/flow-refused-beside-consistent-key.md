# A flow was refused beside a value that agrees with it

- **Found by** an independent, model-run test of the fixes of the control plane.
- **Showed** `src net 10.0.1.0/24` before a packet of that network, and a flow log with `bytes_sent=`, were refused. The stricter checks of pastes had caused it.
- **Cause.** Addresses were compared as text, and any word that starts with "byte" marked two numbers as sizes.
- **Fix.** They are compared as addresses and prefixes. Only the word "bytes", without a number after it, marks sizes.
- **Test.** `clients/flow-refused-beside-consistent-key`, `TestValuesThatAgreeWithTheFlowAreAccepted`.
