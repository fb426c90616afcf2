package ovn

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// maxCachedFlowCount bounds the logical flows that an Explainer remembers.
const maxCachedFlowCount = 4096

var emptySet = json.RawMessage(`["set",[]]`)

// findLogicalFlow returns the zero logicalFlow if matched stems from another kind of row.
func (e *Explainer) findLogicalFlow(ctx context.Context, state *localState, matched matchedFlow) (logicalFlow, error) {
	// Each OpenFlow flow of a logical flow matches its datapath.
	if cached, found := e.logicalFlows[matched]; found || matched.datapathKey == "" {
		return cached, nil
	}
	c, err := state.dialSouthbound(ctx)
	if err != nil {
		return logicalFlow{}, err
	}
	defer c.close()
	found, err := selectLogicalFlow(c, matched)
	if err != nil {
		return logicalFlow{}, err
	}
	if e.logicalFlows == nil || len(e.logicalFlows) == maxCachedFlowCount {
		e.logicalFlows = map[matchedFlow]logicalFlow{}
	}
	e.logicalFlows[matched] = found
	return found, nil
}

// selectLogicalFlow searches for the cookie of matched, which is the first 32 bits of a UUID. The server cannot, so it lists
// the IDs with the priority: of the flows that datapaths share, and of those of the datapath of matched. The flows of all
// datapaths are too many, because northd makes several for each port. A condition on table_id was rejected: the OpenFlow
// table at which the egress pipeline starts changes between releases of OVN.
func selectLogicalFlow(c *connection, matched matchedFlow) (logicalFlow, error) {
	datapaths, err := selectDatapath[rowID[datapathBinding]](c, matched.datapathKey)
	if len(datapaths) == 0 {
		return logicalFlow{}, err
	}
	var candidates []rowID[logicalFlow]
	for _, owner := range []json.RawMessage{emptySet, datapaths[0].UUID.encode()} {
		listed, err := selectRows[rowID[logicalFlow]](c, southboundDatabase, whereEqual("priority", encode(matched.priority)), whereEqual("logical_datapath", owner))
		if err != nil {
			return logicalFlow{}, err
		}
		candidates = append(candidates, listed...)
	}
	prefix := fmt.Sprintf("%08x", matched.cookie)
	candidates = slices.DeleteFunc(candidates, func(candidate rowID[logicalFlow]) bool { return !strings.HasPrefix(string(candidate.UUID), prefix) })
	if len(candidates) != 1 {
		return logicalFlow{}, nil
	}
	flows, err := selectByID[logicalFlow](c, southboundDatabase, candidates[0].UUID)
	if len(flows) == 0 {
		return logicalFlow{}, err
	}
	return flows[0], nil
}

// selectDatapath returns the row of Datapath_Binding whose tunnel key is datapathKey, in hexadecimal, if that exists.
func selectDatapath[Row row](c *connection, datapathKey string) ([]Row, error) {
	tunnelKey, err := strconv.ParseUint(datapathKey, 16, 32)
	if err != nil {
		return nil, fmt.Errorf("parse the metadata of a flow: %w", err)
	}
	return selectRows[Row](c, southboundDatabase, whereEqual("tunnel_key", encode(tunnelKey)))
}
