# The client certificate for an external etcd expired without an alert

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** as a cluster that stopped at its next connection to etcd.
- **Cause.** The metric had only the node's own certificate.
- **Fix.** It has the earlier expiry of that and `--store-certificate-file`, which it reads at each scrape. An unreadable file counts as expired.
- **Test.** The reproducer.
