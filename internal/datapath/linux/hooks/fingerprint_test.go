package hooks

import (
	"encoding/binary"
	"errors"
	"math"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cilium/ebpf"
	"golang.org/x/sys/unix"
	"pgregory.net/rapid"

	"github.com/curiocloud/hoptrace/fingerprint"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/bpf"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
)

const (
	testFingerprintCount = 1 << 12
	testNetwork          = 7
)

// buildFingerprintedFrame returns the tunnel packet that carries described, followed by padding.
func buildFingerprintedFrame(described *fingerprint.Packet, hasOptions bool, padding []byte) []byte {
	const moreFragmentsFlag = 0x2000
	appendWord := func(header []byte, word int) []byte { return binary.BigEndian.AppendUint16(header, uint16(word)) }
	addresses, frame := slices.Concat(described.Source.AsSlice(), described.Destination.AsSlice()), make([]byte, 12)
	var options []byte
	if hasOptions {
		options = make([]byte, 8)
	}
	moreFragments := map[bool]int{true: 1}[described.MoreFragments]
	if described.Source.Is4() {
		frame = append(appendWord(frame, unix.ETH_P_IP), byte(plainIPv4+len(options)/4), 0)
		frame = appendWord(appendWord(frame, ipv4HeaderSize+len(options)+len(described.Payload)), int(described.Identification))
		frame = append(appendWord(frame, int(described.FragmentOffset)/8|moreFragments*moreFragmentsFlag), 64, byte(described.Protocol), 0, 0)
		return buildTunnelFrame(testNetwork, slices.Concat(frame, addresses, options, described.Payload, padding))
	}
	protocol := byte(described.Protocol)
	var fragmentHeader []byte
	if described.Identification != 0 {
		fragmentHeader = binary.BigEndian.AppendUint32(appendWord([]byte{protocol, 0}, int(described.FragmentOffset)|moreFragments), described.Identification)
		protocol = unix.IPPROTO_FRAGMENT
	}
	if hasOptions {
		options[0], protocol = protocol, unix.IPPROTO_DSTOPTS
	}
	frame = append(appendWord(frame, unix.ETH_P_IPV6), 0x60, 0, 0, 0)
	frame = append(appendWord(frame, len(options)+len(fragmentHeader)+len(described.Payload)), protocol, 64)
	return buildTunnelFrame(testNetwork, slices.Concat(frame, addresses, options, fragmentHeader, described.Payload, padding))
}

// receiveFrame runs the underlay's ingress program repeatCount times. With a segmentationSize, frame is an offloaded buffer.
func receiveFrame(h *Hooks, frame []byte, segmentationSize, repeatCount uint32) error {
	const contextSize, segmentationSizeOffset = 192, 176
	context := make([]byte, contextSize)
	binary.NativeEndian.PutUint32(context[segmentationSizeOffset:], segmentationSize)
	_, err := h.programs[Underlay][bpf.Ingress].Run(&ebpf.RunOptions{Data: frame, Context: context, Repeat: repeatCount})
	return err
}

func readClock() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // Every kernel has this clock.
	return time.Duration(now.Nano())
}

// readArrivals returns the ring's packets that have the addresses of described, from start on.
func readArrivals(t interface{ Fatal(...any) }, h *Hooks, described *fingerprint.Packet, start time.Duration) (packets []UnmarkedPacket, completeSince time.Duration) {
	link := Link{Peer: exampleTuple.Source, Source: described.Source, Destination: described.Destination, Network: testNetwork}
	completeSince, err := h.ReadFingerprints([]Link{link}, start, math.MaxInt64, func(_ int, packet UnmarkedPacket) { packets = append(packets, packet) })
	if err != nil {
		t.Fatal(err)
	}
	return packets, completeSince
}

