# A switch that falls silent is listed only after 40 to 50 s

**Open.** **Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** The router of a sparse trace was paused, so no connection closed. Its provisional row came after 43 to 49 s, and said "no answer for 7 s".

**Cause**, from the code. A settled switch on the path is asked again only after `idleTimeout`, 40 s (`internal/collector/tracer/timing.go`). An outage starts with the first unanswered request.

**Left to try.** Let a link with running traces send the probe of `engine/reachability.go` after 4 s without an answer. That costs a message for each quiet link, not for each trace. It changes the timing of every simulation, and was not attempted.

**Test.** `TestIncidentsListASwitchThatFallsSilent`, which is expected to fail.
