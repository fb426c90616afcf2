package topology

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

// spareRouterCount is how many more routers a network has than its longest path crosses, so that the inventory's
// hints are a superset of a path and not the path itself.
const spareRouterCount = 2

var switchNamePrefixes = map[scenario.Role]string{
	scenario.Hypervisor: "host", scenario.Router: "router", scenario.NAT: "nat",
	scenario.LoadBalancer: "lb", scenario.Gateway: "gateway",
}

// fleet is the generated part of a plan.
type fleet struct {
	switchIDs map[scenario.Role][]string
	// networks are in order of descending size, and tenantRanks draws an index into them.
	networks    []*network
	tenantRanks zipf
}

// zipf holds the cumulative weights of the ranks of a Zipf distribution. Unlike rand.Zipf it allows exponents up to 1.
type zipf []float64

func newZipf(count int, exponent float64) zipf {
	cumulative, total := make(zipf, count), 0.0
	for rank := range cumulative {
		total += math.Pow(float64(rank+1), -exponent)
		cumulative[rank] = total
	}
	return cumulative
}

func (z zipf) drawRank(random *rand.Rand) int {
	rank, _ := slices.BinarySearch(z, random.Float64()*z[len(z)-1])
	return rank
}

func (p *Plan) generateFleet() {
	config := p.Scenario.Fleet
	p.fleet = &fleet{switchIDs: map[scenario.Role][]string{}, tenantRanks: newZipf(config.TenantCount, config.TenantSkew)}
	for _, role := range scenario.SwitchRoles {
		for index := range config.GetSwitchCount(role) {
			id := fmt.Sprintf("%s-%d", switchNamePrefixes[role], index+1)
			p.ensureSwitch(id, role)
			p.fleet.switchIDs[role] = append(p.fleet.switchIDs[role], id)
		}
		p.locateSwitches(role)
	}
	ranks := p.fleet.tenantRanks
	for rank := range ranks {
		// Each tenant has one VM, and the rest are shared out by the tenants' cumulative weights.
		tenant := p.ensureNetwork(fmt.Sprintf("tenant-%d", rank+1))
		endNumber := rank + 1 + int(float64(config.VMCount-config.TenantCount)*(ranks[rank]/ranks[len(ranks)-1]))
		tenant.firstVMNumber, tenant.generatedVMCount = p.vmCount+1, endNumber-p.vmCount
		p.vmCount = endNumber
		p.fleet.networks = append(p.fleet.networks, tenant)
	}
	for _, role := range scenario.SwitchRoles[1:] {
		p.assignSwitches(role)
	}
}

// assignSwitches gives each network of the fleet its switches with role.
func (p *Plan) assignSwitches(role scenario.Role) {
	pool := p.fleet.switchIDs[role]
	count := max(1, p.Scenario.CountRequiredSwitches(role))
	if role == scenario.Router {
		count += spareRouterCount
	}
	ranks := newZipf(len(pool), p.Scenario.Fleet.GatewaySkew)
	for _, tenant := range p.fleet.networks {
		for range min(count, len(pool)) {
			id, found := findUnused(pool, ranks.drawRank(p.random), p.addPartners(tenant.switchIDs[role]))
			if !found {
				break
			}
			tenant.switchIDs[role] = append(tenant.switchIDs[role], id)
			if p.random.Float64() >= p.Scenario.Fleet.UnlistedShare || role == scenario.Gateway {
				for _, listedID := range p.addPartners([]string{id}) {
					tenant.listSwitch(listedID, role == scenario.Gateway)
				}
			}
		}
	}
}

// findUnused returns the first element of pool from startIndex on, cyclically, that is not in used.
func findUnused(pool []string, startIndex int, used []string) (id string, found bool) {
	for offset := range pool {
		if id := pool[(startIndex+offset)%len(pool)]; !slices.Contains(used, id) {
			return id, true
		}
	}
	return "", false
}

// drawSwitch returns a switch with role that is not in used, nor a partner of one that is: one of tenant's if
// possible, else one of the fleet's, else a new one named fallbackID.
func (p *Plan) drawSwitch(tenant *network, role scenario.Role, used []string, fallbackID string) string {
	used = p.addPartners(used)
	pools := [][]string{tenant.switchIDs[role]}
	if p.fleet != nil {
		pools = append(pools, p.fleet.switchIDs[role])
	}
	for _, pool := range pools {
		if id, found := findUnused(pool, p.random.IntN(max(1, len(pool))), used); found {
			return id
		}
	}
	id := fallbackID
	for number := 2; slices.Contains(used, id); number++ {
		id = fmt.Sprintf("%s-%d", fallbackID, number)
	}
	return p.ensureSwitch(id, role).ID
}
