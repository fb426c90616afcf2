# The page's cookie was the API token

**Found by** a model-run reading of the manual, which stated it as a limit.

**Cause.** The cookie held the token, and browsers send cookies to every port of a host. Only the browser enforced its 12 hours.

**Fix.** The token and the expiry are encrypted with AES-GCM, under a secret that the controllers share through the store. A controller that has not read it uses a key of its process, and replaces that cookie later.
A long token takes two cookies. Cookies of 0.2.0 stay valid.

**Rejected.** A key derived from the token's hash would let a reader of the token file forge sessions. One from the node's key would end the session with its controller.

**Cost.** A restore into a new store ends all sessions.

**Open.** Another port can still replay the cookie to the page: cookies have no port scope, and a secret in the origin's storage is not sent when a link is opened. `TestAnotherPortOfTheHostCannotUseTheSession`.

**Tests.** `TestAnotherPortOfTheHostGetsNoAPIToken`, `TestSessionIsValidOnlyInItsClusterAndFor12Hours`, `TestSessionOfAStartingControllerGetsTheClusterKey`.

**Later.** [trust-bounds](../trust-bounds.md) replaces the open part and its expected failure.
