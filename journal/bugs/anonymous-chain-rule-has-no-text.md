# A rule in an anonymous chain could not be found from the verdict

**Found by** an independent, model-run test of real hosts.

**How it showed.** The verdict named a handle in the chain `__chain2`, and `nft` lists neither.

**Cause.** `nft` prints such a chain inside the rule that jumps to it, without handles.

**Fix.** The verdict names the jumping rule, with the whole chain as its text.

**Test.** `TestRuleWithAnAnonymousChainHasItsWholeText` and `leads/anonymous-chain-rule-has-no-text`.

**Cost.** None.
