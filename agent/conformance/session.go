package conformance

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/agent/wire"
	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// waitTimeout bounds the wait for something that must happen, and quietPeriod for something that must not.
	waitTimeout   = 30 * time.Second
	quietPeriod   = 700 * time.Millisecond
	retryInterval = 50 * time.Millisecond
	// traceTag has distinct bytes, so that it reads differently in each byte order.
	traceTag mark.Tag = 0x0123456789ABCDEF
)

// record is a wire.Record with its event and tuple.
type record struct {
	wire.Record
	*pb.Event
	tuple flow.Tuple
}

// session is a collector for tag, and all that it has received on one connection.
type session struct {
	Reporter
	target     Switch
	tag        mark.Tag
	connection *wire.Conn
	messages   chan *pb.AgentMessage
	// requestTime numbers the Subscribe requests.
	requestTime int64

	status    *pb.HopStatus
	records   map[uint32]record
	gaps      []*pb.Gap
	watermark *pb.Watermark

	description *pb.AgentDescription
}

func (s *session) requireSuccess(operation string, err error) {
	if s.Helper(); err != nil {
		s.Fatalf("%s: %v", operation, err)
	}
}

func (s *session) connect() {
	connection, err := s.target.Dial()
	for deadline := time.Now().Add(waitTimeout); err != nil && time.Now().Before(deadline); connection, err = s.target.Dial() {
		time.Sleep(retryInterval)
	}
	s.requireSuccess("dial the agent", err)
	s.connection, s.messages = wire.NewConn(connection), make(chan *pb.AgentMessage, 1<<12)
	s.status, s.records, s.gaps, s.watermark = nil, map[uint32]record{}, nil, nil
	go func(connection *wire.Conn, messages chan<- *pb.AgentMessage) {
		defer close(messages)
		for message := new(pb.AgentMessage); connection.Receive(message) == nil; message = new(pb.AgentMessage) {
			messages <- message
		}
	}(s.connection, s.messages)
}

func (s *session) disconnect() {
	if s.connection != nil {
		_ = s.connection.Close() // The check has its result.
	}
}

// receiveUntil applies the agent's messages until isDone holds, and reports whether it did within timeout.
func (s *session) receiveUntil(timeout time.Duration, isDone func() bool) bool {
	for expired := time.After(timeout); !isDone(); {
		select {
		case message, isOpen := <-s.messages:
			if !isOpen {
				s.Fatalf("the agent closed the connection")
			}
			s.applyMessage(message)
		case <-expired:
			return false
		}
	}
	return true
}

func (s *session) waitUntil(description string, isDone func() bool) {
	if s.Helper(); !s.receiveUntil(waitTimeout, isDone) {
		s.Fatalf("no %s within %s; the last status is %v", description, waitTimeout, s.status)
	}
}

func (s *session) applyMessage(message *pb.AgentMessage) {
	if message.GetDescription() != nil {
		s.description = message.GetDescription()
	}
	for _, status := range message.GetStatuses() {
		s.status = status
	}
	for _, batch := range message.GetBatches() {
		s.requireSuccess("validate a batch", wire.ValidateBatch(batch))
		for row := range wire.Records(batch) {
			tuple, err := flow.TupleFromProto(batch.Flows[row.FlowIndex])
			s.requireSuccess("decode a flow", err)
			s.records[row.Sequence] = record{row, batch.Events[row.EventIndex], tuple}
		}
		s.gaps = append(s.gaps, batch.GetGaps()...)
		if batch.GetWatermark() != nil {
			s.watermark = batch.GetWatermark()
		}
	}
}

// subscribe completes and sends request, and returns when the agent has answered it.
func (s *session) subscribe(request *pb.Subscribe) {
	s.waitUntil("reply to Subscribe", s.sendSubscribe(request))
}

// sendSubscribe completes and sends request. isAnswered reports whether the reply has arrived.
func (s *session) sendSubscribe(request *pb.Subscribe) (isAnswered func() bool) {
	s.requestTime++
	request.Tag, request.DriverId, request.RequestTime, request.FlushInterval = uint64(s.tag), 1, s.requestTime, int64(retryInterval)
	if request.GetLease() == 0 {
		request.Lease = int64(time.Hour)
	}
	s.requireSuccess("subscribe", s.connection.Send(&pb.CollectorMessage{Subscribes: []*pb.Subscribe{request}}))
	return func() bool { return s.status.GetRequestTime() == s.requestTime }
}

func (s *session) arm(request *pb.Subscribe) {
	s.subscribe(request)
	s.waitUntil("status armed", func() bool { return s.status.GetState() == pb.ArmState_armed })
	if s.status.GetEpoch() == 0 || s.status.GetArmedSince() > s.status.GetReplyTime() {
		s.Fatalf("status is %v, expected an epoch and armed_since up to reply_time", s.status)
	}
}

