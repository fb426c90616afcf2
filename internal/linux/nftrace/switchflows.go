package nftrace

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/curiocloud/hoptrace/internal/ovs/openflow"
)

// flowTimeout bounds the wait for a paused ovs-vswitchd, which holds up the refresh.
const flowTimeout = time.Second

// ovnBridgeSocket is that of OVN's default integration bridge.
const ovnBridgeSocket = "br-int.mgmt"

// readSwitchFlows finds the flows of Open vSwitch that match the agent's bits of pkt_mark.
func (f *MarkReaderFinder) readSwitchFlows(ctx context.Context) (err error) {
	var paths []string
	if f.SwitchDirectory != "" {
		paths, err = filepath.Glob(filepath.Join(f.SwitchDirectory, "*.mgmt"))
	}
	usesByPath := map[string][]markUse{}
	for _, path := range paths {
		values, listError := openflow.ListMarkValues(ctx, path, f.SocketMarkMask)
		if listError != nil {
			usesByPath[path], err = f.flowUses[path], errors.Join(err, fmt.Errorf("list the flows at %s: %w", path, listError))
			continue
		}
		var use markUse
		for _, value := range values {
			use.addComparison(value, f.SocketMarkMask, false)
		}
		usesByPath[path] = appendUse(nil, "a flow of Open vSwitch at "+path, use)
	}
	f.flowUses = usesByPath
	return err
}

// readSwitchWrites returns the bits of pkt_mark that the actions of the bridges in flowUses can set while they keep the agent's.
// A bridge that cannot be read has its previous result, or else all bits.
func (f *MarkReaderFinder) readSwitchWrites(ctx context.Context) (mergedBits uint32, err error) {
	bitsByPath := map[string]uint32{}
	for path := range f.flowUses {
		// OVN writes only the whole field. Its logical flows, which can be too many to list at each refresh, have cookies.
		bits, listError := openflow.FindMergedMarkBits(ctx, path, f.SocketMarkMask, f.UsesOVN && filepath.Base(path) == ovnBridgeSocket)
		if listError != nil {
			var isKnown bool
			if bits, isKnown = f.flowMergedBits[path]; !isKnown {
				bits = ^uint32(0)
			}
			err = errors.Join(err, fmt.Errorf("list the actions at %s: %w", path, listError))
		}
		bitsByPath[path], mergedBits = bits, mergedBits|bits
	}
	f.flowMergedBits = bitsByPath
	return mergedBits, err
}
