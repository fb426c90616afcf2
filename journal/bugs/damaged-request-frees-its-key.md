# The idempotency key of a trace with a lost request was taken as new

- **Found by** a model-run review of [damaged-request-omitted-from-lists](damaged-request-omitted-from-lists.md).
- **Showed** as a second trace for one key.
- **Cause.** The hash of the key is stored in the request, and a lookup ignored requests that could not be decoded.
- **Fix.** The view of etcd and the index count such traces. While one exists, an unknown key gets `unavailable`, as with a lost block.
- **Test.** `TestADamagedRequestMakesListsOfItsTenantIncomplete`, for a running, a decided and an archived trace.
- **Cost.** Until that trace expires, a new key is accepted only with `earlier_attempts` `none_accepted`.
