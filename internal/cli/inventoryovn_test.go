package cli

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/storage/inventory"
	inventorytable "github.com/curiocloud/hoptrace/internal/storage/inventory/table"
	"github.com/curiocloud/hoptrace/internal/testutil/apitest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
	"github.com/curiocloud/hoptrace/proto/hoptrace/v1/hoptracev1connect"
)

// checkingInventory refuses what a controller would, and counts the NICs that it accepts.
type checkingInventory struct {
	hoptracev1connect.UnimplementedInventoryServiceHandler
	nicCount atomic.Int64
}

func (c *checkingInventory) ImportInventory(_ context.Context, stream *connect.ClientStream[pb.ImportInventoryRequest]) (*connect.Response[pb.ImportInventoryResponse], error) {
	checker, nicCount := inventory.NewChecker("entry"), 0
	for stream.Receive() {
		if err := checker.CheckEntries(stream.Msg().GetEntries()); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		nicCount += len(stream.Msg().GetEntries().GetNics())
	}
	c.nicCount.Store(int64(nicCount))
	return connect.NewResponse(&pb.ImportInventoryResponse{}), errors.Join(stream.Err(), checker.Finish())
}

func (c *checkingInventory) UpdateInventory(_ context.Context, request *connect.Request[pb.UpdateInventoryRequest]) (*connect.Response[pb.UpdateInventoryResponse], error) {
	if count := countEntries(request.Msg.GetPut()) + countEntries(request.Msg.GetRemove()); count == 0 || count > inventorytable.MaxUpdateEntryCount {
		return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("put and remove have %d entries", count))
	}
	c.nicCount.Add(int64(len(request.Msg.GetPut().GetNics()) - len(request.Msg.GetRemove().GetNics())))
	return connect.NewResponse(&pb.UpdateInventoryResponse{}), nil
}

func formatPortRows(first, count int, addresses string) string {
	var rows []string
	for index := first; index < first+count; index++ {
		rows = append(rows, fmt.Sprintf(`"p%d": {"new": {"logical_port": "p%[1]d", "chassis": ["uuid", "c"], "datapath": ["uuid", "d"], "mac": %q}}`, index, addresses))
	}
	return strings.Join(rows, ",")
}

// startSouthbound serves one connection with the ports initialRows, and then an update for each text from changedRows.
func startSouthbound(t *testing.T, initialRows string, changedRows <-chan string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testrequire.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		socket, err := listener.Accept()
		if err != nil {
			return
		}
		defer socket.Close()
		var request struct{ Method string }
		for decoder := json.NewDecoder(socket); decoder.Decode(&request) == nil && request.Method == "transact"; {
			fmt.Fprint(socket, `{"id": "request", "result": [{"rows": [{"name": "OVN_Southbound", "connected": true}]}]}`)
		}
		fmt.Fprintf(socket, `{"id": "request", "result": {"Chassis": {"c": {"new": {"name": "hv1"}}}, "Encap": {"e": {"new": {"chassis_name": "hv1", "ip": "192.0.2.1"}}},
			"Datapath_Binding": {"d": {"new": {"external_ids": ["map", [["name", "blue"]]]}}}, "Port_Binding": {%s}}}`, initialRows)
		for rows := range changedRows {
			fmt.Fprintf(socket, `{"id": null, "method": "update", "params": [null, {"Port_Binding": {%s}}]}`, rows)
		}
	}()
	return "tcp:" + listener.Addr().String()
}

func TestImportOVNKeepsFollowing(t *testing.T) {
	const addresses = "02:00:00:00:00:01 10.0.0.1"
	for name, test := range map[string]struct {
		changedRows, expectedNotice string
		expectedNICCount            int64
		losesController             bool
	}{
		"port without an address": {formatPortRows(1, 1, "unknown") + "," + formatPortRows(2, 1, addresses), `Skipped NIC "p1/eth0"`, 2, false},
		"change of 150 ports":     {formatPortRows(1, 150, addresses), "", 151, false},
		"lost controller":         {formatPortRows(1, 1, addresses), "", 2, true},
	} {
		t.Run(name, func(t *testing.T) {
			stored, mux := &checkingInventory{}, http.NewServeMux()
			mux.Handle("/", apitest.NewService().NewHandler())
			mux.Handle(hoptracev1connect.NewInventoryServiceHandler(stored))
			var importHost, lostHost atomic.Pointer[string]
			handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if host := lostHost.Load(); host != nil && *host == request.Host {
					panic(http.ErrAbortHandler)
				}
				if request.URL.Path == hoptracev1connect.InventoryServiceImportInventoryProcedure {
					importHost.Store(&request.Host)
				}
				mux.ServeHTTP(writer, request)
			})
			useServer(t, handler)
			t.Setenv("HOPTRACE_SERVER", os.Getenv("HOPTRACE_SERVER")+","+apitest.StartServer(t, handler).URL)
			waitForNICCount := func(expected int64) {
				for deadline := time.Now().Add(20 * time.Second); stored.nicCount.Load() != expected; time.Sleep(10 * time.Millisecond) {
					if time.Now().After(deadline) {
						t.Errorf("the inventory has %d NICs, expected %d", stored.nicCount.Load(), expected)
						return
					}
				}
			}
			changedRows := make(chan string, 1)
			defer close(changedRows)
			address := startSouthbound(t, formatPortRows(0, 1, addresses), changedRows)
			ctx, cancel := context.WithCancel(t.Context())
			var follower sync.WaitGroup
			var finished result
			follower.Go(func() { finished = runWithInput(ctx, "", "inventory", "import-ovn", address, "--follow") })
			if waitForNICCount(1); test.losesController {
				lostHost.Store(importHost.Load())
			}
			changedRows <- test.changedRows
			waitForNICCount(test.expectedNICCount)
			cancel()
			follower.Wait()
			if !strings.Contains(finished.errors, test.expectedNotice) || strings.Contains(finished.errors, "Importing again") {
				t.Errorf("the notices are %q, expected %q and no failure", finished.errors, test.expectedNotice)
			}
		})
	}
}
