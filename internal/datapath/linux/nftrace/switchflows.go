package nftrace

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/curiocloud/hoptrace/internal/datapath/ovs/openflow"
)

// flowTimeout bounds the wait for a paused ovs-vswitchd, which holds up the refresh.
const flowTimeout = time.Second

// ovnBridgeSocket is that of OVN's default integration bridge.
const ovnBridgeSocket = "br-int.mgmt"

// flowsPerListing bounds the mean number of flows of a bridge whose actions one call of FindReader lists.
const flowsPerListing = 5000

// bridgeUses is what the flows of one bridge do with the agent's bits. Each use is kept while it cannot be read.
type bridgeUses struct {
	matchUse, actionUse markUse
	// skipCount is the number of calls that list no actions, because the bridge has many flows.
	skipCount int
}

// readSwitchFlows finds the flows of Open vSwitch that match, read or keep the agent's bits of pkt_mark.
func (f *MarkReaderFinder) readSwitchFlows(ctx context.Context) (err error) {
	var paths []string
	if f.SwitchDirectory != "" {
		paths, err = filepath.Glob(filepath.Join(f.SwitchDirectory, "*.mgmt"))
	}
	bridges := map[string]*bridgeUses{}
	for _, path := range paths {
		if bridges[path] = f.bridges[path]; bridges[path] == nil {
			bridges[path] = &bridgeUses{actionUse: markUse{rule: "a flow at " + path + ", which has not been listed yet,", isReader: true}}
		}
		err = errors.Join(err, f.readMatches(ctx, path, bridges[path]))
	}
	// The actions come last, because a large bridge can take all of the timeout.
	for _, path := range paths {
		err = errors.Join(err, f.readActions(ctx, path, bridges[path]))
	}
	f.bridges = bridges
	return err
}

func (f *MarkReaderFinder) readMatches(ctx context.Context, path string, bridge *bridgeUses) error {
	values, err := openflow.ListMarkValues(ctx, path, f.SocketMarkMask)
	if err != nil {
		return fmt.Errorf("list the flows at %s: %w", path, err)
	}
	bridge.matchUse = markUse{rule: "a flow of Open vSwitch at " + path}
	for _, value := range values {
		bridge.matchUse.addComparison(value, f.SocketMarkMask, false)
	}
	return nil
}

func (f *MarkReaderFinder) readActions(ctx context.Context, path string, bridge *bridgeUses) error {
	if bridge.skipCount > 0 {
		bridge.skipCount--
		return nil
	}
	// OVN only writes the whole field. Its logical flows, which can be too many to list at each refresh, have cookies.
	actions, err := openflow.FindMarkActions(ctx, path, f.SocketMarkMask, f.UsesOVN && filepath.Base(path) == ovnBridgeSocket)
	if bridge.skipCount = actions.FlowCount / flowsPerListing; err != nil {
		return fmt.Errorf("list the actions at %s: %w", path, err)
	}
	bridge.actionUse = markUse{rule: "an action of Open vSwitch at " + path, isReader: actions.ReadsMask, mergedBits: actions.MergedBits}
	return nil
}