func drawPacket(t *rapid.T) *fingerprint.Packet {
	const esp = 50
	tuple := drawTuple(t)
	described := &fingerprint.Packet{
		Source: tuple.Source, Destination: tuple.Destination,
		Protocol: rapid.SampledFrom([]flow.Protocol{flow.TCP, flow.TCP, flow.UDP, flow.ICMP, flow.ICMPv6, flow.SCTP, esp}).Draw(t, "payloadProtocol"),
	}
	size := rapid.IntRange(map[flow.Protocol]int{flow.TCP: 6}[described.Protocol]+udpHeaderSize, 80).Draw(t, "size")
	described.Payload = rapid.SliceOfN(rapid.Byte(), size, size).Draw(t, "payload")
	isFragment := rapid.IntRange(0, 3).Draw(t, "fragmentChoice") == 0
	if isFragment {
		described.FragmentOffset, described.MoreFragments = 8*rapid.Uint16Max(2).Draw(t, "offset"), rapid.Bool().Draw(t, "moreFragments")
	}
	if tuple.Source.Is4() {
		described.Identification = uint32(rapid.Uint16().Draw(t, "identification"))
	} else if isFragment {
		described.Identification = rapid.Uint32Min(1).Draw(t, "identification")
	}
	return described
}

func TestProgramsComputeTheSpecifiedFingerprint(t *testing.T) {
	h := loadHooks(t)
	rapid.Check(t, func(t *rapid.T) {
		described, start := drawPacket(t), readClock()
		frame := buildFingerprintedFrame(described, rapid.Bool().Draw(t, "hasOptions"), rapid.SliceOfN(rapid.Byte(), 0, 20).Draw(t, "padding"))
		addresses := rapid.SampledFrom([][2]netip.Addr{{}, {described.Source, described.Destination}, {described.Destination, described.Source}}).Draw(t, "scope")
		scope, err := h.AddFingerprintScope(testNetwork, addresses[0], addresses[1])
		// The second packet has no scope.
		if err := errors.Join(err, receiveFrame(h, frame, 0, 1), scope.Close(), receiveFrame(h, frame, 0, 1)); err != nil {
			t.Fatal(err)
		}
		packets, completeSince := readArrivals(t, h, described, start)
		if expected := fingerprint.Compute(described); len(packets) != 1 || packets[0].Fingerprint != expected || packets[0].SegmentCount != 1 || completeSince != start {
			t.Fatalf("the ring has %+v and is complete since %d, expected one packet with the fingerprint %d since %d", packets, completeSince, expected, start)
		}
		tuple := flow.Tuple{Protocol: described.Protocol}
		if described.FragmentOffset == 0 && slices.Contains([]flow.Protocol{flow.TCP, flow.UDP, flow.SCTP}, described.Protocol) {
			tuple.SourcePort, tuple.DestinationPort = binary.BigEndian.Uint16(described.Payload), binary.BigEndian.Uint16(described.Payload[2:])
		}
		if expected := fingerprint.ComputeConnectionKey(&tuple); packets[0].ConnectionKey != expected || packets[0].IsClaimed {
			t.Fatalf("the ring has %+v, expected an unclaimed packet with the connection key %d", packets, expected)
		}
	})
	if slices.Max(h.tables.shared.FlowUseCounts[:]) != 0 || h.tables.shared.FingerprintScopeCount != 0 {
		t.Error("a use count remains without a scope")
	}
}

// loadHooksWithScope returns hooks that keep the fingerprints of testNetwork.
func loadHooksWithScope(t *testing.T) *Hooks {
	h := loadHooks(t)
	_, err := h.AddFingerprintScope(testNetwork, netip.Addr{}, netip.Addr{})
	testrequire.NoError(t, err)
	return h
}

func makePacket(protocol flow.Protocol, source string, payloadSize int) *fingerprint.Packet {
	address := netip.MustParseAddr(source)
	described := &fingerprint.Packet{Source: address, Destination: address.Next(), Protocol: protocol, Payload: make([]byte, payloadSize)}
	described.Payload[tcpDataOffsetOffset] = tcpHeaderSize / 4 << 4
	return described
}

