# The second of two source NICs with one address was not followed

**Found by** a review of how traces follow migrations.

**How it showed.** The collector asks for no lookup when that NIC leaves its switch.

**Cause.** A plan names one NIC, and a lookup identifies only the trace.

**Fix.** The controller answers a lookup for the port of every origin, and names that port.

**Test.** `TestSecondSourceNICIsFollowed`.
