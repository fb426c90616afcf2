# Certificates and TLS

## Problem

Collectors dial agents on demand, about 400 times a second at peak, and the lab issues 40,600 agent certificates at start-up.
Peers must be verified by role and name, because addresses change and an agent may speak only for its own switch.

## Key type and key exchange

`go test ./internal/security/pki -run '^$' -bench . -cpu 1`, three runs on a shared AMD EPYC VM. CPU time of both sides of one mutual TLS 1.3
handshake, in ms; the authority is P-256 in every row.

| Node keys | P-256 exchange | X25519 | X25519MLKEM768 (Go's default) |
|---|---|---|---|
| ECDSA P-256 | 0.91-1.04 | 0.96-1.02 | 1.20-1.32 |
| Ed25519 | 0.82-0.89 | 0.87-1.03 | 1.23-1.73 |
| RSA 2048 | 3.52-3.77 | 3.80-4.51 | 4.13-4.26 |

Issuing one P-256 identity takes 0.21-0.22 ms, so 40,600 take 9 CPU seconds, in parallel.

- **P-256 keys everywhere.** I expected Ed25519 to win clearly. It gains about 10%, which is 0.02 cores on the collectors at 400
  handshakes a second. Browsers do not accept it, so it would mean a second key type.
- **X25519 between collectors and agents.** The hybrid exchange costs about 25% more and sends 1.2 KB more from the client. What it
  would protect, packet headers without payload, loses its value quickly. The API, store and peer connections are few and keep Go's default.
- **No session tickets between nodes.** They would have to be cached for 40,600 switches. Collectors now [resume](collector-variants.md#resumed-sessions) their sessions with agents.

## Where the role goes

The first idea was the organizational unit. etcd's own listeners can admit peers only by common name or by a host name of the
certificate, and its outgoing peer connections verify a host name. So the role is a DNS name, such as
`controller.role.hoptrace.internal`, and the node's name is the common name. The listeners later became ours (see disk-guard.md), but
outgoing peer connections still rely on that name. Issuing refuses wildcards and hosts in that domain, which would add a second role.
An agent's certificate has no client usage, so it also opens no external etcd that trusts the authority.

## Renewal

A renewal keeps the key. etcd reads the certificate and the key at each handshake, and two files cannot be replaced atomically.
etcd reads `ca.pem` once for outgoing peer connections, which is why a change of authority needs a rolling restart and a renewal does not.

## The token file

When a reload finds an invalid line, keeping the previous table would cancel a revocation made in the same edit, and refusing every
token would lock out the operator. The valid lines take effect and the error is logged. At start-up an invalid line is fatal.

## Revocation

| option | result |
|---|---|
| An X.509 CRL | Rejected unbuilt. It names serial numbers, and a renewal keeps the key, so every earlier certificate of a stolen key would have to be on record. |
| A PEM block in `ca.pem` | Rejected. etcd parses every block of that file as a certificate. |
| **A line of text in `ca.pem`, with the key's hash** | Chosen. Nodes already reload that file, and `certs renew` distributes it. |

A check in the handshake alone would leave the open connections of a stolen key working.

| option for open connections | result |
|---|---|
| Check at each read and write, once for each reload | Built first. An idle connection stayed open, and a collector's listener and its connections to agents had no check. In a cluster of six containers, a revoked collector was gone from the status at the first look, after 5 s |
| A timer for each connection | Rejected unbuilt: a collector has up to 40,000 |
| **One timer for each node, with callbacks by key** | Chosen. It runs only while a connection is open, and looks up the few revoked keys. It reloads the three files once a second, as a busy connection did before. The transport is closed below TLS, so that the closing cannot block and `net/http` still sees a `*tls.Conn` |

Connections that a node has opened to a revoked controller, and a controller's to a revoked collector, are not closed. The first needs a new authority anyway, and the second carries only progress.

## A collector's access to the store

etcd's users and roles bind one common name each, so every new collector would need an account. An interceptor allows five methods, and checks the
keys of each write: 39 µs for a full batch of 63 verdicts, before its allocations were removed. A collector can still overwrite a verdict. Preventing that would need the interceptor to understand the
conditions of each transaction.

## Details at 0.4.0

The manual has these in shorter form.

### Certificates (operations.md)

Node certificates last a year. `hoptrace certs renew --ca-directory ca DIRECTORY...` rewrites `node.pem` and `ca.pem` and keeps
the key. Copy those two files to the node, readable by the user `hoptrace`. It uses them for new connections within a second. Switches that
enrol renew by themselves and report their expiry; renew other agents on a schedule.

Copy `ca/ca.pem` to every node. Within a second, each refuses the key in new connections and closes those that the key has opened to it, idle ones
too. Collectors and controllers also close their connections to a revoked node. A revoked controller has no vote, so in a cluster of two, remove it first. `certs renew` refuses the key. It never drops a revocation: it first copies
those in the nodes' `ca.pem` into the authority's. An agent with its own TLS code does not find the collectors' root in `ca/ca.pem`:
give it the `ca.pem` of a directory that `certs renew` has written.
