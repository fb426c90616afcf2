package agent_test

import (
	"testing"
	"testing/synctest"
	"time"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestStatusTimes(t *testing.T) {
	for _, test := range []struct {
		name          string
		epochOffset   uint64
		interrupt     func(*fixture)
		expectedCount int
	}{
		{"only the first 16 count", 0, func(*fixture) {}, 16},
		{"those of another epoch are void", 1, func(*fixture) {}, 0},
		{"a fetch ends them", 0, (*fixture).fetch, 2},
		{"a request replaces them", 0, func(f *fixture) { f.subscribeWith(&pb.Subscribe{}) }, 2},
	} {
		t.Run(test.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newCompactFixture(t)
				request := &pb.Subscribe{ResumeEpoch: f.status.GetEpoch() + test.epochOffset}
				for index := range 20 {
					request.StatusTimes = append(request.StatusTimes, f.status.GetReplyTime()+int64(index+1)*int64(time.Second))
				}
				f.subscribeWith(request)
				statusCount := 0
				for index, statusTime := range request.GetStatusTimes() {
					if f.advance(time.Second); f.status.GetReplyTime() == statusTime {
						statusCount++
					}
					if index == 1 {
						test.interrupt(f)
					}
				}
				if statusCount != test.expectedCount {
					t.Errorf("statusCount = %d, expected %d", statusCount, test.expectedCount)
				}
			})
		})
	}
}
