package linux_test

import (
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/flow"
	"github.com/curiocloud/hoptrace/internal/datapath/linux/hooks"
)

// An agent that has just started is in the same state as one without a rule.
func TestWatermarkDoesNotWaitForACompactMarkFromBeforeTheTracepoints(t *testing.T) {
	t.Parallel()
	o := buildOverlay(t, overlayConfig{})
	o.hosts[0].startAgent(t)
	o.hosts[1].startAgent(t, "--arm-ahead=false")
	waitUntil(t, "the receiver's agent listens", func() bool {
		connection, err := o.hosts[1].Dial()
		return err == nil && connection.Close() == nil
	})
	o.collectors = []*collector{connectCollector(t, o.hosts[0].Dial)}
	client, server := o.traceFlow(t, flow.UDP, 1)
	startTime := o.collectors[0].status.GetReplyTime() // The agents share the kernel's clock.
	o.sendUntilMarked(t, 1, o.newDatagramSender(t, client, server))

	receiver := connectCollector(t, o.hosts[1].Dial)
	receiver.fetch()
	receiver.subscribe()
	if age := time.Duration(receiver.status.GetReplyTime() - startTime); age >= hooks.QueueTimeout {
		t.Errorf("the watermark came %v after the mark, expected it before the packet's slot expires after %v", age, hooks.QueueTimeout)
	}
}
