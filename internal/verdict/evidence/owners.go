package evidence

import (
	"net/netip"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// maxQuestionCount bounds one lookup. The next summary asks about the remaining addresses.
const maxQuestionCount = 256

// Owners is what the inventory says about the destination addresses of packets that ended at a port.
type Owners struct {
	// IsProvisional makes Summarize take a port without an answer for the right one. It must be false for a verdict.
	IsProvisional bool
	answers       map[portAddress]pb.AddressOwner
	// questions are those that the latest summary lacked an answer to.
	questions map[portAddress]bool
}

// AddAnswers adds the owners of entries.
func (o *Owners) AddAnswers(entries []*pb.PortAddress) {
	if o.answers == nil {
		o.answers = map[portAddress]pb.AddressOwner{}
	}
	for _, entry := range entries {
		if address, err := netip.ParseAddr(entry.GetAddress()); err == nil {
			key := portAddress{entry.GetPort(), address}
			o.answers[key] = entry.GetOwner()
			delete(o.questions, key)
		}
	}
}

// HasQuestions reports whether ListQuestions returns any.
func (o *Owners) HasQuestions() bool { return len(o.questions) > 0 }

// ListQuestions returns the entries whose owner the latest summary lacked, in no order.
func (o *Owners) ListQuestions() (entries []*pb.PortAddress) {
	for key := range o.questions {
		entries = append(entries, &pb.PortAddress{Port: key.port, Address: key.address.String()})
	}
	return entries
}

// findOwner returns the answer for key, or notes the question.
func (o *Owners) findOwner(key portAddress) (owner pb.AddressOwner, isKnown bool) {
	if owner, isKnown = o.answers[key]; !isKnown && len(o.questions) < maxQuestionCount {
		if o.questions == nil {
			o.questions = map[portAddress]bool{}
		}
		o.questions[key] = true
	}
	return owner, isKnown
}
