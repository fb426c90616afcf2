package explain

import (
	"cmp"
	"slices"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// The last line of a lead is made of the constants of this file, so it can name nothing of the provider or of another tenant.
// Denials share one message, because a default deny may be another tenant's.
const (
	noLossMessage       = "We found no packet loss in our network during the test. Please check the systems at both ends, and report when it recurs."
	oneDirectionMessage = "We found no loss on the way to the destination during the test. We have not tested the replies."
	noRepliesMessage    = "The packets crossed our network, and we saw no replies. If you expect some, please check the destination's service and firewall."
	anyProtocolMessage  = "We found no loss in a sample of this traffic. Please tell us which connection fails, so that we can test it."
	probesMessage       = "Our test packets crossed our network without loss. Please send the affected traffic, so that we can test it too."
	delayMessage        = "We found no packet loss during the test, but a delay in our network, which we are investigating."
	openQuestionMessage = "The packets that we sampled arrived, but others may not have. We are investigating further."
	noTrafficMessage    = "We saw no such traffic during the test. Please confirm the addresses and ports, and send it while we test again."
	unansweredMessage   = "We saw no such traffic during the test. Please confirm the addresses and ports. If you were sending it, we will investigate further."
	untranslatedMessage = "The packets left our network, and we saw no replies. We are checking the translation of their source address."
	suspectedMessage    = "We see signs of packet loss, but have not confirmed it. We are investigating further."
	inconclusiveMessage = "Our test could not show whether packets are lost. We are investigating further."
	lossMessage         = "We confirmed packet loss on this path, and are passing it to the responsible team."
	denialMessage       = "Firewall rules refuse this traffic. If it should pass, the owner of those rules must allow it."
	rateLimitMessage    = "Packets are dropped because traffic exceeds a rate limit. We are checking that limit."
	sizeMessage         = "Large packets are lost on this path. A smaller MTU may help while we investigate."
	destinationMessage  = "Packets are dropped because their destination cannot be reached. Please confirm its address while we investigate."
	sourceMessage       = "Packets are dropped because their source address is not accepted. Please confirm that address while we investigate."
	otherLossMessage    = "We are investigating another cause too."
)

var dropMessages = map[pb.DropReason]string{
	pb.DropReason_acl_deny: denialMessage, pb.DropReason_rate_limit: rateLimitMessage, pb.DropReason_mtu_exceeded: sizeMessage, pb.DropReason_spoof_check: sourceMessage,
	pb.DropReason_no_route: destinationMessage, pb.DropReason_blackhole_route: destinationMessage, pb.DropReason_no_neighbor: destinationMessage,
	pb.DropReason_port_down: destinationMessage, pb.DropReason_lb_no_backend: destinationMessage,
}

// adviseCustomer returns the message for a verdict with groups, which is not empty.
func (w wording) adviseCustomer(groups []packetGroup, counted countedLoss) string {
	index := slices.IndexFunc(groups, func(group packetGroup) bool { return group.site != nil })
	switch verdict := w.trace.GetVerdict(); {
	case index >= 0:
	case counted.missingCount > 0 || verdict.GetReason() == pb.InconclusiveReason_unsampled_loss:
		return suspectedMessage
	case verdict.GetReason() == pb.InconclusiveReason_no_traffic && w.mayLackNeighbor():
		return unansweredMessage
	case verdict.GetReason() == pb.InconclusiveReason_no_traffic:
		return noTrafficMessage
	default:
		return inconclusiveMessage
	}
	message := w.getSiteMessage(groups[index])
	if message != lossMessage && (counted.missingCount > 0 || slices.ContainsFunc(groups, func(group packetGroup) bool {
		return group.site == nil && group.isMajor && group.getSeenCount() > 0 || group.site != nil && w.getSiteMessage(group) != message
	})) {
		return message + " " + otherLossMessage
	}
	return message
}

func (w wording) getSiteMessage(group packetGroup) string {
	switch {
	case w.isLossBySize(group.site, group.result):
		return sizeMessage
	case isShaped(group.site.GetDrop()):
		return rateLimitMessage
	case w.isTunnelDrop(group.site.GetDrop()) || mayBeMisdirected(group.site):
		return lossMessage
	default:
		return cmp.Or(dropMessages[group.site.GetDrop().GetReason()], lossMessage)
	}
}
