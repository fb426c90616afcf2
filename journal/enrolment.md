# Enrolment

## Problem

40,600 switches each needed a directory that was issued on an administrator's machine, copied with its private key, and renewed yearly on a schedule. Nothing knew their expiry.

## Who signs

- The cluster's authority on the controllers: a stolen controller could then make any certificate for ten years.
- An intermediate authority was the plan, until it turned out that released roots have a path length of 0.
- Chosen: a second root in `ca.pem`, with name constraints for the agents' role and the server usage only. Go applies a root's constraints, which a test checks for every role.

## Tokens

One token for the whole fleet is convenient, but lets any host claim any switch, and false records of a switch give wrong verdicts. A token therefore names its switch. It is an HMAC with a
key derived from the authority's, so 40,600 tokens cost no write.

Single use needs state. Marking a token as used would strand a switch whose answer was lost. Instead the store has one key for each switch and the time at which it was first seen, and another key
wins only with a credential that was issued later. That one rule lets a retry pass, refuses a second use, lets a reinstalled host take over, and stops the old key's renewals. A missing record is
written from any valid certificate, so backups need not hold the records, and switches with certificates issued by hand join without a token.

Renewal proves the key with a signed request and not with mutual TLS: an agent's certificate has no client usage, and the API listener asks for no certificate. An expired certificate cannot renew, or
its lifetime would mean nothing.

The expiry that is recorded is the one that the switch presents after storing it, at the price of a second call. The issued one would hide a switch with a full disk.

Sending the controller's `ca.pem` with each check-in would spread revocations. It was left out: a controller with an old file would undo them, and a stolen one could give the fleet a root of its own.

While a controller starts, it answered every call without a bearer token with 401, which a switch takes as final. Check-ins now get 503 there.

## Measurement

`go test ./internal/cli/daemon -run FleetEnrols -v -switch-count 40600`: three controllers, 256 switches at a time in one process, each with its own key, directory and TLS connection, and one controller
killed halfway. One run, at a load average of 100 on 32 cores.

| | 100 switches | 40,600 |
|---|---|---|
| Create all tokens | 0.3 s | 2.5 s |
| Enrol all | 1.8 s | 138 s, with no failure |
| List | 0.3 s | 1.6 s |
| CPU of each surviving controller | 1.6, 1.7 s | 108, 123 s |
| Its memory at the end | 49, 57 MiB | 148, 132 MiB |

A fleet that starts in the same second was not tried: the test machine allows 20,000 descriptors for a process.

## Details at 0.4.0

The manual has these in shorter form.

### Rules (enrolment.md)

| | |
|---|---|
| Join token | For one switch of the inventory; one hour by default, 7 days at most. It admits one key, which may use it again |
| Certificate | Lasts `--switch-certificate-validity` (90 days). The switch renews it after half of that, and keeps its key |
| Check-in | At every start, and then every 12 to 24 hours, or 16 to 32 times in a shorter lifetime. Failures are retried after 1 s to 5 minutes |
| Revocations | A switch copies those of the controllers' `ca.pem` to the file `revoked-keys` in its directory, and keeps them until you delete that file. It asks at its start and every 2 s, or every 5 ms times the number of switches if that is longer, up to 5 minutes |
| Start | With a valid certificate, the agent does not wait for a controller. Without one it waits, and exits if a controller refuses it |
| One key for a switch | A key replaces another only with a token or a certificate that was issued after the other was first seen. The replaced key cannot renew |
| Enrolment authority | Its name constraints allow only agents. With its key, a thief can pose as any switch, but not as a controller or a collector |

The store keeps each switch's key hash and reported expiry. So does a backup. For a switch of which a restored backup has none, the key with the later certificate wins once it checks in.
A key may have been replaced after the backup, so after a restore a renewal waits for two check-in intervals, unless the certificate would expire.
With `--require-join-after-restore` on every controller before the restore, no certificate is renewed and no earlier token is accepted. Give each switch a token from `enrolment token --unenrolled`; its agent needs no restart.

### Expiry and repair (enrolment.md)

`hoptrace enrolment list [SWITCH...]` shows what each switch has reported, the earliest expiry first. A switch reports a certificate only after it has stored it.
`HoptraceSwitchCertificateExpiresSoon` fires 30 days before the first expiry, from a gauge that is refreshed every 5 minutes.

| Situation | What to do |
|---|---|
| It is retired | Remove it from the inventory. It can no longer renew, and leaves the list. If its ID returns, `--unenrolled` includes it, and the old key is accepted only if the agent's address is the same as before |

### Performance (enrolment.md)

Three controllers enrolled 40,600 switches in 138 s, with one of them killed halfway. Each of the others used about 2 minutes of CPU and 150 MiB. Creating the tokens
took 2.5 s, and `enrolment list` 1.6 s. Measured once with `go test ./internal/cli/daemon -run FleetEnrols -v -switch-count 40600`, 256 switches at a time, on a shared 32-core
AMD EPYC VM at a load average of 100.
