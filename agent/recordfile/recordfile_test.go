package recordfile_test

import (
	"bufio"
	"bytes"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/agent/recordfile"
	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	pathVariable = "RECORDFILE_TEST_PATH"
	// The child logs packetsPerTrace packets for each tag from 1 on, and reports after reportedTraceCount tags.
	packetsPerTrace, reportedTraceCount = 500, 20
	// The file grows while up to growthPacketCount packets are logged. Without a bound, a starved growth would cost records.
	growthPacketCount = 32
)

type datapath struct{}

func (datapath) LookupPort(string) (agent.PortID, bool)     { return 0, false }
func (datapath) InstallRule(_ agent.Rule, done func(error)) { done(nil) }
func (datapath) RemoveRule(agent.Rule)                      {}
func (datapath) Drain(_ mark.Tag, done func())              { done() }
func (datapath) SendProbe(agent.Probe)                      {}

func openFile(t *testing.T, path string) *recordfile.File {
	file, err := recordfile.Open(path, agent.DefaultMaxBufferBytes)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func closeFile(t *testing.T, file *recordfile.File) {
	if err := file.Close(); err != nil {
		t.Fatal(err)
	}
}

func subscribe(session *agent.Session, tag mark.Tag) *pb.HopStatus {
	session.Handle(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{{Tag: uint64(tag), Lease: int64(time.Hour), FlushInterval: int64(time.Hour)}}})
	return session.NextStatuses().GetStatuses()[0]
}

// manualClock stands still. It runs each callback without a delay, such as the growth of the file, on a goroutine of running.
type manualClock struct{ running sync.WaitGroup }

func (*manualClock) Now() time.Duration { return time.Second }
func (*manualClock) Stop() bool         { return false }

func (c *manualClock) AfterFunc(delay time.Duration, callback func()) agent.Timer {
	if delay <= 0 {
		c.running.Go(callback)
	}
	return c
}

// logUntilKilled gives each packet a new flow, so that the kill can also hit the writing of a table.
func logUntilKilled(t *testing.T, path string) {
	clock := &manualClock{}
	a := agent.New(agent.Config{Datapath: datapath{}, Clock: clock, ArmPerTrace: true, RecordMemory: openFile(t, path)})
	session := a.OpenSession(func() {})
	for tag := mark.Tag(1); tag < 2000; tag++ {
		subscribe(session, tag)
		for packetID := range mark.PacketID(packetsPerTrace) {
			if packetID%growthPacketCount == 0 {
				clock.running.Wait()
			}
			address := netip.MustParseAddr("10.0.0.1")
			packet := &agent.Packet{Flow: flow.Tuple{Protocol: flow.UDP, Source: address, Destination: address, SourcePort: uint16(packetID) + 1, DestinationPort: 53}}
			a.ArriveFromTunnel("peer", pb.Link_geneve, mark.Mark{Tag: tag, PacketID: packetID, HopIndex: 1}.Append(nil), packet)
		}
		if tag == reportedTraceCount {
			fmt.Println("logged")
		}
	}
	time.Sleep(time.Minute)
}

func TestRecordsOutliveAKilledProcess(t *testing.T) {
	if path := os.Getenv(pathVariable); path != "" {
		logUntilKilled(t, path)
		return
	}
	path := filepath.Join(t.TempDir(), "records")
	child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), pathVariable+"="+path)
	output, err := child.StdoutPipe()
	if err != nil || child.Start() != nil || !bufio.NewScanner(output).Scan() {
		t.Fatalf("the child did not report: %v", err)
	}
	if _, err := recordfile.Open(path, 0); err == nil || !strings.Contains(err.Error(), "second agent") {
		t.Errorf("Open while the child runs = %v, expected a lock error", err)
	}
	if child.Process.Kill() != nil || child.Wait() == nil {
		t.Fatal("the child was not killed")
	}

	file := openFile(t, path)
	defer closeFile(t, file)
	a := agent.New(agent.Config{Datapath: datapath{}, ArmPerTrace: true, RecordMemory: file})
	defer a.Close()
	session := a.OpenSession(func() {})
	tag := mark.Tag(1)
	for ; ; tag++ {
		recordCount := 0
		for _, ended := range subscribe(session, tag).GetEndedEpochs() {
			session.Handle(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: uint64(tag), ResendEpoch: ended.GetEpoch()}}})
			for _, batch := range session.Next().GetBatches() {
				for record := range wire.Records(batch) {
					if recordCount++; int(record.PacketID) != recordCount-1 || int(batch.Flows[record.FlowIndex].GetFlow().GetSourcePort()) != recordCount {
						t.Fatalf("record %d of tag %d is %+v, expected the packets in order with their flows", recordCount, tag, record)
					}
				}
			}
			if !ended.GetIsComplete() || int(ended.GetRecordCount()) != recordCount {
				t.Fatalf("tag %d has %d records and the ended epoch %v, expected a complete one", tag, recordCount, ended)
			}
		}
		if recordCount < packetsPerTrace {
			break
		}
	}
	if later := subscribe(session, tag+1).GetEndedEpochs(); tag <= reportedTraceCount || len(later) > 0 {
		t.Errorf("tag %d is the first with missing records and the next has %v, expected a tag above %d that is the last", tag, later, reportedTraceCount)
	}
}

func TestOpenDiscardsAnotherBootAndRefusesOtherFiles(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records")
	file := openFile(t, path)
	segment, err := file.Grow(4096)
	if err != nil {
		t.Fatal(err)
	}
	copy(segment, "record")
	closeFile(t, file)
	stored, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	for _, test := range []struct {
		content      []byte
		expectedSize int
	}{{stored, 4096}, {bytes.Replace(stored, []byte("-"), []byte("+"), 1), 0}} {
		if err := os.WriteFile(path, test.content, 0o600); err != nil {
			t.Fatal(err)
		}
		file = openFile(t, path)
		if size := len(file.ListSegments()[0]); size != test.expectedSize {
			t.Errorf("the file with the header %q has %d bytes, expected %d", test.content[:56], size, test.expectedSize)
		}
		closeFile(t, file)
	}
	if err := os.WriteFile(path, []byte("notes"), 0o600); err != nil {
		t.Fatal(err)
	}
	_, err = recordfile.Open(path, 0)
	if content, _ := os.ReadFile(path); err == nil || string(content) != "notes" {
		t.Errorf("Open = %v and left %q, expected an error and the content unchanged", err, content)
	}
}
