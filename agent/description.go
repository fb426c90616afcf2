package agent

import (
	"github.com/curiocloud/hoptrace/internal/version"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxLimitationCount bounds the limitations of a datapath in one description.
const maxLimitationCount = 32

// LimitationReporter is a Datapath that tells `hoptrace check` what keeps traces at its switch from their answer.
type LimitationReporter interface {
	// ListLimitations must not block. The caller does not modify the result.
	ListLimitations() []*pb.Limitation
}

// describe is called without the lock.
func (a *Agent) describe() *pb.AgentDescription {
	description := &pb.AgentDescription{Version: version.Get(), SupportsEvidenceV6: true}
	if reporter, isReporter := a.config.Datapath.(LimitationReporter); isReporter {
		reported := reporter.ListLimitations()
		for _, limitation := range reported[:min(len(reported), maxLimitationCount)] {
			description.Limitations = append(description.Limitations, &pb.Limitation{
				Topic: limitation.GetTopic(), IsBlocking: limitation.GetIsBlocking(),
				Effect: sanitizeText(limitation.GetEffect()), Remedy: sanitizeText(limitation.GetRemedy()), Detail: sanitizeText(limitation.GetDetail()),
			})
		}
	}
	if !a.config.HasCompactMarks {
		description.Limitations = append(description.Limitations, &pb.Limitation{
			Topic:  pb.LimitationTopic_topic_encapsulation,
			Effect: "The switch does not read the compact mark, so no trace gets past a link with plain VXLAN, or follows a packet within 20 to 28 bytes of the MTU.",
			Remedy: "Use Geneve or VXLAN-GPE with that much MTU headroom, or a switch that supports the compact mark.",
		})
	}
	if !a.config.HasFingerprints {
		description.Limitations = append(description.Limitations, &pb.Limitation{
			Topic:  pb.LimitationTopic_topic_agent,
			Effect: "The switch keeps no fingerprints, so a link at it that loses only some packets is not named.",
			Remedy: "Use a switch whose datapath supports fingerprints.",
		})
	}
	return description
}
