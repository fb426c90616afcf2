# A search of notes gave a false match and a miss

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** `東京` found `京都 東口`, and `Café` missed its decomposed form. Joiners in Persian text and emoji were shown as escapes.

**Cause.** Each unspaced character was a word, text was not normalized, and `Sanitize` escaped every format character.

**Fix.** A run of unspaced characters must occur in the note as a whole, words are in NFC, and a joiner between visible characters outside ASCII is kept. The index's terms are unchanged, and a query also looks up the NFD form. The page passes over empty pages of the API.

**Test.** `TestNamesAndNotesMatchAsPeopleTypeThem`, `TestSanitizeKeepsJoinersOnlyWithinScriptsThatUseThem`, `TestHistoryShowsNoEmptyResultThatItDidNotFind`.

**Cost.** None measured.
