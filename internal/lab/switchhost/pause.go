package switchhost

import (
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// samplerObserver notes the ports at which a collector asks for a sampler, for traffic.Flow.PauseTime.
type samplerObserver struct {
	agent.Exchange
	owner *hostedSwitch
}

// Handle implements agent.Exchange.
func (o samplerObserver) Handle(message *pb.CollectorMessage) {
	for _, request := range message.GetSubscribes() {
		for _, sampler := range request.GetSamplers() {
			o.owner.sampledPorts.LoadOrStore(sampler.GetPort(), true)
		}
	}
	o.Exchange.Handle(message)
}

// isPaused reports whether the packet that f has scheduled for sendTime is skipped, because no sampler has been requested for f.
func (f *runningFlow) isPaused(sendTime time.Duration) bool {
	if f.PauseTime == 0 || sendTime < f.PauseTime {
		return false
	}
	if _, isSampled := f.source.sampledPorts.Load(f.Port); isSampled {
		f.PauseTime = 0
	}
	return f.PauseTime != 0
}
