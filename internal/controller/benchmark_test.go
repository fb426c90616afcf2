package controller_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/controller"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var fleetVMCount = flag.Int("vm-count", 3_000_000, "VMs in BenchmarkFleet")

const (
	fleetSwitchCount  = 40600
	fleetNetworkCount = 100000
)

func formatFleetAddress(vmIndex int) string {
	return fmt.Sprintf("10.%d.0.%d", vmIndex%7, vmIndex/fleetNetworkCount+1)
}

// generateFleet returns an inventory in JSON Lines or CSV. A fifth of the VMs have a public address.
func generateFleet(asJSON bool) []byte {
	var file bytes.Buffer
	formats := [3]string{"switch,host-%d,172.16.%d.%d:7400\n", "network,net-%d,,tenant-%d,host-%d,host-%d\n", "nic,,,,,,vm-%d,eth0,host-%d,net-%d,%s,%s\n"}
	if asJSON {
		formats = [3]string{
			`{"kind":"switch","id":"host-%d","agent_address":"172.16.%d.%d:7400"}` + "\n",
			`{"kind":"network","id":"net-%d","tenant":"tenant-%d","router_ids":["host-%d"],"gateway_ids":["host-%d"]}` + "\n",
			`{"kind":"nic","vm":"vm-%d","name":"eth0","switch_id":"host-%d","network_id":"net-%d","addresses":["%s"],"public_addresses":"%s"}` + "\n",
		}
	} else {
		file.WriteString("kind,id,agent_address,tenant,router_ids,gateway_ids,vm,name,switch_id,network_id,addresses,public_addresses\n")
	}
	for index := range fleetSwitchCount {
		fmt.Fprintf(&file, formats[0], index, index/256, index%256)
	}
	for index := range fleetNetworkCount {
		fmt.Fprintf(&file, formats[1], index, index/2, rand.IntN(300), 300+rand.IntN(300))
	}
	for index := range *fleetVMCount {
		publicAddress := ""
		if index%5 == 0 {
			publicAddress = fmt.Sprintf("100.%d.%d.%d", 64+index>>16, index>>8&255, index&255)
		}
		fmt.Fprintf(&file, formats[2], index, rand.IntN(fleetSwitchCount), index%fleetNetworkCount, formatFleetAddress(index), publicAddress)
	}
	return file.Bytes()
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureLoad submits traces in an open loop while work runs. Each gets its verdict a second later, with a client
// waiting for it.
func measureLoad(b *testing.B, server *testServer, tracesPerSecond int, work func()) {
	ctx, cancel := context.WithCancel(b.Context())
	var clients sync.WaitGroup
	var mutex sync.Mutex
	latencies := map[string][]time.Duration{}
	record := func(name string, startTime time.Time, err error) {
		if err != nil {
			b.Error(err)
		}
		mutex.Lock()
		defer mutex.Unlock()
		latencies[name] = append(latencies[name], time.Since(startTime))
	}
	runClient := func(dueTime time.Time) {
		index := rand.IntN(*fleetVMCount)
		request := newRequest(fmt.Sprint("vm-", index), formatFleetAddress(index), formatFleetAddress((index+fleetNetworkCount)%*fleetVMCount))
		trace, err := server.createTrace(b.Context(), request, fmt.Sprint(rand.Uint64()))
		if record("ack", dueTime, err); err != nil {
			return
		}
		commitTime := time.Now().Add(time.Second)
		clients.Go(func() {
			time.Sleep(time.Until(commitTime))
			record("commit", commitTime, server.commitVerdict(b.Context(), trace))
		})
		_, err = server.getTrace(b.Context(), trace.GetId(), time.Minute)
		record("commit-and-read", commitTime, err)
	}
	startTime, startCPUTime := time.Now(), readCPUTime(b)
	clients.Go(func() {
		for dueTime := startTime; ctx.Err() == nil; dueTime = dueTime.Add(time.Second / time.Duration(tracesPerSecond)) {
			time.Sleep(time.Until(dueTime))
			submitTime := dueTime
			clients.Go(func() { runClient(submitTime) })
		}
	})
	work()
	workDuration := time.Since(startTime)
	cancel()
	clients.Wait()
	b.ReportMetric(float64(workDuration), "ns/op")
	b.ReportMetric((readCPUTime(b)-startCPUTime).Seconds()/workDuration.Seconds(), "cores")
	for name, durations := range latencies {
		slices.Sort(durations)
		b.ReportMetric(durations[len(durations)/2].Seconds()*1000, name+"-p50-ms")
		b.ReportMetric(durations[len(durations)*99/100].Seconds()*1000, name+"-p99-ms")
	}
}

// BenchmarkFleet measures submissions, imports and updates with a full inventory. The client, the controller and one
// etcd member share the process. Run it with -benchtime 1x.
func BenchmarkFleet(b *testing.B) {
	etcd, client := storetest.StartServer(b, storetest.NewConfig(b))
	server := startController(b, controller.Config{Store: storetest.Open(b, client), Limits: controller.DefaultLimits()})
	server.store = storetest.Open(b, client) // Verdicts come from a collector, which batches its own writes.
	requireNoError(b, server.importFile(b.Context(), bytes.NewReader(generateFleet(false))))
	fmt.Printf("%d VMs: database %d MiB in use\n", *fleetVMCount, etcd.Server.Backend().SizeInUse()>>20)
	for _, tracesPerSecond := range []int{170, 1000} {
		b.Run(fmt.Sprint("submit-", tracesPerSecond), func(b *testing.B) {
			measureLoad(b, server, tracesPerSecond, func() { time.Sleep(5 * time.Second) })
		})
	}
	b.Run("switch-tenants", func(b *testing.B) {
		measureLoad(b, server, 170, func() {
			for index := range 6 { // The first call builds the index.
				startTime := time.Now()
				response, err := server.inventory.ListSwitchTenants(b.Context(), connect.NewRequest(&pb.ListSwitchTenantsRequest{SwitchId: fmt.Sprint("host-", 200*index)}))
				requireNoError(b, err)
				fmt.Printf("%d tenants in %s\n", len(response.Msg.GetTenants()), time.Since(startTime))
			}
		})
	})
	b.Run("update-100-vms-singly", func(b *testing.B) {
		measureLoad(b, server, 170, func() {
			for index := range 100 {
				_, err := server.inventory.UpdateInventory(b.Context(), connect.NewRequest(&pb.UpdateInventoryRequest{Put: &pb.InventoryEntries{Nics: []*pb.NIC{{
					Vm: fmt.Sprint("vm-", index), Name: "eth0", SwitchId: "host-1", NetworkId: fmt.Sprint("net-", index), Addresses: []string{formatFleetAddress(index)},
				}}}}))
				requireNoError(b, err)
			}
		})
	})
	for _, format := range []string{"csv", "json"} {
		b.Run("import-"+format, func(b *testing.B) {
			file := generateFleet(format == "json")
			measureLoad(b, server, 170, func() { requireNoError(b, server.importFile(b.Context(), bytes.NewReader(file))) })
		})
	}
}
