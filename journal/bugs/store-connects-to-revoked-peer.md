# A revoked controller stayed a member of the store

**Found by** a model-run reading of the manual, which stated it as a limit.

**Cause.** Only listeners checked revocations. Raft also sends and receives on outgoing connections, which etcd builds from a `TLSInfo` that has no hook.

**Fix.** Before etcd starts, its three transports get a configuration that refuses a revoked key, and a dialer that closes the connection at a revocation. They are private fields, so reflection reaches them.
The disk guard, the archive and the calls to collectors use that dialer too. A new connection to an external etcd is checked.

**Rejected.** `EtcdServer.CutPeer` with a periodic probe of each peer's key: a thief could refuse the probe and serve Raft.

**Side effect.** A revoked controller now has no quorum, and reported only that. It names the refused certificate again: `TestRemovalOfRevokedControllerFailsOver`.

**Cost.** Revoking one of two controllers stops the cluster. A new version of etcd may rename the fields. What `etcdserver.NewServer` itself dials before it returns is not checked.

**Tests.** `TestMemberDoesNotConnectToARevokedPeer`, `TestRevokedMemberGetsNoFurtherWrites`.
