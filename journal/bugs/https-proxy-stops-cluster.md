# `HTTPS_PROXY` stopped the cluster

- **Found by** an independent, model-run review of the dependencies.
- **Showed** after a rolling restart with the variable, which the manual offers for webhooks: no controller served.
- **Cause.** etcd's peer transports use the environment's proxy. Go exempts loopback addresses, so no test showed it.
- **Fix.** The peer transports use no proxy. The other connections between nodes already had their own dialers.
- **Test.** `dependencies/https-proxy-stops-cluster`.
