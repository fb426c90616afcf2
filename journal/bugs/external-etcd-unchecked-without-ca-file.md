# An external etcd was not checked without `--store-ca-file`

- **Found by** an independent, model-run review of the known issues.
- **Showed** with an etcd that had a controller's certificate and asked for none: the controller used it.
- **Cause.** The absence of the flag was taken to mean that the endpoints are controllers.
- **Fix.** Every endpoint is checked, unless its handshake selects the protocol of collectors, which only a controller does.
- **Test.** `TestEtcdWithAControllersCertificateIsChecked`.
