package nftrace

import (
	"context"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

const (
	exemptionTable  = "inet hoptrace_exemption"
	removeExemption = "add table " + exemptionTable + "\ndelete table " + exemptionTable + "\n"
)

// exemptionRules has the parameters FAMILY, TYPE, ADDRESSES and PORT. A connection enters FAMILY_attempted with its first
// SYN, and FAMILY_exempt with its second. Exempting every connection was rejected: a firewall that accepts only tracked
// connections would then refuse those for which the table has an entry.
const exemptionRules = `table ` + exemptionTable + ` {
	set FAMILY_attempted { type TYPE . inet_service; flags dynamic; timeout 5s; size 4096; }
	set FAMILY_exempt { type TYPE . inet_service; flags dynamic; timeout 2m; size 4096; }
	chain FAMILY_requests {
		type filter hook prerouting priority raw;
		tcp dport != PORT return
		FAMILY daddr != { ADDRESSES } return
		tcp flags & (syn | ack) == syn FAMILY saddr . tcp sport @FAMILY_attempted update @FAMILY_exempt { FAMILY saddr . tcp sport }
		tcp flags & (syn | ack) == syn add @FAMILY_attempted { FAMILY saddr . tcp sport }
		FAMILY saddr . tcp sport @FAMILY_exempt meta l4proto tcp notrack update @FAMILY_exempt { FAMILY saddr . tcp sport }
	}
	chain FAMILY_replies {
		type filter hook output priority raw;
		tcp sport PORT FAMILY daddr . tcp dport @FAMILY_exempt notrack
	}
}
`

// InstallExemption exempts a TCP connection to port at one of addresses from connection tracking once it repeats its SYN.
func InstallExemption(ctx context.Context, addresses []netip.Addr, port uint16) error {
	commands := removeExemption
	for _, family := range []struct {
		name, addressType string
		bitCount          int
	}{{"ip", "ipv4_addr", 32}, {"ip6", "ipv6_addr", 128}} {
		var texts []string
		for _, address := range addresses {
			if address.BitLen() == family.bitCount {
				texts = append(texts, address.String())
			}
		}
		if slices.Sort(texts); len(texts) > 0 {
			commands += strings.NewReplacer("FAMILY", family.name, "TYPE", family.addressType, "ADDRESSES", strings.Join(texts, ", "), "PORT", fmt.Sprint(port)).Replace(exemptionRules)
		}
	}
	_, err := runNFT(ctx, commands)
	return err
}

// RemoveExemption undoes InstallExemption. It changes nothing if there is none.
func RemoveExemption(ctx context.Context) error {
	if _, err := runNFT(ctx, "list table "+exemptionTable); err != nil {
		return err
	}
	_, err := runNFT(ctx, removeExemption)
	return err
}
