# A switch that fell silent was listed only after 40 to 50 s

**Found by** an independent, model-run test of the web page in Chromium.

**How it showed.** The router of a sparse trace was paused, so no connection closed. Its provisional row came after 43 to 49 s, and said "no answer for 7 s".

**Cause.** A settled switch on the path was asked again only after the tracer's `idleTimeout`, 40 s. An outage starts with the first unanswered request.

**Fix.** A link probes a switch on the path of a running trace after 4 s without an answer, and twice more a second apart. The existing rule then breaks the connection 9 s after the last answer.

**Cost.** One small message each way every 4 s for each quiet link with a running trace. A shorter `idleTimeout` would cost that for each trace.

**Test.** `TestIncidentsListASwitchThatFallsSilent`.
