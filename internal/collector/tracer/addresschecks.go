package tracer

import (
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/fact"
	"github.com/curiocloud/hoptrace/internal/verdict/proof"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// A link to a failover group is not named while a member that may hold the address is unreachable. The sender's echoes can
// show that the member does not run, and who has the address.

// holderCheckTimeout is the time that the first echo of checkAddressHolders gets for its round trip.
const holderCheckTimeout = 200 * time.Millisecond

// maxAddressCheckCount bounds the checks of checkAddresses at one sender. An agent takes twice as many, so those of checkAddressHolders fit too.
// A member without a check withholds the link, as one does that runs.
const maxAddressCheckCount = 16

// checkAddresses asks each sender to check the addresses that an unreachable switch may hold.
func (k *linkWatcher) checkAddresses() {
	if len(k.plan.GetFailoverGroups()) == 0 || k.phase != marking {
		return
	}
	for _, silent := range k.sessions {
		if !k.mayBeDown(silent) {
			continue
		}
		for _, group := range k.plan.GetFailoverGroups() {
			if slices.Contains(group.GetSwitchIds(), silent.switchID) {
				k.checkGroupAddresses(group, silent.switchID)
			}
		}
	}
}

// checkAddressHolders asks who has the address of the receiver of each link on which marks have vanished. A switch that the
// inventory does not list as its standby may have taken it over. The verdict waits for one echo, and not for an answer to it.
func (k *linkWatcher) checkAddressHolders() {
	for _, sender := range k.sessions {
		if !sender.status.GetSendsEchoes() || sender.state != pb.ArmState_armed {
			continue
		}
		isChecking := false
		for _, receiverID := range k.analysis.lossyReceiverIDs {
			if !slices.Contains(sender.status.GetNextSwitchIds(), receiverID) {
				continue
			}
			if isChecking = true; !slices.ContainsFunc(sender.addressChecks, func(check *pb.AddressCheck) bool { return check.GetPeer() == receiverID }) {
				sender.addressChecks, sender.holderCheckTime = append(sender.addressChecks, &pb.AddressCheck{Peer: receiverID}), k.now
			}
		}
		if dueTime := sender.holderCheckTime + holderCheckTimeout; isChecking && !sender.hasWatermark(dueTime) && dueTime < k.computeDueTime()-timing.answerTimeout {
			k.analysis.addPending(&proof.Missing{Result: fact.Result{SwitchID: sender.switchID, DueTime: int64(dueTime)}}, false)
		}
	}
}

// mayBeDown reports whether s is unreachable, or has not given its first answer as promptly as a switch that runs. Only the marks
// after the first echo can prove a loss, so the check does not wait for timing.answerTimeout.
func (k *linkWatcher) mayBeDown(s *session) bool {
	if s.status != nil || s.state == pb.ArmState_unreachable {
		return s.state == pb.ArmState_unreachable
	}
	if k.config.GetOutage != nil {
		if duration, _ := k.config.GetOutage(s.switchID); duration > 0 {
			return true
		}
	}
	k.wakeAt(s.stateTime + timing.hintTimeout)
	return k.now >= s.stateTime+timing.hintTimeout
}

func (k *linkWatcher) checkGroupAddresses(group *pb.FailoverGroup, silentID string) {
	for _, sender := range k.sessions {
		for _, peer := range sender.status.GetNextSwitchIds() {
			isRequested := slices.ContainsFunc(sender.addressChecks, func(check *pb.AddressCheck) bool {
				return check.GetPeer() == peer && check.GetSilentSwitchId() == silentID
			})
			if sender.status.GetSendsEchoes() && !isRequested && len(sender.addressChecks) < maxAddressCheckCount && slices.Contains(group.GetSwitchIds(), peer) {
				sender.addressChecks = append(sender.addressChecks, &pb.AddressCheck{Peer: peer, SilentSwitchId: silentID})
			}
		}
	}
}

// findAddressHolder returns the switch that last answered at the address that s has for peer, or peer.
func (s *session) findAddressHolder(peer string) string {
	for _, period := range slices.Backward(s.status.GetAddressPeriods()) {
		if period.GetPeer() == peer && period.GetSilentSwitchId() == peer {
			return period.GetHolderSwitchId()
		}
	}
	return peer
}

// findAddressName returns the peer for whose address holderID last answered in its place, or holderID.
func (s *session) findAddressName(holderID string) string {
	for _, peer := range s.status.GetNextSwitchIds() {
		if s.findAddressHolder(peer) == holderID {
			return peer
		}
	}
	return holderID
}

// isSilentOnUnderlay reports whether the echoes of a sender show that s does not run. The trace then does not wait for it.
func (k *linkWatcher) isSilentOnUnderlay(s *session) bool {
	if len(k.plan.GetFailoverGroups()) == 0 || s.state != pb.ArmState_unreachable {
		return false
	}
	if !k.hasCurrentSilences {
		k.underlaySilentIDs, k.hasCurrentSilences = k.underlaySilentIDs[:0], true
		for _, sender := range k.sessions {
			for _, period := range sender.epoch.Watermark().GetAddressPeriods() {
				if time.Duration(period.GetEnd()-period.GetStart()) >= fact.MinEchoSilence {
					k.underlaySilentIDs = append(k.underlaySilentIDs, period.GetSilentSwitchId())
				}
			}
		}
	}
	return slices.Contains(k.underlaySilentIDs, s.switchID)
}

// awaitEchoes makes the verdict wait for the period that covers the packets of group, if they have gone missing on a checked link.
func (k *linkWatcher) awaitEchoes(analysis *proof.Analysis, group *proof.Group) {
	if !group.IsOnLink() || !group.IsPending() {
		return
	}
	sender := k.findSession(group.Site.PreviousSwitchID)
	if sender == nil || sender.state != pb.ArmState_armed || !slices.ContainsFunc(sender.addressChecks, func(check *pb.AddressCheck) bool { return check.GetSilentSwitchId() != "" }) {
		return
	}
	dueTime := time.Duration(analysis.GetInterval(group.Steps[len(group.Steps)-1]).End.Latest()) + fact.MinEchoSilence + timing.echoMargin
	if !sender.hasWatermark(dueTime) {
		k.analysis.addPending(&proof.Missing{Result: fact.Result{SwitchID: sender.switchID, DueTime: int64(dueTime)}}, false)
	}
}
