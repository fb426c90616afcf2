package cluster

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/scenario"
)

const (
	childArgument  = "report-disk-and-clock"
	parentArgument = "start-child"
	testTimeout    = 20 * time.Second
)

// TestMain also serves as the program of a node.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) == 3 && os.Args[1] == childArgument:
		reportDiskAndClock(os.Args[2])
	case len(os.Args) == 3 && os.Args[1] == parentArgument:
		child, err := startProcess([]string{os.Args[0], childArgument, os.Args[2]}, filepath.Join(os.Args[2], "log"), nil)
		if err != nil {
			panic(err)
		}
		fmt.Println(child.command.Process.Pid, child.pause())
		<-child.exited
	default:
		os.Exit(m.Run())
	}
}

// reportDiskAndClock prints the wall clock, the time that a synchronized write took and whether it succeeded, forever.
func reportDiskAndClock(directory string) {
	file, err := os.Create(filepath.Join(directory, "data"))
	if err != nil {
		panic(err)
	}
	for ; ; time.Sleep(5 * time.Millisecond) {
		startTime := time.Now()
		_, err := file.WriteAt([]byte("x"), 0)
		err = errors.Join(err, file.Sync())
		fmt.Println(time.Now().Unix(), time.Since(startTime).Milliseconds(), err == nil)
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out waiting until %s", description)
		}
	}
}

type childReport struct {
	clockOffset, syncTime time.Duration
	isWritten             bool
}

func startChild(t *testing.T) (node *Node, waitForReport func(string, func(childReport) bool)) {
	directory := t.TempDir()
	node = &Node{
		arguments: []string{os.Args[0], childArgument, directory}, logPath: filepath.Join(directory, "log"), syncDelay: new(atomic.Int64),
		onCrash: func(_ *Node, cause error) { t.Error(cause) },
	}
	if err := node.update(func() {}); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := node.update(func() { node.stopCount++ }); err != nil {
			t.Error(err)
		}
	})
	waitForReport = func(description string, condition func(childReport) bool) {
		t.Helper()
		waitUntil(t, description, func() bool {
			var report childReport
			var seconds, milliseconds int64
			tail := readLogTail(node.logPath)
			_, err := fmt.Sscan(tail[strings.LastIndex(tail, "\n")+1:], &seconds, &milliseconds, &report.isWritten)
			report.clockOffset, report.syncTime = time.Until(time.Unix(seconds, 0)).Round(time.Minute), time.Duration(milliseconds)*time.Millisecond
			return err == nil && condition(report)
		})
	}
	waitForReport("the child writes", func(report childReport) bool { return report.isWritten })
	return node, waitForReport
}

func applyFault(t *testing.T, node *Node, fault scenario.Fault) (end func()) {
	t.Helper()
	endFault, err := new(Cluster).ApplyFault(&fault, []*Node{node}, "")
	if err != nil {
		t.Fatal(err)
	}
	return func() {
		if err := endFault(); err != nil {
			t.Fatal(err)
		}
	}
}

func TestDiskFaultsReachTheProcess(t *testing.T) {
	node, waitForReport := startChild(t)
	end := applyFault(t, node, scenario.Fault{Kind: scenario.FullDisk})
	waitForReport("writes fail", func(report childReport) bool { return !report.isWritten })
	end()
	waitForReport("writes succeed again", func(report childReport) bool { return report.isWritten })
	applyFault(t, node, scenario.Fault{Kind: scenario.SlowDisk, Delay: scenario.Delay{P50: 700 * time.Millisecond}})
	waitForReport("fsync is delayed", func(report childReport) bool { return report.isWritten && report.syncTime >= 700*time.Millisecond })
}

func TestClockStepReachesTheProcessAndSurvivesARestart(t *testing.T) {
	if runtime.GOARCH != "amd64" {
		t.Skip("step_clock needs amd64")
	}
	node, waitForReport := startChild(t)
	endStep := applyFault(t, node, scenario.Fault{Kind: scenario.StepClock, Offset: -time.Hour})
	waitForReport("the clock is an hour behind", func(report childReport) bool { return report.clockOffset == -time.Hour })
	endKill := applyFault(t, node, scenario.Fault{Kind: scenario.Kill})
	if err := os.Truncate(node.logPath, 0); err != nil {
		t.Fatal(err)
	}
	endKill()
	waitForReport("the new process is an hour behind", func(report childReport) bool { return report.clockOffset == -time.Hour })
	endStep()
	waitForReport("the clock is right again", func(report childReport) bool { return report.clockOffset == 0 })
}

func TestKilledLabLeavesNoPausedProcess(t *testing.T) {
	parent := exec.Command(os.Args[0], parentArgument, t.TempDir())
	output, err := parent.StdoutPipe()
	if err = errors.Join(err, parent.Start()); err != nil {
		t.Fatal(err)
	}
	line, err := bufio.NewReader(output).ReadString('\n')
	if err = errors.Join(err, parent.Process.Signal(syscall.SIGKILL)); err != nil {
		t.Fatal(err)
	}
	_ = parent.Wait()
	childID, err := strconv.Atoi(strings.Fields(line)[0])
	if err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the child has ended", func() bool {
		status, err := readProcessStatus(childID)
		return err != nil || status.state == "Z"
	})
}