func TestTCPBufferIsOneEntryAndUDPBufferIsAGap(t *testing.T) {
	const segmentSize = 500
	h := loadHooksWithScope(t)
	for _, source := range []string{"10.0.0.1", "fd00::1"} {
		start, stream := readClock(), makePacket(flow.TCP, source, tcpHeaderSize+2*segmentSize+1)
		testrequire.NoError(t, receiveFrame(h, buildFingerprintedFrame(stream, false, nil), segmentSize, 1))
		packets, completeSince := readArrivals(t, h, stream, start)
		if len(packets) != 1 || packets[0] != (UnmarkedPacket{packets[0].Time, fingerprint.Compute(stream), 3, segmentSize, fingerprint.ComputeConnectionKey(&flow.Tuple{Protocol: flow.TCP}), false}) || completeSince != start {
			t.Errorf("the ring has %+v and is complete since %d, expected 3 segments of %d bytes since %d", packets, completeSince, segmentSize, start)
		}
		start = readClock()
		testrequire.NoError(t, receiveFrame(h, buildFingerprintedFrame(makePacket(flow.UDP, source, 3*segmentSize), false, nil), segmentSize, 1))
		if packets, completeSince = readArrivals(t, h, stream, start); len(packets) != 0 || completeSince <= start || completeSince > readClock() {
			t.Errorf("the ring has %+v and is complete since %d, expected no packet, and the time of the UDP buffer after %d", packets, completeSince, start)
		}
	}
}

func TestBusyLinkOverwritesOnlyItsOwnFingerprints(t *testing.T) {
	h, start := loadHooksWithScope(t), readClock()
	quiet, busy := makePacket(flow.UDP, "10.0.0.1", 40), makePacket(flow.UDP, "10.0.1.1", 40)
	// Each CPU has a burst of its own in the low-rate ring, which must hold them all.
	pinToOneCPU(t)
	testrequire.NoError(t, errors.Join(receiveFrame(h, buildFingerprintedFrame(quiet, false, nil), 0, 1),
		receiveFrame(h, buildFingerprintedFrame(busy, false, nil), 0, 3*testFingerprintCount)))
	if packets, completeSince := readArrivals(t, h, quiet, start); len(packets) != 1 || completeSince != start {
		t.Errorf("the quiet link has %d packets since %d, expected 1 since %d", len(packets), completeSince, start)
	}
	if _, completeSince := readArrivals(t, h, busy, start); completeSince <= start || completeSince > readClock() {
		t.Errorf("the busy link is complete since %d, expected a time of its packets, after %d", completeSince, start)
	}
}

// Each reading that claims to be complete must have the one packet with another payload, whatever is written meanwhile.
func TestCompleteReadingLacksNoPacketBesideConcurrentWriters(t *testing.T) {
	h := loadHooksWithScope(t)
	background, watched := makePacket(flow.UDP, "10.0.0.1", 40), makePacket(flow.UDP, "10.0.0.1", 41)
	watched.Payload[0] = 1
	outcomeCounts := map[bool]int{}
	for backgroundCount := uint32(1); backgroundCount < 8*testFingerprintCount; backgroundCount += 1 + backgroundCount/16 {
		start := readClock()
		testrequire.NoError(t, receiveFrame(h, buildFingerprintedFrame(watched, false, nil), 0, 1))
		var writers sync.WaitGroup
		for range 2 {
			writers.Go(func() {
				if err := receiveFrame(h, buildFingerprintedFrame(background, false, nil), 0, backgroundCount); err != nil {
					t.Error(err)
				}
			})
		}
		check := func() {
			packets, completeSince := readArrivals(t, h, watched, start)
			packets = slices.DeleteFunc(packets, func(packet UnmarkedPacket) bool { return packet.Fingerprint != fingerprint.Compute(watched) })
			if outcomeCounts[completeSince == start]++; len(packets) > 1 || (completeSince == start && len(packets) == 0) {
				t.Errorf("beside %d packets of each writer the ring has %d of 1 packet, and is complete since %d, after %d", backgroundCount, len(packets), completeSince, start)
			}
		}
		check()
		writers.Wait()
		check()
	}
	if outcomeCounts[true] == 0 || outcomeCounts[false] == 0 {
		t.Errorf("the readings by completeness are %v, expected some of each", outcomeCounts)
	}
}

// pinToOneCPU binds the test's goroutine to a thread that ends with it.
func pinToOneCPU(t *testing.T) {
	runtime.LockOSThread()
	var allowed, chosen unix.CPUSet
	testrequire.NoError(t, unix.SchedGetaffinity(0, &allowed))
	for cpu := 0; chosen.Count() == 0; cpu++ {
		if allowed.IsSet(cpu) {
			chosen.Set(cpu)
		}
	}
	testrequire.NoError(t, unix.SchedSetaffinity(0, &chosen))
}
