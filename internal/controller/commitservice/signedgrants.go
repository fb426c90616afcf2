package commitservice

import (
	"fmt"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/store"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// minSignatureLifetime is the least time that a signed grant gets to reach its agent.
const minSignatureLifetime = 3 * time.Second

// CheckCertificate returns an error if agents would refuse the grants that s signs. It then serves no collector, so that they
// use another controller.
func (s *Service) CheckCertificate() error {
	if credentials := s.config.Credentials; credentials != nil && time.Until(credentials.Expiry()) < minSignatureLifetime {
		return fmt.Errorf("the certificate of controller %s expires at %s; renew it with `hoptrace certs renew`", s.config.Name, credentials.Expiry().UTC().Format(time.RFC3339))
	}
	return nil
}

// listAssignedLocked returns the trace of each assignment of message.
func (s *Service) listAssignedLocked(message *pb.ControllerMessage) []*store.ActiveTrace {
	traces := make([]*store.ActiveTrace, len(message.GetAssignments()))
	for index, assignment := range message.GetAssignments() {
		traces[index] = s.traces[mark.Tag(assignment.GetTag())].stored
	}
	return traces
}

// signGrants must be called without the mutex, because each signature takes about 40 µs.
func (s *Service) signGrants(message *pb.ControllerMessage, traces []*store.ActiveTrace) (err error) {
	for index, assignment := range message.GetAssignments() {
		if assignment.GetState().GetDecided() { // It has no grants to sign, so its plan need not be decoded.
			continue
		}
		if assignment.CommittedGrants, err = commit.SignGrants(traces[index].GetPlanWithoutHints(), assignment.GetState(), s.config.Credentials.SignMessage); err != nil {
			return err
		}
	}
	return nil
}
