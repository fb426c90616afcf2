# Probes named a gateway that the connection does not use

**Found by** an independent, model-run check of recorded histories.

**Symptom.** `--probe` of a healthy connection from outside gave `dropped`, `no_route`, at the standby gateway.

**Cause.** Every gateway sends probes, and a loss behind any of them was taken for the flow's.

**Fix.** The first hop's counter in each probe's record shows the tenant's packets between two probes. If a connection has packets at one origin and none at another, the lost probes of the second name no site. Without such packets nobody knows the gateway, so the site stays, and the headline says for which first hops it is shown.

**Attempts.** Withholding the site whenever another gateway delivered its probes was rejected: a broken member of an active pair would never be named for an idle flow.

**Tests.** `TestProbesNameNoGatewayThatTheConnectionBypasses`, and the reproducer `verdicts/inbound-probe-blames-standby-gateway`.
