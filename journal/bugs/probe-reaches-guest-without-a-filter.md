# A probe reaches the guest if its last switch cannot recognize it

**Found by** a review of the fix for probes behind a Linux host.

**How it showed.** The guest got a probe with a corrupt mark, on a Linux host before its first agent, and on a restarted Open vSwitch.

**Cause.** Only its mark tells a probe from a tenant's packet, and only the agent's filter or flows read that.

**Fix.** None. Discarding corrupt marks with the probe flag would drop tenants' packets whose flag is the corrupt bit, and a stripped probe equals a tenant's packet. In the other cases no code of hoptrace runs on the host. A critical Geneve option would make Open vSwitch drop the probe, but it is another option type, which released agents do not read.

**Test.** `TestProbeWithACorruptMarkNeverReachesAGuest`, `TestProbeNeverReachesAGuestBeforeTheFirstAgent` and `TestProbeNeverReachesAGuestAfterARestart`, which are expected to fail.

**Cost.** None.
