# An incident's wording was that of its latest trace

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** Three drops in a NIC's queue and one in the transmit queue gave "the transmit queue was full, 4 traces".

**Cause.** The key omits the queue, the MTU and the rule's text, and the row showed the site of the latest loss.

**Fix.** `generalizeSite` keeps only the fields on which all sites of the incident agree. Keys and the index's format are unchanged.

**Test.** `TestIncidentStatesOnlyWhatAllItsTracesShare`.

**Cost.** One read of the index for each distinct site of a listed incident; not measured.

Adding the fields to the key was rejected: links to the incidents of stored traces would break.
