package ovntest

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// checkDropHistory follows the traces of tracedFlows. Each VM has had packets denied at its own host.
func (c *cloud) checkDropHistory() {
	for switchID, expectedPorts := range map[string][]string{"hv1": {"vm1/eth0>"}, "hv2": {">vm2/eth0", ">vm3/eth0"}} {
		var history *pb.DropHistory
		// The emulated machine can stall for longer than a collector waits for an agent.
		c.waitUntil("the agent of "+switchID+" answers", func() error {
			output, runError := c.hosts[0].runCommand("hoptrace drops --retry-timeout 150s -o json --switch " + switchID)
			response := &pb.ListDropsResponse{}
			if err := protojson.Unmarshal([]byte(output), response); err != nil {
				return errors.Join(runError, err)
			}
			if history = response.GetHistories()[0]; history.GetGaps()[0].GetCause() == pb.DropGapCause_gap_unreachable {
				return fmt.Errorf("its history is {%v}", history)
			}
			return nil
		})
		c.Logf("the drops of %s: {%v}", switchID, history)
		if !*reportsDrops {
			if len(history.GetSeries()) > 0 || history.GetGaps()[0].GetCause() != pb.DropGapCause_gap_unsupported {
				c.Errorf("%s has a drop history, although the kernel does not show the drops", switchID)
			}
			continue
		}
		if !slices.ContainsFunc(history.GetGaps(), func(gap *pb.DropGap) bool { return gap.GetCause() == pb.DropGapCause_gap_user_space_drops }) {
			c.Errorf("the drops of %s are not reported as partial", switchID)
		}
		for _, ports := range expectedPorts {
			if !slices.ContainsFunc(history.GetSeries(), func(series *pb.DropSeries) bool { return series.GetFromPort()+">"+series.GetToPort() == ports }) {
				c.Errorf("the drops of %s have no series %s", switchID, ports)
			}
		}
	}
}
