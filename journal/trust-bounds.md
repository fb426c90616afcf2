# Leaks that can be bounded, and not removed

Release 0.3.0 listed eight leaks as open bugs. [signed-grants](signed-grants.md) and [rule-owners](rule-owners.md) close two. This entry has the others, and why a remainder stays.

## Sign-out

In Chromium, Back and a reload after a sign-out posted the token again, because the reply to the sign-in rendered the kept form. A copy of the cookie also stayed valid for 12 hours.

| option | result |
|---|---|
| Redirect after every sign-in | The kept form has up to 64 KiB, which fits no URL. A failed sign-in stays in the history too |
| A nonce in a cookie that the sign-in page sets | Two tabs that open at once overwrite each other's |
| **The form repeats a cookie that each sign-out replaces** | Works without a script. The script also replaces the history's entry, so the token leaves it |
| Sessions in the store | A sign-in would need a write, so nobody could read traces at a full store |
| A key for each signed-out session | A viewer could fill the store by signing out in a loop |
| **256 shards by the token's hash, with the 256 latest sessions each** | At most 512 KiB. A full shard counts all older sessions as signed out, so it revives none |

Each request of the page costs one more read of the store. The cookie's format is that of 0.3.0, so sessions survive the upgrade; a controller of 0.3.0 ignores sign-outs.

## The cookie on other ports

A cookie has no port. A secret in the origin's storage has one, but a browser sends it only from a script, and not when a link in a ticket is opened. The server would have to answer
each navigation with a loader, and the page would no longer work without a script. A service worker could add the secret, but browsers refuse one after a certificate warning.
So a navigation carries nothing that another port does not get. What separates servers is the certificate: a `Secure` cookie reaches only one that is trusted for the host name.
`--web-url` starts sessions under one name alone. It is not required, because the certificates of existing clusters have no such name.

## Revocations

Other TLS libraries take only certificates from `ca.pem`, so nothing in it can revoke a key for them. Only an expiry reaches every client. Node certificates last a year, because a renewal needs the
offline authority. `--api-certificate-file` serves a certificate that the operator's own automation renews. It is selected by the name that the client sends, because switches verify the same
listener against `ca.pem`. A name in both certificates is refused at the start: it would stop renewals, which nobody notices for weeks.

## A replaced key after a restore

Take a cluster whose switch replaced its key after the backup and then stays away, and one whose switch kept its key. After the restore both get the same check-ins, and the second must renew.
Only the operator knows more. With `--require-join-after-restore` a new token is that knowledge. The restore's ID is part of the tokens' key, so no clock decides which tokens are new.

## A withdrawn OIDC key

A provider that has withdrawn a key and fails looks like one that only fails. Refusing the key locks out every caller in each outage ([tried](bugs/withdrawn-oidc-key-serves.md)). `--oidc-max-key-age` sets the bound.

## A reused NAT port

The hop that delivers to the server sees the same tuple, at the same rate, from the traced connection and from the next user of its port. It cannot mark the replies of one and not of the other.
Marking replies only after the reverse translation would be exact, and would hide every denial between the server and the NAT. [One attempt](bugs/reused-nat-port-marks-other-tenant.md) left 2 marks in 20 bursts.

## The enrolment authority

`certs renew` adopted the enrolment authorities of a moving controller, for the steps of 0.2.0. One that was removed after a theft looked like one that was never copied. The steps of 0.3.0 copy it,
so adoption is deleted, and a renewal that drops one prints a warning.

## Entra ID

Its tokens have an `email` that a user may be able to choose, and no `email_verified`. Refusing them would lock out clusters that work today, so such a caller is named by `sub`.
A token with 200 groups has about 11 KB, and takes four cookies. None of this was tried against the real provider.
