package nftrace

import (
	"errors"
	"fmt"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// readPolicies finds the xfrm policies that select packets by the agent's bits. A marked packet would miss one, and be sent
// without its encryption (xfrm_policy_match).
func (f *MarkReaderFinder) readPolicies() error {
	policies, err := netlink.XfrmPolicyList(netlink.FAMILY_ALL)
	if errors.Is(err, unix.EPROTONOSUPPORT) {
		return nil // The kernel has no xfrm.
	} else if err != nil {
		return fmt.Errorf("list the xfrm policies: %w", err)
	}
	f.policyUses = nil
	for _, policy := range policies {
		if policy.Mark != nil && policy.Mark.Mask&f.SocketMarkMask != 0 {
			var use markUse
			use.addComparison(policy.Mark.Value, f.SocketMarkMask, false)
			f.policyUses = appendUse(f.policyUses, fmt.Sprintf("the xfrm policy with index %d", policy.Index), use)
		}
	}
	return nil
}
