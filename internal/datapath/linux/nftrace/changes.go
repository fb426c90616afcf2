package nftrace

import (
	"context"
	"errors"
	"fmt"

	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// changeGroups has the multicast groups of each netlink protocol that announce a possible reader of skb->mark.
var changeGroups = map[int][]uint{
	unix.NETLINK_NETFILTER: {unix.NFNLGRP_NFTABLES},
	unix.NETLINK_ROUTE:     {unix.RTNLGRP_TC, unix.RTNLGRP_IPV4_RULE, unix.RTNLGRP_IPV6_RULE},
	unix.NETLINK_XFRM:      {nl.XFRMNLGRP_POLICY},
}

// WatchChanges calls notify after each change of nftables, a tc filter, a routing rule or an xfrm policy, until ctx ends. It also
// calls it after each subscription, for earlier changes. Calls may be concurrent.
func WatchChanges(ctx context.Context, notify func()) error {
	group, ctx := errgroup.WithContext(ctx)
	for protocol, groups := range changeGroups {
		group.Go(func() error {
			socket, err := nl.Subscribe(protocol, groups...)
			if errors.Is(err, unix.EPROTONOSUPPORT) {
				return nil // The kernel lacks the subsystem.
			} else if err != nil {
				return fmt.Errorf("subscribe to the groups %v of netlink protocol %d: %w", groups, protocol, err)
			}
			context.AfterFunc(ctx, socket.Close)
			for ctx.Err() == nil {
				notify()
				// The content does not matter, and an overflow of the socket means a change too.
				_, _, _ = socket.Receive()
			}
			return nil
		})
	}
	return group.Wait()
}
