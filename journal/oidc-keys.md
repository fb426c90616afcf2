# OIDC keys and claims

## Problem

`oidc.RemoteKeySet` keeps a key until some token has an unknown one, fetches for every such token, and reports a failed fetch as a failed signature, with
the response body in the text. Its verifier says in a comment that it does not check the authorized party, and it accepts any further audience. OpenID
Connect Core 1.0, section 3.1.3.7, requires the rejection of audiences that the client does not trust, and advises the check of `azp`.

## Options

- Replace the library's key set every minute. That fixes the withdrawn key only. Its errors are flattened with `%v`, so an outage could be told from a bad
  token only by their text. Not built.
- A cooldown after each fetch, in which an unknown key gets 401. A flood of invalid tokens then turns a real rotation into final refusals of valid tokens.
- Let an unknown key wait for the next permitted fetch. That is never wrong, but tokens that arrive one after another still cause a fetch each, only slower.
- Chosen: a token bucket for fetches (3, then one in 5 s). Without a fetch, the unverified `iat` decides between the two refusals. A token that is older than the
  key set cannot have a newer key, and gets 401; a newer one gets 503. Forging `iat` gains only a different refusal.

Keys are refreshed after a minute, and serve for 15 minutes while the provider fails. A longer time favours availability, a shorter one revocation; the token file
remains for a longer outage. After one failed fetch, callers with a known key no longer wait for the next, because a hanging provider would otherwise
delay them by 5 s at a time.

The library still checks the signature, the issuer and the times. The signature is thus verified twice, once to select the key; that was not optimized.

`--oidc-trusted-audience` and `--oidc-trusted-party` are separate, because trusting a service as a second recipient does not mean that it may present tokens.

## Details at 0.4.0

The manual has these in shorter form.

### OIDC (access.md)

The rules for `aud` and `azp` are those of OpenID Connect Core 1.0, section 3.1.3.7.

With Entra ID, set `--oidc-name-claim oid`. Above 200 groups it omits the claim `groups`, and the token is refused with that reason; use application roles and `--oidc-role-claim roles`.

| Event at the provider | Effect |
|---|---|
| A key is added | The first token that uses it causes a fetch. A controller fetches at most 3 times at once and then every 5 s; a token that is newer than the last fetch gets `unavailable` meanwhile |
| A key is withdrawn | Its tokens are refused within a minute |
| The key endpoint fails | Known keys serve until `--oidc-max-key-age` after the last fetch. Other tokens get `unavailable`, and the controller logs the cause |
