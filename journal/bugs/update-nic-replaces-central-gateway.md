# A migration replaced a NIC's central gateway

- **Found by** an independent, model-run test of the operator's tools.
- **Showed** after `inventory update nic --switch`, a denied inbound flow gave `nic_not_found` at a healthy host.
- **Cause.** Every gateway that equalled the old switch was taken for a distributed one.
- **Fix.** A gateway of the network stays, and the new switch is added, because either may get the traffic. The command says what it has changed.
- **Test.** `history/update-nic-replaces-central-gateway`.
- **Cost.** A central gateway that only the NIC lists is still replaced, with that notice.
