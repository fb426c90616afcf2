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
