# `HTTPS_PROXY` stopped the cluster

- **Found by** an independent, model-run review of the dependencies.
- **Showed** after a rolling restart with the variable, which the manual offers for webhooks: no controller served.
- **Cause.** etcd's peer transports use the environment's proxy. Go exempts loopback addresses, so no test showed it.
- **Fix.** Clearing the proxy of the peer transports let the cluster serve, but the proxy still got requests: etcd dials before its transports can be reached. So a controller turns the default proxy off, and gives the environment's to webhooks, the bucket and the OIDC provider.
- **Test.** `dependencies/https-proxy-stops-cluster`.
