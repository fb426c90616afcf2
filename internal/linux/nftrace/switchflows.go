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

// readSwitchFlows finds the flows of Open vSwitch that match the agent's bits of pkt_mark.
func (f *MarkReaderFinder) readSwitchFlows(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, flowTimeout)
	defer cancel()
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
