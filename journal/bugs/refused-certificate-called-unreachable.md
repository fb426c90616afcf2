# A switch that refused a collector's certificate was called unreachable

**Found by** reading the code, after [a like bug](expired-collector-accuses-switches.md); it was a known issue.

**Symptom.** The incidents said "unreachable: no answer", and later "down". The verdict advised checking whether the switch was up.

**Cause.** Reports of switch health carried no cause, and the wording did not look at the verdict's.

**Fix.** Collectors report a TLS alert about their certificate. The incidents, the status, the notices and the verdict say that the switch refuses it, and what to check.
The reason stays `hop_unreachable`, which programs and stored verdicts use: the trace got no evidence from that switch.

**Rejected.** Counting it as the collector's own failure, which would hide the one switch whose `ca.pem` or clock is wrong.

**Test.** `access/refused-certificate-called-unreachable`.
