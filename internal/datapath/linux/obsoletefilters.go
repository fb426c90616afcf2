package linux

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cilium/ebpf"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// obsoleteFilterName is the tc filter that release 0.3.0 leaves at the ingress of Open vSwitch's Geneve interface. It rewrites
// the tunnel metadata of a marked packet, which Open vSwitch then drops unless it has a cached flow.
const obsoleteFilterName = "hoptrace-marks"

// obsoleteLinkNames are the interfaces in which release 0.4.0 splits TCP buffers, and which it leaves if it is killed.
var obsoleteLinkNames = []string{"hoptrace-split", "hoptrace-out"}

// removeObsoleteFilters deletes that filter from each tunnel interface, those interfaces, and the probe filters of interfaces that are no
// underlay. It also deletes the ingress program of an agent that was killed before Linux 6.6, which may be of release 0.3.0.
func (c *config) removeObsoleteFilters() error {
	links, err := listLinks()
	if err != nil {
		return err
	}
	for _, link := range links {
		name := link.Attrs().Name
		if slices.Contains(obsoleteLinkNames, name) {
			_ = netlink.LinkDel(link) // The first ends with the second, and neither gets a packet.
			continue
		}
		// The filter would erase the marks that arrive unseen by an interface which is no longer listed.
		if !slices.Contains(c.underlayInterfaces, name) {
			if err := bpf.RemovePersistentPrograms(link, hooks.ProbeFilterName); err != nil && !errors.Is(err, unix.ENODEV) {
				return fmt.Errorf("remove the probe filter of an earlier agent from %s: %w", name, err)
			}
		}
		if link.Type() != "geneve" && !slices.Contains(c.tunnelInterfaces, name) {
			continue
		}
		if err := bpf.RemoveIngressFilters(link.Attrs().Index, obsoleteFilterName, bpf.FallbackFilterName); err != nil {
			return fmt.Errorf("remove the tc filters of an earlier agent from %s: %w", name, err)
		}
	}
	return nil
}

// listOwnProgramIDs returns the IDs of the agent's tc programs, and of the probe filters that an earlier agent has left.
func (d *datapath) listOwnProgramIDs() ([]ebpf.ProgramID, error) {
	ids, err := d.hooks.ListProgramIDs()
	links, listError := listLinks()
	for _, link := range links {
		ids = append(ids, bpf.ListPersistentProgramIDs(link, hooks.ProbeFilterName)...)
	}
	return ids, errors.Join(err, listError)
}
