package commitservice

import (
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// listPlansLocked returns the plan of each assignment of message.
func (s *Service) listPlansLocked(message *pb.ControllerMessage) []*pb.TracePlan {
	plans := make([]*pb.TracePlan, len(message.GetAssignments()))
	for index, assignment := range message.GetAssignments() {
		plans[index] = s.traces[mark.Tag(assignment.GetTag())].stored.Plan
	}
	return plans
}

// signGrants must be called without the mutex, because each signature takes about 40 µs.
func (s *Service) signGrants(message *pb.ControllerMessage, plans []*pb.TracePlan) (err error) {
	for index, assignment := range message.GetAssignments() {
		if assignment.CommittedGrants, err = commit.SignGrants(plans[index], assignment.GetState(), s.config.Credentials.SignMessage); err != nil {
			return err
		}
	}
	return nil
}
