package linux

import (
	"context"
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// unblockRateLimits removes the agent's clsact qdisc from each interface on which Open vSwitch has an ingress rate limit.
// Open vSwitch needs an ingress qdisc for that, which a clsact qdisc excludes, and reports the failure only in its log.
// Before Linux 6.6 such an interface then has no hooks until the limit ends.
func (d *datapath) unblockRateLimits(ctx context.Context) error {
	if !hasKernelDatapath() {
		return nil
	}
	names, err := d.config.ovnHost.ListPolicedInterfaces(ctx)
	for _, name := range names {
		link, linkError := netlink.LinkByName(name)
		if linkError != nil {
			continue // An interface of Open vSwitch need not exist in the kernel.
		}
		isRemoved, qdiscError := bpf.ReplaceClsact(link.Attrs().Index, bpf.FallbackFilterName, hooks.ProbeFilterName)
		if qdiscError != nil {
			err = errors.Join(err, fmt.Errorf("unblock the rate limit of %s: %w", name, qdiscError))
		}
		if isRemoved {
			d.logger.Warn("removed the agent's clsact qdisc, which excludes the ingress policing of Open vSwitch", "interface", name)
			d.needsReconfiguration = true
		}
	}
	// Open vSwitch tries a rate limit again only when it applies its configuration.
	if d.needsReconfiguration {
		requestError := d.config.ovnHost.RequestReconfiguration(ctx)
		d.needsReconfiguration, err = requestError != nil, errors.Join(err, requestError)
	}
	return err
}
