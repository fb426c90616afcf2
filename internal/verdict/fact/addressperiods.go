package fact

import (
	"slices"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// MinEchoSilence is for how long after a packet has left a standby must go on not answering echoes. A switch that runs answers
// one of them, even over a link that loses most.
const MinEchoSilence = 4 * time.Second

// ExcludesStandby reports whether watermark, that of a sender, shows that standbyID cannot have got the packets that left for
// receiverID from firstTime to lastTime on the sender's clock: the receiver had the address, and the standby did not run.
func ExcludesStandby(formatVersion uint32, watermark *pb.Watermark, receiverID, standbyID string, firstTime, lastTime int64) bool {
	for _, period := range watermark.GetAddressPeriods() {
		// The sender may know the address by the name of either switch.
		isOfPair := period.GetHolderSwitchId() == receiverID && period.GetSilentSwitchId() == standbyID &&
			(period.GetPeer() == receiverID || period.GetPeer() == standbyID)
		if isOfPair && period.GetStart() <= firstTime && lastTime+int64(MinEchoSilence) <= period.GetEnd() &&
			(!StandbysObserved.AppliesTo(formatVersion) || IsAnswered(period, firstTime, lastTime)) {
			return true
		}
	}
	return false
}

// IsAnswered reports whether the holder of period answered each echo from the last before firstTime to the first after lastTime.
func IsAnswered(period *pb.AddressPeriod, firstTime, lastTime int64) bool {
	return period.GetListsUnanswered() && !slices.ContainsFunc(period.GetUnanswered(), func(gap *pb.Interval) bool {
		return gap.GetStart() <= lastTime && firstTime <= gap.GetEnd()
	})
}
