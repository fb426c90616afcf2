# Without a quorum the page said "No traces.", hung, and cancelled navigation

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** The history had an empty table under its error, incidents took 30 s to fail, and the page's reload cancelled a click on a link. The form also failed while only the archive was down.

**Cause.** The table was rendered after an error too. All of `ListIncidents` had the timeout of the grouping. The header `Refresh` fired whatever the user was doing.

**Fix.** An error has no table. `ListIncidents` first reads the store with the usual timeout. The script reloads only when the page can be served and no navigation has begun. The form is shown without its recent traces.

**Test.** `TestHistoryShowsNoEmptyResultThatItDidNotFind`, `TestIncidentsReportALostQuorumBeforeTheirOwnTimeout`, `TestBrowserLeavesAnUnavailablePage`, `TestFormNeedsNoArchive`.

**Cost.** One more read of the store for the form and for the incidents; not measured.

**Not reproduced.** A test with a slow response did not make the old reload cancel a navigation, by a link or by the address. It fails on the old code because the reload erased typed input.
