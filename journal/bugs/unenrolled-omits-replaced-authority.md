# `--unenrolled` omitted the switches of a replaced enrolment authority

**Found by** a model-run reading of the manual, which stated it as a limit.

**Cause.** An enrolment had the certificate's expiry, and not its issuer.

**Fix.** It has both, and the list marks an issuer that `ca.pem` lacks as `untrusted`. An enrolment of 0.2.0 is untrusted if its key is older than every enrolment authority.

**Test.** `TestUnenrolledIncludesSwitchesOfAReplacedAuthority`.
