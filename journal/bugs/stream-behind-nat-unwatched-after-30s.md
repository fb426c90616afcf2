# Behind a NAT, a download was not sampled from 30 s after its last request

**Found by** an independent, model-run test of what a trace marks.

**How it showed.** A denial from 40 s on gave `sample_incomplete`. 0.2.0 named the rule.

**Cause.** The fix of [reused-nat-port-marks-other-tenant](reused-nat-port-marks-other-tenant.md) ended a watch 30 s after the last request, even while replies flowed.

**Fix.** A watch ends after 30 s without a request or a reply. Replies do not vouch for a later request: a server may go on sending to a port that the NAT has given to another client.

**Test.** `TestFollowerKeepsATranslatedTupleWhileRepliesFlow`, and the reproducer.

**Cost.** Each reply of a watched connection reads the clock.

`TestFollowerKeepsATranslatedTupleWhileRepliesFlow` failed 2 runs in 300: a reply met the sampler's timer at the same virtual instant, and a packet never waits for that lock. The tests now wait for such timers, and it passed 5,000 runs.
