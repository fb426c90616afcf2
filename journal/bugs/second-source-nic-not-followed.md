# The second of two source NICs with one address is not followed

**Found by** a review of how traces follow migrations.

**How it showed.** The collector asks for no lookup when that NIC leaves its switch.

**Cause.** A plan names one NIC, and a lookup identifies only the trace.

**Open, and not attempted.** The lookup between collectors and controllers would have to name the port.

**Test.** `TestSecondSourceNICIsFollowed` is expected to fail.