func TestProxyCutsOneDirection(t *testing.T) {
	layout, reservation, err := reserveLocalLayout(NodeCounts{Controllers: 2})
	if err != nil {
		t.Fatal(err)
	}
	defer reservation.Close()
	a, b := layout.Nodes[0], layout.Nodes[1]
	network := newProxyNetwork(map[netip.Addr]string{a.Host: a.Name})
	defer network.goroutines.Wait()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	listener, err := net.Listen("tcp4", b.getAddress(peerPort))
	if err = errors.Join(err, network.listen(ctx, b.Name, b.getAddress(peerPort+proxyPortOffset), b.getAddress(peerPort))); err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	client, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: a.Host.AsSlice()}}).Dial("tcp4", b.getAddress(peerPort+proxyPortOffset))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	server, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
	expectRead := func(connection net.Conn, timeout time.Duration, expectedError error) {
		t.Helper()
		_ = connection.SetReadDeadline(time.Now().Add(timeout))
		if _, err := connection.Read(make([]byte, 1)); !errors.Is(err, expectedError) {
			t.Fatalf("read error = %v, expected %v", err, expectedError)
		}
	}
	writeByte := func(connection net.Conn) {
		if _, err := connection.Write([]byte{1}); err != nil {
			t.Fatal(err)
		}
	}

	heal := network.addCut(cut{senders: []string{a.Name}, receivers: []string{b.Name}})
	writeByte(client)
	writeByte(server)
	expectRead(client, testTimeout, nil)
	expectRead(server, 200*time.Millisecond, os.ErrDeadlineExceeded)
	heal()
	expectRead(server, testTimeout, nil)

	heal = network.addCut(cut{senders: []string{b.Name}, receivers: []string{a.Name}, discard: true})
	writeByte(server)
	expectRead(client, time.Second, os.ErrDeadlineExceeded)
	heal()
	expectRead(client, testTimeout, io.EOF)
}

func TestCopySparseFileKeepsContent(t *testing.T) {
	expected := make([]byte, 3<<20)
	copy(expected[1<<20:], "after a hole")
	source, destination := filepath.Join(t.TempDir(), "source"), filepath.Join(t.TempDir(), "destination")
	file, err := os.Create(source)
	if err != nil {
		t.Fatal(err)
	}
	_, err = file.WriteAt([]byte("after a hole"), 1<<20)
	if err = errors.Join(err, file.Truncate(int64(len(expected))), file.Close(), copySparseFile(source, destination)); err != nil {
		t.Fatal(err)
	}
	if actual, err := os.ReadFile(destination); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("the copy has %d bytes and differs from its source (error %v)", len(actual), err)
	}
}

func TestPreparedMachinesShareNoPort(t *testing.T) {
	directory := t.TempDir()
	machines := &scenario.Machines{
		Controllers: []string{"127.0.0.2"}, Collectors: []string{"127.0.0.2", "127.0.0.3"}, Switches: []string{"127.0.0.3"}, FirstPort: 16000,
		ExcludedPorts: []uint16{16003, 16050},
	}
	if _, err := Prepare(t.Context(), directory, machines, &scenario.Scenario{Cluster: scenario.Cluster{ControllerCount: 3, CollectorCount: 2}}, 2); err != nil {
		t.Fatal(err)
	}
	attached, err := Attach(directory)
	if err != nil {
		t.Fatal(err)
	}
	addresses, err := attached.Layout.AssignSwitchAddresses(100)
	if err != nil {
		t.Fatal(err)
	}
	used := map[string]bool{}
	for _, address := range addresses {
		used[address.Agent.String()] = true
	}
	for _, node := range attached.Nodes {
		for port := range uint16(nodePortCount) {
			used[node.getAddress(port)] = true
		}
	}
	if used["127.0.0.2:16003"] || used["127.0.0.3:16050"] {
		t.Error("an excluded port is used")
	}
	if expectedCount := 100 + 7*nodePortCount; len(used) != expectedCount || attached.Layout.CountMachines() != 2 {
		t.Errorf("%d distinct addresses on %d machines, expected %d on 2", len(used), attached.Layout.CountMachines(), expectedCount)
	}
	if _, err := attached.Layout.AssignSwitchAddresses(400); err == nil {
		t.Error("400 switches fit between the ports 16000 and 16383, expected an error")
	}
}

func TestPowerLossSuspendsTheProcessAndThenReplacesIt(t *testing.T) {
	node, waitForReport := startChild(t)
	original := node.getProcess()
	end := applyFault(t, node, scenario.Fault{Kind: scenario.PowerLoss})
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", original.command.Process.Pid))
	if err != nil || !strings.Contains(string(status), "T (stopped)") {
		t.Fatalf("the process has the status %q and the error %v, expected it to be stopped with its sockets open", status, err)
	}
	if err := os.Truncate(node.logPath, 0); err != nil {
		t.Fatal(err)
	}
	end()
	waitForReport("a process writes again", func(report childReport) bool { return report.isWritten })
	if original.isRunning() {
		t.Error("the process survived the power loss")
	}
}
