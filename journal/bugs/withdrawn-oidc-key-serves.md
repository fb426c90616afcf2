# A withdrawn OIDC key served for 15 minutes while the provider failed

**Found by** a model-run reading of the manual, which stated it as a limit.

**Cause.** Known keys were kept through a failure. A controller cannot tell a failing provider that has withdrawn a key from one that has not, so the two promises contradicted each other.

**Fix.** No key serves for more than a minute after its fetch. Keys in use are fetched in the background from 10 s on.

**Cost.** A failure of the key endpoint that outlasts that minute gives OIDC callers `unavailable`. The token file still serves.

**Test.** `TestWithdrawnOIDCKeyIsRefusedWhileTheProviderFails`.
