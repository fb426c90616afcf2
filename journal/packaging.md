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

## Details at 0.4.0

The manual has these in shorter form.

### Deployment (operations.md)

`packaging/build.sh [VERSION]` builds a Debian package and an archive for amd64 and arm64 into `dist/`. The package has both
programs, the user `hoptrace`, systemd units, `/etc/hoptrace/{controller,collector}.yaml` and, in `/usr/share/hoptrace`, the alert rules, a Grafana dashboard and the Wireshark dissector.
It never starts or restarts a service. Removing it stops them all, and `/var/lib/hoptrace` is kept after a purge too.

   It waits up to `--timeout` (1 minute) for all controllers of `initial-cluster`, and changes nothing if one that answers has data. Never run it from a start script: empty disks do not
   show whether a cluster is new, so the command is your statement that no other controller has its data. The same configuration serves every later start.
   A controller whose `initial-cluster` names only itself needs no command. It is for evaluation, and adds no member.
   The unit can write only `/var/lib/hoptrace`, so mount the data disk there. `journalctl -u hoptrace-controller` shows the log.
   At the first start etcd may log `failed to update storage version` once; that needs no action.

### Monitoring (operations.md)

On `--metrics-address`, `/healthz` answers while the process runs, `/readyz` while the node reaches a quorum of the store (a collector through a controller), a collector's certificate has not expired, and a controller has its index, its copy of the archive and a path for large packets to the leader,
and `/metrics` has the `hoptrace_*` metrics, etcd's and the Go runtime's. `--pprof` adds `/debug/pprof/`. Logs go to standard error as JSON
lines (`--log-format text`, `--log-level debug`); administrative requests are logged with the caller's name.

The playbook has the dashboard, and the first command for each alert.
The alert rules expect every node in a Prometheus job whose name starts with `hoptrace`. The example configurations bind the metrics
address to loopback; change that for a Prometheus on another machine.

## Release 0.4.0

The packages of 0.3.0 and 0.4.0 were installed in an overlay of the root directory, without systemd, and docs/upgrade.md was followed with three controllers, two collectors and two Linux agents on VXLAN.
That included both ways back to 0.3.0. The guests lost none of 7,144 pings.

| finding | change |
|---|---|
| A new comment in `controller.yaml` makes dpkg ask about that file on every controller | The file equals that of 0.3.0 again |
| Without an argument, `build.sh` gave the version `0.0.0-dev.N`, which sorts below every installed release | It takes the changelog's first heading |
| Ten links of the scenarios' reference did not resolve in the package | It is installed beside the manual; all 255 links resolve |
| `hoptrace check` fails with `404 Not Found` at a controller or collector of 0.3.0 | The page says so |
| A verdict's first lines cut the name of every nftables rule after its family | The bound is 11 words, from 9 |

The tutorial runs in one `unshare` shell, so that `exit` removes everything. Its test writes the page's blocks to the standard input of bash. It passed 40 of 40 runs, four at a time on three busy cores,
and 20 of 20, five at a time beside six busy loops, in 25 to 34 s each.

In a fresh clone, as `nobody`, on two cores of a busy machine and with empty caches, the demo took 171 s and `go test -short ./...` then 239 s, most of it for compiling. With a warm build cache the tests took 90 s.
