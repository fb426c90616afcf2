package linux

import (
	"strings"

	"github.com/vishvananda/netlink"
)

// maxNamedGroupCount bounds the interfaces that describeMulticastGroups names.
const maxNamedGroupCount = 3

// describeMulticastGroups names the VXLAN interfaces that flood to a multicast group, or returns "". Only packets for a peer get a mark.
func describeMulticastGroups() string {
	links, _ := listLinks() // The refresh reports this error.
	var clauses []string
	for _, link := range links {
		if vxlan, isVXLAN := link.(*netlink.Vxlan); isVXLAN && vxlan.Group.IsMulticast() && len(clauses) < maxNamedGroupCount {
			clauses = append(clauses, vxlan.Name+" floods to the multicast group "+vxlan.Group.String())
		}
	}
	return strings.Join(clauses, ", ")
}
