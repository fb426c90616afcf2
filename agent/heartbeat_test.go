package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestHeartbeatsAreSentOnlyOnRequestAndWhileTheSessionIsQuiet(t *testing.T) {
	const interval = 4 * time.Second
	for _, test := range []struct {
		interval      time.Duration
		isBusy        bool
		expectedCount int
	}{{interval, false, 10}, {interval, true, 0}, {0, false, 0}, {time.Nanosecond, false, 40}} {
		synctest.Test(t, func(t *testing.T) {
			f, count := newFixture(t, agent.Config{}, &fakeDatapath{}), 0
			f.session.Handle(&pb.CollectorMessage{HeartbeatInterval: new(int64(time.Second))})
			f.session.Handle(&pb.CollectorMessage{HeartbeatInterval: new(int64(test.interval))})
			for range 40 {
				if test.isBusy {
					f.session.Handle(&pb.CollectorMessage{Releases: []*pb.Release{{}}})
				}
				time.Sleep(time.Second)
				synctest.Wait()
				for _, status := range f.session.Next().GetStatuses() {
					if proto.Size(status) == 0 {
						count++
					}
				}
			}
			if count != test.expectedCount {
				t.Errorf("%+v: %d heartbeats in 40 s", test, count)
			}
		})
	}
}
