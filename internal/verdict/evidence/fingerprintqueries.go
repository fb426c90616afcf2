package evidence

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// packetClass is the packets that are equal at one end of a link: it cannot tell them apart without their marks.
type packetClass struct {
	// epoch is that of the switch that is asked, and peer the other end.
	epoch *Epoch
	peer  string
	// includesCompact is as in pb.FingerprintQuery.
	isSent, includesCompact bool
	flow                    flow.Tuple
	fingerprint             uint32
}

// queryKey identifies a query across summaries. Its times are those of records, on the clock of sender, so they do not
// change with further clock samples.
type queryKey struct {
	packetClass
	sender              *Epoch
	firstTime, lastTime int64
	purpose             queryPurpose
}

// queryPurpose tells apart the queries that concern the same marks and the same end of a link.
type queryPurpose uint8

const (
	ownArrivalQuery queryPurpose = iota
	promptArrivalQuery
	equalDepartureQuery
	promptDepartureQuery
	deficitQuery
	listingQuery
	matchQuery
)

// fingerprintQuery counts the unmarked packets of a class in an interval.
type fingerprintQuery struct {
	message *pb.FingerprintQuery
	// answer is nil until a watermark has brought it.
	answer *pb.FingerprintAnswer
}

// isComplete reports whether the answer omits no packet from since on, which is on the clock of the answering switch.
func (q *fingerprintQuery) isComplete(since int64) bool {
	return q.answer != nil && q.answer.CompleteSince != nil && q.answer.GetCompleteSince() <= since
}

// getMaxCount returns an upper bound on the packets of a complete answer.
func (q *fingerprintQuery) getMaxCount() uint64 {
	return q.answer.GetPacketCount() + q.answer.GetLateCount()
}

// queryState is the fingerprint queries to one epoch.
type queryState struct {
	byID map[uint64]*fingerprintQuery
	// open has the unanswered queries that the latest summary needs.
	open []*fingerprintQuery
	// askedCount rises whenever open gains a query that it has not had before.
	askedCount int
	// dueTime is the collector's time from which that summary needs a watermark for equal marks, or fact.DistantPast.
	dueTime int64
}

// ask returns the query of key. A new one covers the interval that getInterval returns, on the clock of key.epoch. The
// result is nil if the query has no answer and cannot get one.
func (s *summarizer) ask(key queryKey, getInterval func() (start, end int64)) *fingerprintQuery {
	return s.askWith(key, func(message *pb.FingerprintQuery) { message.Start, message.End = getInterval() })
}

// askWith is ask for a new query whose interval and lists completeMessage sets.
func (s *summarizer) askWith(key queryKey, completeMessage func(*pb.FingerprintQuery)) *fingerprintQuery {
	query, state := s.log.queries[key], &key.epoch.queries
	if query != nil && query.answer != nil {
		return query
	}
	if !s.canAnswer(key.epoch) || !key.sender.clock.IsKnown() {
		return nil
	}
	if query == nil {
		message := &pb.FingerprintQuery{Peer: key.peer, Sent: key.isSent, Flow: key.flow.Proto(), Fingerprint: key.fingerprint, IncludesCompact: key.includesCompact}
		completeMessage(message)
		message.QueryId = computeQueryID(key, message)
		if s.log.queries == nil {
			s.log.queries = map[queryKey]*fingerprintQuery{}
		}
		if state.byID == nil {
			state.byID = map[uint64]*fingerprintQuery{}
		}
		if state.byID[message.GetQueryId()] == nil {
			state.byID[message.GetQueryId()] = &fingerprintQuery{message: message}
			state.askedCount++
		}
		query = state.byID[message.GetQueryId()]
		s.log.queries[key] = query
	}
	if query.answer == nil && !slices.Contains(state.open, query) {
		state.open = append(state.open, query)
	}
	return query
}

// canAnswer reports whether epoch keeps fingerprints, and is still the one of its switch. Rings end with their epoch.
func (s *summarizer) canAnswer(epoch *Epoch) bool {
	hop := s.findHop(epoch.facts.GetSwitchId())
	mayBeArmed := hop.GetState() == pb.ArmState_armed || hop.GetState() == pb.ArmState_unreachable
	return epoch.hasFingerprints && epoch.clock.IsKnown() && hop.GetCurrentEpoch() == epoch.ID() && mayBeArmed
}

// computeQueryID hashes all that an answer depends on, so that one for another collector's query is never misread.
func computeQueryID(key queryKey, message *pb.FingerprintQuery) uint64 {
	content := append(make([]byte, 0, 128), key.peer...)
	for _, value := range []uint64{
		key.epoch.ID(), uint64(key.flow.Hash()), uint64(key.fingerprint), uint64(message.GetStart()), uint64(message.GetEnd()),
		uint64(compareFlags(key.isSent, false)), uint64(compareFlags(message.GetListsFingerprints(), false)), uint64(compareFlags(key.includesCompact, false)),
	} {
		content = binary.LittleEndian.AppendUint64(content, value)
	}
	for _, value := range message.GetMatchedFingerprints() {
		content = binary.LittleEndian.AppendUint32(content, value)
	}
	hash := fnv.New64a()
	hash.Write(content)
	return hash.Sum64()
}

func (e *Epoch) addAnswers(answers []*pb.FingerprintAnswer) {
	for _, answer := range answers {
		if query := e.queries.byID[answer.GetQueryId()]; query != nil && query.answer == nil {
			query.answer = answer
		}
	}
}

// ListOpenQueries returns the queries to e that the latest summary needs and that have no answer. e may be nil.
func (e *Epoch) ListOpenQueries() (messages []*pb.FingerprintQuery) {
	if e == nil {
		return nil
	}
	for _, query := range e.queries.open {
		if query.answer == nil {
			messages = append(messages, query.message)
		}
	}
	return messages
}

// CountAskedQueries returns a number that rises with each new query to e. e may be nil.
func (e *Epoch) CountAskedQueries() int {
	if e == nil {
		return 0
	}
	return e.queries.askedCount
}

// FindAnswerTime returns the collector's time from which a watermark of e answers all its open queries. e may be nil.
func (e *Epoch) FindAnswerTime() (answerTime time.Duration, hasOpenQuery bool) {
	if e != nil && e.queries.dueTime != fact.DistantPast {
		answerTime, hasOpenQuery = time.Duration(e.queries.dueTime), true
	}
	for _, message := range e.ListOpenQueries() {
		if dueTime := time.Duration(e.clock.Latest(message.GetEnd())); !hasOpenQuery || dueTime > answerTime {
			answerTime, hasOpenQuery = dueTime, true
		}
	}
	return answerTime, hasOpenQuery
}
