# Tenants, switches and submitters were found only in their stored letter case

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** `acme` gave "No traces." for the tenant `Acme`.

**Cause.** The filters and the index compared exact names.

**Fix.** The filters ignore case, and the index also has a folded term for each name that needs one. A token's limit to tenants stays exact.

**Test.** `TestNamesAndNotesMatchAsPeopleTypeThem`, `TestCommonSpellingsAreFoundWithoutFoldedTerms`.

**Cost.** The API's filters match more than before.

**Limit.** Index files of an earlier release have no folded terms. There a name such as `AcmeCorp` is found only as stored; lower case, upper case and capitalized names are found in any case. The indexer now [adds the missing terms](upgrade-hides-decomposed-notes.md).
