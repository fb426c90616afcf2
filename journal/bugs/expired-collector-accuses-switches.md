# Collectors with expired certificates accused healthy switches

**Found by** an independent, model-run test of access control.

**Symptom.** `hop_unreachable` with "bad certificate", while `/readyz` said `ok`.

**Cause.** Sessions with the controllers outlived the certificate, and the agents' refusal counted as their failure.

**Fix.** A collector with an expired certificate dials no agent and is not ready. That is a [local error](collector-descriptor-limit-accuses-switch.md). A refusal of a certificate that has not expired still counts against the switch, whose clock or authority may be wrong.

**Cost.** None measured.

**Tests.** `TestExpiredCertificateIsALocalError`, and the reproducer.
