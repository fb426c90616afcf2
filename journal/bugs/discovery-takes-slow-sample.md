# Discovery took nearly all marks of a slow wildcard

**Found by** the audit's check `sample_size`.

**Symptom.** With per-trace arming, a rate of 4 and a window of 10 s, `no_loss` had 40 discovery packets of 46.

**Cause.** The search for branches took a sixth of the cap, although the window allowed fewer marks than that.

**Fix.** It takes a sixth of the marks that the cap and the window allow.

**Test.** `TestDiscoveryLeavesMostOfASlowSample`.
