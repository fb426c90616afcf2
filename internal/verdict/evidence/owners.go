package evidence

import (
	"net/netip"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxQuestionCount bounds one lookup. The next summary asks about the remaining addresses.
const maxQuestionCount = 256

// ownerQuestion asks whether packets for an address belong at a port.
type ownerQuestion struct {
	portAddress
	// isTranslated is set if the packets had another destination at their first hop.
	isTranslated bool
}

// Owners is what the inventory says about the destination addresses of packets that ended at a port.
type Owners struct {
	// IsProvisional makes Summarize take a port without an answer for the right one. It must be false for a verdict.
	IsProvisional bool
	answers       map[ownerQuestion]pb.AddressOwner
	// questions are those that the latest summary lacked an answer to. A value is set if it presumed the port to be right.
	questions map[ownerQuestion]bool
}

// AddAnswers adds the owners of entries, and reports whether they only confirm what the latest summary has presumed.
func (o *Owners) AddAnswers(entries []*pb.PortAddress) (confirmsSummary bool) {
	if o.answers == nil {
		o.answers = map[ownerQuestion]pb.AddressOwner{}
	}
	confirmsSummary = o.IsProvisional && len(o.questions) < maxQuestionCount
	for _, entry := range entries {
		if address, err := netip.ParseAddr(entry.GetAddress()); err == nil {
			key := ownerQuestion{portAddress{entry.GetPort(), address}, entry.GetIsTranslated()}
			o.answers[key] = entry.GetOwner()
			confirmsSummary = confirmsSummary && o.questions[key] && entry.GetOwner() == pb.AddressOwner_owned_by_port
			delete(o.questions, key)
		}
	}
	return confirmsSummary
}

// HasQuestions reports whether ListQuestions returns any.
func (o *Owners) HasQuestions() bool { return len(o.questions) > 0 }

// ListQuestions returns the entries whose owner the latest summary lacked, in no order.
func (o *Owners) ListQuestions() (entries []*pb.PortAddress) {
	for key := range o.questions {
		entries = append(entries, &pb.PortAddress{Port: key.port, Address: key.address.String(), IsTranslated: key.isTranslated})
	}
	return entries
}

// findOwner returns the answer for key, or notes the question. isPresumed is set if the caller takes the port to be right without one.
func (o *Owners) findOwner(key ownerQuestion, isPresumed bool) (owner pb.AddressOwner, isKnown bool) {
	if owner, isKnown = o.answers[key]; !isKnown && len(o.questions) < maxQuestionCount {
		if o.questions == nil {
			o.questions = map[ownerQuestion]bool{}
		}
		wasPresumed, wasAsked := o.questions[key]
		o.questions[key] = isPresumed && (wasPresumed || !wasAsked)
	}
	return owner, isKnown
}
