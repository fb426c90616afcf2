package verdict

import (
	"cmp"
	"math"
	"slices"

	"github.com/curiocloud/hoptrace/internal/util/packetset"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxCoincidence bounds the probability that loss which ignores a property of the packets is said to follow it. It is
// just below 1/1,000, which some samples give exactly, so that rounding cannot differ between machines.
const maxCoincidence = 0.000999

// sentPacket is a marked packet that was lost on a link or crossed it.
type sentPacket struct {
	header *pb.OuterHeader
	isLost bool
}

// describeUnderlay sets the underlay of each link among the sites of result whose sender reported outer headers.
func describeUnderlay(analysis *proof.Analysis, result *pb.DirectionResult, sample *proof.Sample) {
	for _, link := range analysis.Evidence.GetLinkHeaders() {
		for _, site := range result.GetLossSites() {
			if site.GetKind() == pb.SiteKind_before_hop && site.GetPreviousSwitchId() == link.GetSenderSwitchId() && site.GetSwitchId() == link.GetReceiverSwitchId() {
				site.Underlay = buildUnderlayReport(analysis, sample, site, link)
			}
		}
	}
}

func buildUnderlayReport(analysis *proof.Analysis, sample *proof.Sample, site *pb.LossSite, link *pb.LinkHeaders) *pb.UnderlayReport {
	report := &pb.UnderlayReport{}
	var arrivedIDs packetset.Set
	for _, group := range sample.Groups {
		if hasCrossed(analysis, group.Steps, site) {
			arrivedIDs, report.ArrivedSizes = arrivedIDs.Union(group.PacketIDs), extendSizes(report.ArrivedSizes, group.Steps[0])
		}
	}
	var packets []sentPacket
	paths := make([]*pb.UnderlayPath, len(link.GetHeaders()))
	for packetID, number := range link.GetHeaderNumbers() {
		isLost := packetset.Set(site.GetPacketIds()).Contains(packetID)
		if number == 0 || int(number) > len(paths) || !isLost && !arrivedIDs.Contains(packetID) {
			continue
		}
		path := paths[number-1]
		if path == nil {
			path = &pb.UnderlayPath{Header: link.Headers[number-1]}
			paths[number-1], report.Paths = path, append(report.Paths, path)
		}
		if packets = append(packets, sentPacket{path.GetHeader(), isLost}); isLost {
			path.LostCount++
		} else {
			path.ArrivedCount++
		}
	}
	slices.SortStableFunc(report.Paths, func(left, right *pb.UnderlayPath) int { return cmp.Compare(right.GetLostCount(), left.GetLostCount()) })
	report.FollowsInterface, report.FollowsSourcePort = findLossPattern(packets)
	report.FollowsSize = IsLossBySize(site, report.GetArrivedSizes(), uint32(arrivedIDs.Count()))
	return report
}

// hasCrossed reports whether the packets with steps were sent on the link of site, and each copy and fragment of them arrived.
func hasCrossed(analysis *proof.Analysis, steps []*pb.Step, site *pb.LossSite) bool {
	var leaveCount, arrivalCount int
	for _, step := range steps {
		switch event, switchID := analysis.GetEvent(step), analysis.GetEpoch(step).GetSwitchId(); {
		case event.GetKind() == pb.EventKind_leave && switchID == site.GetPreviousSwitchId() && event.GetPeer() == site.GetSwitchId():
			leaveCount++
		case event.GetKind() == pb.EventKind_arrive && switchID == site.GetSwitchId() && event.GetPeer() == site.GetPreviousSwitchId():
			arrivalCount++
		}
	}
	return leaveCount > 0 && arrivalCount >= leaveCount
}

// IsLossBySize reports whether site lost only packets that are larger than all passedCount packets with passedSizes. If the
// loss ignores the size, the lost packets are the largest ones in at most 1 of "all choose lost" samples.
func IsLossBySize(site *pb.LossSite, passedSizes *pb.SizeRange, passedCount uint32) bool {
	return passedSizes.GetMaxBytes() > 0 && site.GetSizes().GetMinBytes() > passedSizes.GetMaxBytes() &&
		-computeLogBinomial(int(passedCount+site.GetPacketCount()), int(site.GetPacketCount())) <= math.Log(maxCoincidence)
}

// findLossPattern takes the packets of a link in the order of their marking. At most one result is true.
func findLossPattern(packets []sentPacket) (followsInterface, followsSourcePort bool) {
	// A packet before the first loss or after the last may only have missed the fault.
	first := slices.IndexFunc(packets, func(packet sentPacket) bool { return packet.isLost })
	if first < 0 {
		return false, false
	}
	for packets = packets[first:]; !packets[len(packets)-1].isLost; {
		packets = packets[:len(packets)-1]
	}
	followsInterface, lossyInterfaces := isLossConfined(packets, (*pb.OuterHeader).GetInterfaceName)
	followsSourcePort, lossyPorts := isLossConfined(packets, (*pb.OuterHeader).GetSourcePort)
	if !followsInterface || !followsSourcePort {
		return followsInterface, followsSourcePort
	}
	// A bond hashes the port too, so a few ports on a faulty path further on can share a member by chance.
	portsOfLossyInterfaces := map[uint32]bool{}
	for _, packet := range packets {
		if port := packet.header.GetSourcePort(); port != 0 && (lossyInterfaces[packet.header.GetInterfaceName()] || lossyPorts[port]) {
			portsOfLossyInterfaces[port] = true
		}
	}
	logCoincidence := computeLogBinomial(len(lossyInterfaces), countLossy(lossyInterfaces)) +
		computeLogBinomial(len(portsOfLossyInterfaces), countLossy(lossyPorts)) - computeLogBinomial(len(lossyPorts), countLossy(lossyPorts))
	followsInterface = logCoincidence <= math.Log(maxCoincidence)
	return followsInterface, !followsInterface
}

// outcomeCounts counts packets, or observations of them.
type outcomeCounts struct{ lostCount, lossyKeyCount, totalCount int }

func (c *outcomeCounts) add(isLost, hasLossyKey bool) {
	if c.totalCount++; hasLossyKey {
		c.lossyKeyCount++
	}
	if isLost {
		c.lostCount++
	}
}

// computeLogCoincidence returns the logarithm of the probability that a random choice of the lost ones has only lossy keys.
func (c *outcomeCounts) computeLogCoincidence() float64 {
	return computeLogBinomial(c.lossyKeyCount, c.lostCount) - computeLogBinomial(c.totalCount, c.lostCount)
}

// isLossConfined reports whether the lost packets have fewer keys than chance explains, and returns for each key whether it
// lost any. Packets with the zero key are left out.
func isLossConfined[Key comparable](packets []sentPacket, getKey func(*pb.OuterHeader) Key) (isConfined bool, isLossy map[Key]bool) {
	var unknown Key
	isLossy = map[Key]bool{}
	for _, packet := range packets {
		if key := getKey(packet.header); key != unknown {
			isLossy[key] = isLossy[key] || packet.isLost
		}
	}
	// An outage takes consecutive packets, and a connection sends consecutive ones, so a run of packets with one outcome is one
	// observation of each of its keys. That overrates a sparse key, so the counts of packets must agree.
	var byPacket, byObservation outcomeCounts
	run, lastRuns := 1, map[Key]int{}
	for index, packet := range packets {
		if index > 0 && packet.isLost != packets[index-1].isLost {
			run++
		}
		if key := getKey(packet.header); key != unknown {
			if byPacket.add(packet.isLost, isLossy[key]); lastRuns[key] != run {
				byObservation.add(packet.isLost, isLossy[key])
			}
			lastRuns[key] = run
		}
	}
	// Any set of as many keys would have counted.
	logCoincidence := computeLogBinomial(len(isLossy), countLossy(isLossy)) + max(byPacket.computeLogCoincidence(), byObservation.computeLogCoincidence())
	return logCoincidence <= math.Log(maxCoincidence), isLossy
}

func countLossy[Key comparable](isLossy map[Key]bool) (lossyCount int) {
	for _, hasLoss := range isLossy {
		if hasLoss {
			lossyCount++
		}
	}
	return lossyCount
}

// computeLogBinomial returns the natural logarithm of "totalCount choose chosenCount".
func computeLogBinomial(totalCount, chosenCount int) float64 {
	total, _ := math.Lgamma(float64(totalCount + 1))
	chosen, _ := math.Lgamma(float64(chosenCount + 1))
	others, _ := math.Lgamma(float64(totalCount - chosenCount + 1))
	return total - chosen - others
}
