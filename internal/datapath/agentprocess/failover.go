package agentprocess

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/curiocloud/hoptrace/internal/datapath/agentprocess/echo"
)

// readFailoverFile reads lines of a switch ID, its tunnel address and its own address. An empty path has none.
func readFailoverFile(path string) (members []echo.Member, err error) {
	if path == "" {
		return nil, nil
	}
	known := map[string]echo.Member{}
	err = ReadLines("failover-file", path, func(fields []string) error {
		if len(fields) != 3 {
			return fmt.Errorf("is %.80q, expected a switch ID, its tunnel address and its own address", strings.Join(fields, " "))
		}
		shared, sharedErr := netip.ParseAddr(fields[1])
		own, ownErr := netip.ParseAddr(fields[2])
		member := echo.Member{SwitchID: fields[0], SharedAddress: shared.Unmap(), OwnAddress: own.Unmap()}
		earlier, found := known[member.SwitchID]
		switch err := errors.Join(sharedErr, ownErr); {
		case err != nil:
			return fmt.Errorf("has an invalid address: %w", err)
		case member.SharedAddress == member.OwnAddress || member.SharedAddress.Is4() != member.OwnAddress.Is4():
			return fmt.Errorf("has the addresses %s and %s, expected two different ones of one family", shared, own)
		case found && earlier != member:
			return fmt.Errorf("describes %q, as an earlier line does", member.SwitchID)
		case !found:
			known[member.SwitchID], members = member, append(members, member)
		}
		return nil
	})
	return members, err
}

// startResponders answers echoes at each of --shared-address until ctx ends.
func (o *Options) startResponders(ctx context.Context, group *errgroup.Group) error {
	for _, text := range o.sharedAddresses {
		address, err := netip.ParseAddr(text)
		if err != nil {
			return fmt.Errorf("--shared-address is %q, expected an IP address", text)
		}
		responder, err := echo.Listen(ctx, address, o.switchID)
		if err != nil {
			return fmt.Errorf("--shared-address: %w", err)
		}
		group.Go(func() error { return responder.Run(ctx) })
	}
	return nil
}
