# An inbound trace kept marking replies at a NIC of another tenant

**Found by** an independent, model-run test of [a fix](inbound-trace-shows-foreign-backend.md).

**How it showed.** After the traced NIC went to another tenant, a trace from another VM ran for its whole window.

**Cause.** Only the forward origins were checked.

**Fix.** The receiver of a flow to a private address is checked too, if replies are traced. `access/inbound-trace-marks-at-transferred-nic` shows it.
