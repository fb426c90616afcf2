package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	"github.com/curiocloud/hoptrace/internal/expectedfailure"
)

func TestAgentMarksNothingForAnUncommittedGrant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, agent.Config{}, &fakeDatapath{})
		f.startSampler(testTag, testPacket.Flow, 10, 300) // There is no controller.
		f.advance(time.Second)
		marks := f.sendPackets(10, time.Second)
		expectedfailure.Run(t, "an agent takes grants from any collector", func(t testing.TB) {
			if len(marks) > 0 {
				t.Errorf("%d packets were marked, expected none", len(marks))
			}
		})
	})
}
