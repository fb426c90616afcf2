# Keys are the flags of `hoptrace controller --help`. The controller's name comes from its
# certificate, so every controller can have the same file.
certificate-directory: /etc/hoptrace/controller
data-directory: /var/lib/hoptrace

api-address: ":7443"
store-address: ":7379"
peer-listen-address: ":7380"
metrics-address: "127.0.0.1:7480" # No TLS and no authentication.

initial-cluster:
  ctl-1: ctl-1.example.net:7380
  ctl-2: ctl-2.example.net:7380
  ctl-3: ctl-3.example.net:7380

token-file: /etc/hoptrace/tokens
# audit-log: /var/log/hoptrace/audit.log

# archive-url: https://s3.example.net/hoptrace/archive
# archive-credentials-file: /etc/hoptrace/archive-credentials

# enrolment-directory: /etc/hoptrace/enrolment

# oidc-issuer: https://login.example.net
# oidc-client-id: hoptrace
# oidc-role:
#   support: tracer
#   network-sre: admin
