# The package under systemd

Six Debian 12 containers (systemd-nspawn, a private bridge) followed docs/operations.md: three controllers, two collectors and an administrator.
The units worked as they were. Run: installation, import, a trace, `kill -9`, a rolling restart, an emptied disk, vouching, removing and adding a member,
backup and restore, revocation, a shutdown and boot of all, and a purge. No agent ran, so the traces ended `hop_unreachable`. The containers
limited open files to 20,000, so `LimitNOFILE` was not shown. The arm64 programs were built and not run.

| finding | change |
|---|---|
| `systemctl restart` returns before the controller listens | The manual gives the command that waits. `Type=notify` was rejected: the first controller of a cluster would block `enable --now` until the others run. |
| The operator's token was readable by all, and under `umask 077` a plain `cp` would hide `tokens` from the service | `umask` and `install` in the manual |
| A removed controller logged twice a second, because the reason named the member that answered | The reason is constant |
| A refused handshake at the store address was logged by neither side | The controller logs it |
| The dissector was in no artifact | It is in both |

The demo passed as an ordinary user, from the package and from `go install` in a clone, in a container without the checkout.

## Again, with traces

Commit 3f225f8, in eight such containers on two cores, with stand-in switches in two of them. The lab attached to the cluster that the manual's steps had built, through a
`layout.json` that named its nodes. 108 traces of failover.yaml's mix ran while systemd restarted a killed controller and a killed collector: every gate was zero and every trace
conclusive, as on a053b10 and d1a53d2 before. The demo passed as an ordinary user from the package, from the archive, and from `go run` and `go install` in a clone. `promtool` accepts
the packaged rules and their tests, and every metric that they name was exported. The examples of cli.md, api.md and inventory.md, and lab.md's session with `up`, ran as an ordinary user.

| finding | change |
|---|---|
| The manual issued an agent's certificate and never said where it goes | A step with links |
| The example of `inventory update` named a switch that the example file lacks | Corrected |
| The packaged manual's links into `proto/`, `internal/` and `journal/` have no target there | None |
