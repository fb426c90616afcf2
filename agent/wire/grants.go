package wire

import pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"

// GetSelection returns the fields of sampler that a controller's signature covers beside its grants: its ID, and those that
// decide which packets it marks.
func GetSelection(sampler *pb.Sampler) *pb.Sampler {
	return &pb.Sampler{
		SamplerId: sampler.GetSamplerId(), Port: sampler.GetPort(), Selector: sampler.GetSelector(), Filter: sampler.GetFilter(),
		Probe: sampler.GetProbe(), EchoIdentifier: sampler.GetEchoIdentifier(), FollowsDeliveries: sampler.GetFollowsDeliveries(),
	}
}