// requestWatermark asks for a watermark that covers the packets sent so far. hasPassed reports whether it has arrived.
func (s *session) requestWatermark() (hasPassed func() bool) {
	s.subscribe(&pb.Subscribe{})
	minTime, previous := s.status.GetReplyTime(), s.watermark
	s.requireSuccess("fetch", s.connection.Send(&pb.CollectorMessage{Fetches: []*pb.Fetch{{Tag: uint64(s.tag)}}}))
	return func() bool {
		for sequence := range s.watermark.GetRecordCount() {
			if _, found := s.records[sequence]; !found && !slices.ContainsFunc(s.gaps, func(gap *pb.Gap) bool {
				return sequence-gap.GetFirstSequence() < gap.GetRecordCount()
			}) {
				return false
			}
		}
		return s.watermark != previous && s.watermark.GetTime() >= minTime
	}
}

func (s *session) passWatermark() { s.waitUntil("watermark", s.requestWatermark()) }

// findRecord returns a record of packetID that the watermark covers, or nil.
func (s *session) findRecord(packetID int, kind pb.EventKind) *record {
	for sequence, candidate := range s.records {
		if sequence < s.watermark.GetRecordCount() && int(candidate.PacketID) == packetID && candidate.GetKind() == kind {
			return &candidate
		}
	}
	return nil
}

// requireRecord returns the record of packetID that has route's tuple and the fields of expected.
func (s *session) requireRecord(packetID int, route Route, expected *pb.Event) *record {
	s.Helper()
	found := s.findRecord(packetID, expected.GetKind())
	if found == nil {
		s.Fatalf("the watermark covers no %s record of packet %d; gaps: %v", expected.GetKind(), packetID, s.gaps)
	}
	if found.GetHopIndex() != expected.GetHopIndex() || found.GetLink() != expected.GetLink() || found.GetPeer() != expected.GetPeer() ||
		found.GetMarkMissing() || found.tuple != route.GetFlow() || found.Size != packetSize {
		s.Fatalf("packet %d has the record {%v} for %v with size %d, expected {%v} for %v with size %d",
			packetID, found.Event, found.tuple, found.Size, expected, route.GetFlow(), packetSize)
	}
	return found
}

func (s *session) requireRecordCount(expectedCount int) {
	if s.Helper(); len(s.records) != expectedCount || len(s.gaps) > 0 {
		s.Fatalf("there are %d records and the gaps %v, expected %d records and no gap", len(s.records), s.gaps, expectedCount)
	}
}

// hasGap reports whether the watermark covers a gap that ends at or after minTime.
func (s *session) hasGap(minTime int64) bool {
	return slices.ContainsFunc(s.gaps, func(gap *pb.Gap) bool {
		return gap.GetFirstSequence() < s.watermark.GetRecordCount() && gap.GetLastTime() >= minTime
	})
}

func (s *session) sendFrame(route Route, number int, encodedMark []byte) {
	s.requireSuccess("send from the tunnel", s.target.SendFromTunnel(encodedMark, route.BuildFrame(number)))
}

// sendMarked sends a packet with hop index 1.
func (s *session) sendMarked(route Route, packetID int) {
	s.sendFrame(route, packetID, makeMark(packetID).Append(nil))
}

func makeMark(packetID int) mark.Mark {
	return mark.Mark{Tag: traceTag, PacketID: mark.PacketID(packetID), HopIndex: 1}
}

// requireOutput returns the mark of the next output, which must be the packet with number.
func (s *session) requireOutput(route Route, number int) []byte {
	s.Helper()
	return s.receivePacket(route, number).Mark
}

// receivePacket returns the next output, which must be the packet with number.
func (s *session) receivePacket(route Route, number int) Output {
	s.Helper()
	output := s.receiveOutput(fmt.Sprintf("packet %d", number))
	if payload := extractPayload(output.Frame); output.IsPort != (route == ToPort) || !bytes.Equal(payload, buildPayload(number)) {
		s.Fatalf("the next output has IsPort %t and the payload %x, expected packet %d of route %d", output.IsPort, payload, number, route)
	}
	return output
}

func (s *session) receiveOutput(description string) Output {
	s.Helper()
	select {
	case output := <-s.target.Outputs():
		return output
	case <-time.After(waitTimeout):
		s.Fatalf("%s was not sent within %s", description, waitTimeout)
		return Output{}
	}
}

// requireForwarded requires that the next output is the packet that arrived with sent.
func (s *session) requireForwarded(sent mark.Mark) {
	s.Helper()
	sent.HopIndex++
	encoded := s.requireOutput(ToTunnel, int(sent.PacketID))
	if parsed, err := mark.Parse(encoded); err != nil || parsed != sent {
		s.Fatalf("the forwarded mark is %x, expected %x", encoded, sent.Append(nil))
	}
}
