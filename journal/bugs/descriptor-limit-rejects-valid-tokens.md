# A controller that could not open its token file answered valid tokens with 401

**Found by** an independent, model-run test of access control, at the descriptor limit.

**Cause.** Any read error gave an empty table. Clients take 401 as final.

**Fix.** While the file exists and cannot be read, its tokens get `unavailable`, so clients try another controller. Each request tries the file again.

**Rejected.** Keeping the previous table would accept a token that was revoked meanwhile.

**Tests.** `TestUnreadableTokenFileIsUnavailableAndNotInvalid`, and the reproducer.
