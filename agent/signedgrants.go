package agent

import (
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent/wire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Signer holds the key of a switch and the authorities that it trusts. *agenttls.Server implements it.
type Signer interface {
	// GetName returns the switch's ID.
	GetName() string
	SignMessage(payload []byte) (*pb.SignedMessage, error)
	// VerifyControllerMessage returns an error unless a trusted controller has signed message.
	VerifyControllerMessage(message *pb.SignedMessage) error
}

var errUnsignedGrant = errors.New("no controller has signed it; controllers and collectors must be upgraded before agents")

// verifiedGrants is what a Subscribe proves. committed has only the samplers of this switch. It is nil if the request has no
// signature, or if err says why that is not valid.
type verifiedGrants struct {
	committed *pb.CommittedGrants
	err       error
}

// verifyGrants must be called without the mutex, because it takes about 100 µs.
func (a *Agent) verifyGrants(request *pb.Subscribe) verifiedGrants {
	signer, signed, committed := a.config.Signer, request.GetCommittedGrants(), &pb.CommittedGrants{}
	if signer == nil || signed == nil {
		return verifiedGrants{}
	}
	if err := signer.VerifyControllerMessage(signed); err != nil {
		return verifiedGrants{err: fmt.Errorf("its signature is not valid: %w", err)}
	}
	if err := proto.Unmarshal(signed.GetPayload(), committed); err != nil {
		return verifiedGrants{err: fmt.Errorf("decode the committed grants: %w", err)}
	}
	if committed.GetTag() != request.GetTag() {
		return verifiedGrants{err: fmt.Errorf("the signature is for tag %d, expected %d", committed.GetTag(), request.GetTag())}
	}
	committed.Samplers = slices.DeleteFunc(committed.GetSamplers(), func(entry *pb.CommittedSampler) bool { return entry.GetSwitchId() != signer.GetName() })
	return verifiedGrants{committed: committed}
}

// update keeps the latest committed grants of a trace, and the error of the latest signature.
func (v *verifiedGrants) update(received verifiedGrants) {
	if received.committed == nil && received.err == nil {
		return
	}
	v.err = received.err
	if received.committed != nil && received.committed.GetGrantCount() >= v.committed.GetGrantCount() {
		v.committed = received.committed
	}
}

// admitGrants reports whether s may take request. Otherwise it closes s, which then reports why.
func (a *Agent) admitGrants(s *sampler, request *pb.Sampler) bool {
	if a.config.Signer == nil {
		return true
	}
	err := s.checkGrants(request)
	if err != nil {
		s.errorText, s.hasRefusedGrant = sanitizeText("the agent refused a grant of packet IDs: "+err.Error()), true
		a.closeSampler(s, pb.SamplerState_sampler_unsupported)
	}
	return err == nil
}

// checkGrants returns an error unless a controller has committed each new grant of request for the packets that s selects.
func (s *sampler) checkGrants(request *pb.Sampler) error {
	// A sampler takes some fields from its first request, and others from each that installs its rule.
	if s.selection == nil {
		s.selection = wire.GetSelection(request)
	} else if s.installation.state == ruleAbsent && !proto.Equal(wire.GetSelection(request), s.selection) {
		s.hasChangedSelection = true
	}
	if s.hasChangedSelection && len(s.grants)+len(request.GetGrants()) > 0 {
		return errors.New("a request has changed the port or the flow of the sampler")
	}
	verified := &s.trace.verifiedGrants
	for _, grant := range request.GetGrants() {
		if request.GetGrantEpoch() != s.trace.epoch || !s.isNewGrant(grant) || s.isCommitted(grant) {
			continue
		}
		if verified.err != nil {
			return verified.err
		}
		if verified.committed == nil {
			return errUnsignedGrant
		}
		return fmt.Errorf("no controller has committed the %d IDs from %d for this sampler and flow", grant.GetCount(), grant.GetFirst())
	}
	return nil
}

func (s *sampler) isCommitted(grant *pb.Range) bool {
	return slices.ContainsFunc(s.trace.verifiedGrants.committed.GetSamplers(), func(entry *pb.CommittedSampler) bool {
		return entry.GetEpoch() == s.trace.epoch && entry.GetSelection().GetSamplerId() == s.id && proto.Equal(entry.GetSelection(), s.selection) &&
			slices.ContainsFunc(entry.GetGrants(), func(committed *pb.Range) bool {
				return committed.GetFirst() == grant.GetFirst() && committed.GetCount() >= grant.GetCount()
			})
	})
}
