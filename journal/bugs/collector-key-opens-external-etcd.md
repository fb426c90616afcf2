# A collector's key opened an external etcd

- **Found by** an independent, model-run test of access control.
- **Showed** with `etcdctl` and a revoked collector's key, which read and deleted the store.
- **Cause.** Collectors and controllers had client certificates of one authority, and etcd knows no roles.
- **Fix.** A new authority does not certify collectors. A second root does; its key is derived from the authority's, and its certificate is inside the authority's, where etcd does not look. A node's `ca.pem` also lists it, for agents of 35bfb27. Certificates of an earlier authority cannot be taken back, so a controller reads the authorities that etcd names in the TLS handshake, and exits if one certifies collectors or if no certificate is requested.
- **Test.** `TestAuthorityFileAdmitsNoCollectorToPlainServer`, `TestEarlierAuthorityCertifiesCollectorsItself`, `TestEtcdThatAdmitsCollectorsIsRefused`.
- **Cost.** An etcd that trusts an earlier authority is refused even with `--client-cert-allowed-hostname`, which the handshake does not show. Under a new authority an agent of 35bfb27 needs a node's `ca.pem`, not the authority's.
- **Failed attempt.** A name constraint that forbids collectors under the new authority: `certs issue` of 35bfb27 then wrote unusable directories, and `TestRollingUpgrade` failed. A controller with an external etcd refuses such a collector instead.
- **Rejected.** Collector certificates without the client usage: every agent of 35bfb27, and every ordinary TLS library, would refuse them.
