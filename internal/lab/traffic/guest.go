package traffic

import (
	"math"
	"math/bits"
	"time"

	"github.com/curiocloud/hoptrace/internal/lab/packet"
)

// replyRequestBit is set in the sequence field of a packet that asks for a reply. The other bits are the send time
// in lab time, so that a receiving guest needs no knowledge of the flow.
const replyRequestBit = 1 << 63

// AppendFrame appends the Ethernet frame of emission, a packet of f that is sent at sendTime, to buffer.
// sendTime is not negative.
func (f *Flow) AppendFrame(buffer []byte, emission *Emission, sendTime time.Duration) []byte {
	// The low bits are also the IPv4 identification, which must differ among the packets of a burst.
	stamp := uint64(sendTime/time.Microsecond)<<identificationBits | uint64(uint16(emission.Sequence))
	if f.Reply {
		stamp |= replyRequestBit
	}
	return packet.Build(buffer, &packet.Template{
		Flow: emission.Tuple, FlowID: f.ID, Size: int(emission.Size), Sequence: stamp, TTL: f.TTL, DontFragment: f.DontFragment,
		TCPFlags: emission.TCPFlags, Account: packet.Account{IsCounted: f.IsCounted, IsFiltered: f.IsCounted && !f.Filter.Matches(emission)},
	})
}

const identificationBits = 16

// ReceiveFrame counts frame, which reached a guest or the outside at now, in stats. It appends the reply to buffer if
// the frame asks for one. A fragmented packet counts, and is answered, when its first fragment arrives.
func ReceiveFrame(buffer []byte, frame *packet.Frame, now time.Duration, stats *Stats) []byte {
	if !frame.Label.Generated || frame.FragmentOffset != 0 {
		return buffer
	}
	if frame.Label.FlowID.IsReply() {
		stats.ReceivedReplyCount++
		return buffer
	}
	stamp := frame.Sequence()
	stats.ReceivedCount++
	if stamp != 0 {
		stats.countDelay(now - time.Duration(stamp&^replyRequestBit>>identificationBits)*time.Microsecond)
	}
	if stamp&replyRequestBit == 0 {
		return buffer
	}
	stats.SentReplyCount++
	return packet.Build(buffer, &packet.Template{
		Flow: frame.Flow.Reverse(), FlowID: frame.Label.FlowID.Reply(), Size: frame.Size(), Sequence: stamp &^ replyRequestBit,
		Account: packet.Account{IsCounted: frame.Label.Account.IsCounted},
	})
}

// The histogram of delays has 2^mantissaBits buckets for each power of two of microseconds.
const (
	mantissaBits = 5
	bucketCount  = (32 - mantissaBits + 1) << mantissaBits
)

// Stats counts the packets of guests, marked or not.
type Stats struct {
	SentCount          uint64 `json:"sent_count"`
	ReceivedCount      uint64 `json:"received_count"`
	SentReplyCount     uint64 `json:"sent_reply_count"`
	ReceivedReplyCount uint64 `json:"received_reply_count"`
	// DelayCounts is the histogram of the one-way delays of the received packets other than replies.
	DelayCounts [bucketCount]uint64 `json:"delay_counts"`
}

// Add adds other to s.
func (s *Stats) Add(other *Stats) {
	s.SentCount += other.SentCount
	s.ReceivedCount += other.ReceivedCount
	s.SentReplyCount += other.SentReplyCount
	s.ReceivedReplyCount += other.ReceivedReplyCount
	for bucket, count := range &other.DelayCounts {
		s.DelayCounts[bucket] += count
	}
}

// ComputeDelayQuantile returns the delay that the share probability of the packets did not exceed, rounded up by at
// most 1 µs or 3.2%. It returns 0 if there are none.
func (s *Stats) ComputeDelayQuantile(probability float64) time.Duration {
	var totalCount, cumulativeCount uint64
	for _, count := range &s.DelayCounts {
		totalCount += count
	}
	for bucket, count := range &s.DelayCounts {
		if cumulativeCount += count; count > 0 && float64(cumulativeCount) >= probability*float64(totalCount) {
			shift := max(bucket>>mantissaBits-1, 0)
			return time.Duration(bucket-shift<<mantissaBits+1) << shift * time.Microsecond
		}
	}
	return 0
}

func (s *Stats) countDelay(delay time.Duration) {
	microseconds := uint32(min(max(delay/time.Microsecond, 0), math.MaxUint32))
	shift := max(bits.Len32(microseconds)-mantissaBits-1, 0)
	s.DelayCounts[shift<<mantissaBits+int(microseconds>>shift)]++
}
