# After a restore, a replaced key renewed

**Found by** an independent, model-run test of access control.

**How it showed.** The replaced key of a switch checked in first and got a certificate, and the current key was then refused.

**Cause.** A backup omitted the enrolments, and an empty one was dated from the first check-in, so that even a later certificate counted as older.

**Fix.** A backup has the enrolments, and a restore replaces them. An empty enrolment is dated from the certificate that fills it.

**Second fix.** A key that was replaced after the backup could still renew until the current one checked in. After a restore, a switch's renewals and its used join token now wait for two check-in intervals:
`TestKeyOfABackupWaitsForItsSuccessor`, `TestDeferredRenewalLetsNoCertificateExpire`.

**Open.** While the current key is absent, the restored cluster is in the same state as one whose key was never replaced, and that key must renew before it expires. So no fix exists for a longer absence:
`TestReplacedKeyNeverRenewsWhileTheCurrentOneIsAbsent`.

**Test.** `TestABackupHasTheEnrolments`, `TestTheNewerCertificateWinsAfterAnEnrolmentWasLost`, and `reproducers/access/restore-revives-replaced-key`.

**Cost.** Controllers of 0.2.0 refuse a backup that has enrolments.

**Later.** [trust-bounds](../trust-bounds.md) replaces the open part and its expected failure.
