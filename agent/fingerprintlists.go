package agent

import (
	"github.com/curiocloud/hoptrace/fingerprint"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// To find unmarked packets that a link has lost, its sender lists their fingerprints, and its receiver matches that list.

// MaxListedFingerprintCount bounds the fingerprints of one query and of one answer.
const MaxListedFingerprintCount = 1 << 15

func (q *fingerprintQuery) hasList() bool { return q.isListing || len(q.matched) > 0 }

// visitSegments calls visit with the fingerprint of each packet that entry stands for.
func visitSegments(entry FingerprintEntry, visit func(value uint32)) {
	for index := range max(entry.SegmentCount, 1) {
		visit(fingerprint.ComputeForSegment(entry.Fingerprint, index, entry.SegmentPayloadSize))
	}
}

// listFingerprints sets the result of query.
func (s *ringScan) listFingerprints(query *scannedQuery, offloaded FingerprintRings) {
	query.result = &pb.FingerprintAnswer{QueryId: query.id}
	expectedKey, connectionKey, listed := computeLinkKey(query.tunnelEnd, &query.tuple), fingerprint.ComputeConnectionKey(&query.tuple), &query.result.Fingerprints
	completeSince := s.readRing(offloaded, func(linkKey uint32, entry FingerprintEntry) {
		if linkKey == expectedKey && entry.ConnectionKey == connectionKey && entry.Time <= query.end && !entry.IsClaimed && len(*listed) < MaxListedFingerprintCount {
			visitSegments(entry, func(value uint32) { *listed = append(*listed, value) })
		}
	})
	*listed = (*listed)[:min(len(*listed), MaxListedFingerprintCount)]
	s.setCompleteSince(query, completeSince)
}

// matchFingerprints sets the result of query.
func (s *ringScan) matchFingerprints(query *scannedQuery, offloaded FingerprintRings) {
	unmatchedCounts := make(map[uint32]int, len(query.matched))
	for _, value := range query.matched {
		unmatchedCounts[value]++
	}
	var matchedCount uint32
	match := func(value uint32) {
		if unmatchedCounts[value] > 0 {
			unmatchedCounts[value]--
			matchedCount++
		}
	}
	expectedKey := computeLinkKey(query.tunnelEnd, &query.tuple)
	completeSince := s.readRing(offloaded, func(linkKey uint32, entry FingerprintEntry) {
		if linkKey == expectedKey {
			visitSegments(entry, match)
		}
	})
	query.result = &pb.FingerprintAnswer{QueryId: query.id, MatchedCount: &matchedCount}
	s.setCompleteSince(query, completeSince)
}

// countAnswerValues returns the answers of watermark and their fingerprints. None takes more of a message than a record.
func countAnswerValues(watermark *pb.Watermark) (count uint32) {
	for _, answer := range watermark.GetFingerprintAnswers() {
		count += 1 + uint32(len(answer.GetFingerprints()))
	}
	return count
}
