# The keys of grouped incidents changed with the upgrade

- **Found by** an independent, model-run test of the fixes of the control plane.
- **Showed** a key that 0.4.0 had given out was `not_found`. The fix that gave the API and the webhooks one identity had caused it.
- **Cause.** The shared hash took the webhook's order of fields.
- **Fix.** It takes the API's order, because its keys are in tickets and links.
- **Test.** `operator/upgrade-voids-incident-keys`.
- **Cost.** A webhook gets each incident that is open during the upgrade once more.
