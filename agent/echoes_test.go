package agent_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/curiocloud/hoptrace/agent"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// fakeUnderlay answers each echo at once. An empty holderID stands for no answer at the shared address.
type fakeUnderlay struct {
	*fixture
	mutex                           sync.Mutex
	holderID                        string
	isStandbyRunning, cannotAskOnce bool
}

func (u *fakeUnderlay) SendEcho(echo agent.Echo) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	switch {
	case !echo.IsShared && u.cannotAskOnce:
		u.cannotAskOnce = false
		return false
	case !echo.IsShared && u.isStandbyRunning:
		u.ReceiveEchoReply(echo, "standby")
	case echo.IsShared && u.holderID != "":
		u.ReceiveEchoReply(echo, u.holderID)
	}
	return true
}

func (u *fakeUnderlay) apply(change func(*fakeUnderlay)) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	change(u)
}

// The change lasts from 2.25 s to 3.25 s, and the check from 0 to 5.25 s.
func TestAddressPeriods(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		change   func(u *fakeUnderlay)
		expected string
	}{
		{"none", func(*fakeUnderlay) {}, "[peer 0s-5s]"},
		{"the replies of the holder are lost", func(u *fakeUnderlay) { u.holderID = "" }, "[peer 0s-5s]"},
		{"the standby answers", func(u *fakeUnderlay) { u.isStandbyRunning = true }, "[peer 0s-2s peer 3.5s-5s]"},
		{"the standby has the address", func(u *fakeUnderlay) { u.holderID = "standby" }, "[peer 0s-2s peer 3.5s-5s]"},
		{"a third switch has it", func(u *fakeUnderlay) { u.holderID = "third" }, "[peer 0s-2s third 2.5s-3s peer 3.5s-5s]"},
		{"the standby cannot be asked", func(u *fakeUnderlay) { u.cannotAskOnce = true }, "[peer 0s-2s peer 3s-5s]"},
	} {
		synctest.Test(t, func(t *testing.T) {
			u := &fakeUnderlay{holderID: "peer"}
			u.fixture = newFixture(t, agent.Config{EchoSender: u}, &fakeDatapath{})
			u.subscribeWith(&pb.Subscribe{AddressChecks: []*pb.AddressCheck{{Peer: "peer", SilentSwitchId: "standby"}}})
			u.advance(2250 * time.Millisecond)
			u.apply(testCase.change)
			u.advance(time.Second)
			u.apply(func(u *fakeUnderlay) { u.holderID, u.isStandbyRunning = "peer", false })
			u.advance(2 * time.Second)
			u.fetchRecords()
			var periods []string
			for _, period := range u.findWatermark().GetAddressPeriods() {
				periods = append(periods, fmt.Sprintf("%s %s-%s", period.GetHolderSwitchId(), time.Duration(period.GetStart()), time.Duration(period.GetEnd())))
			}
			if actual := fmt.Sprint(periods); actual != testCase.expected {
				t.Errorf("%s: periods = %s, expected %s", testCase.name, actual, testCase.expected)
			}
		})
	}
}
