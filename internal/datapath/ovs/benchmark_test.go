package ovs_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/agent/conformance"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// readForwardingTime returns the CPU time of the main thread of ovs-vswitchd, which forwards all packets.
func (f *fixture) readForwardingTime(b *testing.B) (cpuTime time.Duration) {
	processID, err := os.ReadFile(filepath.Join(f.Directory, "ovs-vswitchd.pid"))
	requireSuccess(b, err)
	statistics, err := os.ReadFile(filepath.Join("/proc", strings.TrimSpace(string(processID)), "schedstat"))
	requireSuccess(b, err)
	_, err = fmt.Sscan(string(statistics), &cpuTime)
	requireSuccess(b, err)
	return cpuTime
}

// forwardBatches forwards b.N packets, 32 at a time.
func (f *fixture) forwardBatches(b *testing.B, send func(index int)) {
	const batchSize = 32
	startTime := f.readForwardingTime(b)
	b.ResetTimer()
	for index := 0; index < b.N; index += batchSize {
		for offset := range batchSize {
			send(index + offset)
		}
		for range batchSize {
			<-f.Outputs()
		}
	}
	b.StopTimer()
	b.ReportMetric(float64(f.readForwardingTime(b)-startTime)/float64(b.N), "switch-ns/packet")
}

func BenchmarkForwarding(b *testing.B) {
	frame := conformance.ToTunnel.BuildFrame(0)
	b.Run("unmarked without agent", func(b *testing.B) {
		f := startSwitch(b)
		f.forwardBatches(b, func(int) { requireSuccess(b, f.SendFromTunnel(nil, frame)) })
	})
	b.Run("unmarked with agent", func(b *testing.B) {
		f := startFixture(b)
		conformance.Observe(b, f, 1, func() { f.forwardBatches(b, func(int) { requireSuccess(b, f.SendFromTunnel(nil, frame)) }) })
	})
	b.Run("marked", func(b *testing.B) {
		f := startFixture(b)
		observed := conformance.Observe(b, f, 1, func() {
			f.forwardBatches(b, func(index int) { f.sendMarked(b, index%int(mark.MaxPacketID), frame) })
		})
		b.ReportMetric(float64(countEvents(observed, pb.EventKind_leave)), "leave-records")
	})
	// A probe has no output to wait for. One with a wrong checksum takes the same actions, and has one.
	b.Run("probe", func(b *testing.B) {
		f := startFixture(b)
		conformance.Observe(b, f, 1, func() {
			f.forwardBatches(b, func(index int) {
				encoded := mark.Mark{Tag: 1, PacketID: mark.PacketID(index), HopIndex: 1, Probe: true}.Append(nil)
				encoded[mark.Size-1] ^= 1
				requireSuccess(b, f.SendFromTunnel(encoded, frame))
			})
		})
	})
}

// BenchmarkArmAndWatermark connects, arms a trace of its own, and waits for a watermark.
func BenchmarkArmAndWatermark(b *testing.B) {
	f, tag := startFixture(b, "--arm-ahead=false"), mark.Tag(1)
	conformance.Observe(b, f, tag, func() {})
	for b.Loop() {
		tag++
		conformance.Observe(b, f, tag, func() {})
	}
}
