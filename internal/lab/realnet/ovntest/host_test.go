package ovntest

import (
	"strings"
)

// checkRateLimit sets a rate limit on the port tap1 of hv2 while its agent runs, and removes it again.
func (c *cloud) checkRateLimit() {
	host := c.hosts[1]
	c.run(host, "ovs-vsctl --timeout=180 set interface tap1 ingress_policing_rate=1000")
	c.waitForOutput(host, "tc filter show dev tap1 ingress", "police")
	if !*reportsDrops {
		// A kernel before 6.6 has room for either the rate limit or the hooks.
		c.waitForAgent(host, 1)
	}
	c.run(host, "ovs-vsctl --timeout=180 set interface tap1 ingress_policing_rate=0")
	c.waitForAgent(host, 2)
}

// checkFlowtableRefusal ends the agent of hv2, which must leave no qdisc on its ports that would block a later rate limit.
func (c *cloud) checkFlowtableRefusal() {
	host := c.hosts[1]
	c.run(host, "nft 'add table inet fast; add flowtable inet fast software { hook ingress priority 0; }; "+
		"add flowtable inet fast hardware { hook ingress priority 0; flags offload; }'")
	c.waitForOutput(host, "cat DIR/agent.out", "the nftables flowtable inet fast hardware")
	if c.agents[1].Wait() == nil {
		c.Error("the agent of hv2 ended without an error, expected a refusal")
	}
	if qdiscs := c.run(host, "tc qdisc show dev tap1"); strings.Contains(qdiscs, "clsact") {
		c.Errorf("after the agent's exit the qdiscs of tap1 are %q, expected no clsact", qdiscs)
	}
}
