package ovn

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func formatStatusRow(isConnected bool, index int) string {
	return fmt.Sprintf(`{"name": "OVN_Southbound", "connected": %t, "cid": ["uuid", "c"], "index": %d}`, isConnected, index)
}

// startMember serves one chassis, chassisName, as a member of a cluster. It reports status to a query and laterStatus to a
// monitor. It accepts connections and answers nothing if status is empty.
func startMember(t *testing.T, chassisName, status, laterStatus string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	var group sync.WaitGroup
	t.Cleanup(func() {
		_ = listener.Close()
		group.Wait()
	})
	serve := func(socket net.Conn) {
		defer socket.Close()
		var request message
		for decoder := json.NewDecoder(socket); decoder.Decode(&request) == nil; {
			switch {
			case status == "":
			case request.Method == "transact":
				fmt.Fprintf(socket, `{"id": %s, "result": [{"rows": [%s]}]}`, request.ID, status)
			case strings.Contains(string(request.Params), "_Server"):
				fmt.Fprintf(socket, `{"id": %s, "result": {"Database": {"d": {"new": %s}}}}`, request.ID, status)
				fmt.Fprintf(socket, `{"id": null, "method": "update", "params": ["_Server", {"Database": {"d": {"new": %s}}}]}`, laterStatus)
			default:
				fmt.Fprintf(socket, `{"id": %s, "result": {"Chassis": {"c": {"new": {"name": %q}}}, "Encap": {"e": {"new": {"chassis_name": %[2]q, "ip": "192.0.2.1"}}}}}`,
					request.ID, chassisName)
			}
		}
	}
	group.Go(func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			group.Go(func() { serve(socket) })
		}
	})
	return "tcp:" + listener.Addr().String()
}

func TestInventoryIsReadOnlyFromACurrentServer(t *testing.T) {
	t.Parallel()
	current := formatStatusRow(true, 9)
	for name, status := range map[string]string{"paused": "", "isolated": formatStatusRow(false, 9), "stale": formatStatusRow(true, 7)} {
		southbound := Remote{Addresses: startMember(t, name, status, status) + "," + startMember(t, "current", current, current), Position: &ClusterPosition{"c", 8}}
		err := FollowInventory(t.Context(), southbound, Remote{}, 7444, func(entries *pb.InventoryEntries, _ string) error {
			return errors.New(entries.GetSwitches()[0].GetId())
		})
		if err.Error() != "current" {
			t.Errorf("the first server is %s: the result is %q, expected the chassis of the second", name, err)
		}
	}
}

func TestFollowingEndsWhenTheServerLosesItsCluster(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	southbound := Remote{Addresses: startMember(t, "hv1", formatStatusRow(true, 9), formatStatusRow(false, 9))}
	if err := FollowInventory(ctx, southbound, Remote{}, 7444, func(_ *pb.InventoryEntries, _ string) error { return nil }); !strings.Contains(err.Error(), "not connected to its cluster") {
		t.Errorf("error = %v, expected the loss of the cluster", err)
	}
}
