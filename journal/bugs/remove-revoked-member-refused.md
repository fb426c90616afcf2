# Removing a revoked controller was refused with an untrue cause

- **Found by** an independent, model-run test of access control.
- **Showed** as "it would endanger the quorum" when the revoked controller served the call.
- **Cause.** The others refuse its connections, so its etcd takes them as unhealthy. It still has a quorum through the connections that they open, so the command chose it.
- **Fix.** A controller that can connect to no other voter answers `unavailable` with that cause, both when a command chooses a controller and at the change. The command then uses another.
- **Test.** `TestRemovalOfRevokedControllerFailsOver`.
- **Failed attempt.** Requiring a TLS alert from the others: when the check saw none in time, the command still chose that controller.
