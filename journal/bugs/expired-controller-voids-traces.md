# One controller's expired certificate voided the traces of its collectors

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** as `hop_not_armed` for every trace, while each `/readyz` said `ok`.
- **Cause.** Its open connections stayed, and it went on signing grants, which agents refuse.
- **Fix.** From 3 s before the expiry it ends its sessions with collectors, and is not ready.
- **Test.** `operator/expired-controller-voids-traces`.
