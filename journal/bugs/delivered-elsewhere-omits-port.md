# `delivered_elsewhere` did not name the port

**Found by** an independent, model-run trial of tickets on real VXLAN hosts.

**How it showed.** Another VM had taken the destination's address. No line named it, and the action was to check a port on a host that did not have it.

**Cause.** The verdict's uncertainty had neither the exit port nor the expected one.

**Fix.** It has both. The lead names them, and the advice depends on whether the exit is on the destination's switch, on another one, or external.

**Test.** `TestExternalPortIsADeliveryOnlyForAnAddressOutsideTheCloud` and `trial/delivered-elsewhere-omits-port`.

**Cost.** None.
