package verdict_test

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	"github.com/curiocloud/hoptrace/internal/verdict/evidence"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// scriptRing is the fingerprints of the unmarked packets at one hop. Its times are on the hop's clock.
type scriptRing struct {
	// completeSince is nil until a record on a tunnel has started the ring.
	completeSince *int64
	entries       []ringEntry
}

type ringEntry struct {
	time        int64
	fingerprint uint32
	isSent      bool
}

func (r *scriptRing) start(recordTime int64) {
	if r.completeSince == nil {
		r.completeSince = new(recordTime + 1)
	}
}

func (r *scriptRing) answer(query *pb.FingerprintQuery) *pb.FingerprintAnswer {
	answer := &pb.FingerprintAnswer{QueryId: query.GetQueryId(), CompleteSince: r.completeSince}
	for _, entry := range r.entries {
		switch {
		case entry.isSent != query.GetSent() || entry.time < query.GetStart() || entry.time > query.GetEnd():
		case query.GetListsFingerprints():
			answer.Fingerprints = append(answer.Fingerprints, entry.fingerprint)
		case entry.fingerprint == query.GetFingerprint():
			answer.PacketCount++
		}
	}
	return answer
}

func (s *script) getFingerprint(packetID int) uint32 {
	if s.hasEqualPackets {
		return 1
	}
	return uint32(packetID) + 1
}

// keepEqual notes that h got or sent an unmarked packet that equals packetID, delay after that one would have reached it.
func (h *scriptHop) keepEqual(packetID int, delay time.Duration, isSent bool) {
	h.ring.entries = append(h.ring.entries, ringEntry{h.toHopTime(h.computeTime(packetID) + delay), h.script.getFingerprint(packetID), isSent})
}

// keepBuffer notes that h got or sent the three segments of one buffer, delay after packetID.
func (h *scriptHop) keepBuffer(packetID int, delay time.Duration, isSent bool) {
	for index := range uint32(3) {
		h.ring.entries = append(h.ring.entries, ringEntry{h.toHopTime(h.computeTime(packetID) + delay), 1000 + index, isSent})
	}
}

// answerQueries repeats the latest watermark of each hop with the answers that it can have, until log asks nothing new.
func (s *script) answerQueries(t testing.TB, log *evidence.Log, summary *pb.Evidence) {
	for hasAnswered := true; hasAnswered; {
		hasAnswered = false
		log.Summarize(proto.CloneOf(summary))
		for _, h := range []*scriptHop{s.a, s.b, s.c} {
			epoch := log.FindEpoch(h.evidence.GetSwitchId(), h.evidence.GetCurrentEpoch())
			for _, query := range epoch.ListOpenQueries() {
				if watermark := proto.CloneOf(epoch.Watermark()); watermark != nil && watermark.GetTime() >= query.GetEnd() {
					watermark.FingerprintAnswers, hasAnswered = []*pb.FingerprintAnswer{h.ring.answer(query)}, true
					testrequire.NoError(t, log.AddBatch(h.evidence.GetSwitchId(), &pb.RecordBatch{Epoch: epoch.ID(), Watermark: watermark}))
				}
			}
		}
	}
}
