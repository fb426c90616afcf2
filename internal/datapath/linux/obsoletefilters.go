package linux

import (
	"fmt"
	"slices"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
)

// obsoleteFilterName is the tc filter that release 0.3.0 leaves at the ingress of Open vSwitch's Geneve interface. It rewrites
// the tunnel metadata of a marked packet, which Open vSwitch then drops unless it has a cached flow.
const obsoleteFilterName = "hoptrace-marks"

// removeObsoleteFilters deletes that filter from each tunnel interface. It also deletes the ingress program of an agent that
// was killed before Linux 6.6, which may be of that release.
func (c *config) removeObsoleteFilters() error {
	links, err := listLinks()
	if err != nil {
		return err
	}
	for _, link := range links {
		name := link.Attrs().Name
		if link.Type() != "geneve" && !slices.Contains(c.tunnelInterfaces, name) {
			continue
		}
		if err := bpf.RemoveIngressFilters(link.Attrs().Index, obsoleteFilterName, bpf.FallbackFilterName); err != nil {
			return fmt.Errorf("remove the tc filters of an earlier agent from %s: %w", name, err)
		}
	}
	return nil
}
