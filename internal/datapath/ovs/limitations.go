package ovs

import pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"

// ListLimitations implements agent.LimitationReporter.
func (a *adapter) ListLimitations() []*pb.Limitation {
	return []*pb.Limitation{{
		Topic:  pb.LimitationTopic_topic_agent,
		Effect: "The agent for Open vSwitch in user space logs packets and cannot mark them, so no trace starts at this switch.",
		Remedy: "Trace from the flow's other end, or use the kernel datapath with the Linux agent.",
	}}
}
