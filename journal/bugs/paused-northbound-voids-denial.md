# A paused northbound database voided a denial

**Found by** an independent, model-run test of the fixes for real switches.

**How it showed.** A denied flow that was traced with a deadline of 15 s ended as `records_incomplete`.

**Cause.** The records of a denial waited 15 s for the optional ID of its ACL.

**Fix.** They wait at most 4 s, once a minute. All servers of a cluster are asked concurrently, so that one paused server does not use up that time.

**Test.** `reproducers/connectors/paused-northbound-voids-denial`. `TestRuleIDIsThatOfTheSwitchsCurrentACL` has a first server that never answers.

**Cost.** Each server gets every lookup. If none answers within 4 s, denials have only the text of their ACL for a minute. A trace whose deadline falls within those 4 s is still incomplete: `connectors/paused-northbound-voids-late-denial`. A record cannot get its ID later, and an agent does not know the deadline. A shorter wait was considered and not built: it would split one ACL's denials into two sites whenever a healthy server is slow.
