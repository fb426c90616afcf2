package engine

import (
	"errors"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
)

func TestLocalErrorIsNotReportedAsSwitchHealth(t *testing.T) {
	cause := errors.New("socket: too many open files")
	for _, err := range []error{cause, tracer.NewLocalError(cause)} {
		w := newTestWorld(t)
		w.config.Dial = func(switchID, _ string) {
			w.loop.setTimer(newTimer(func() { w.HandleDial(switchID, nil, err) }), w.now)
		}
		controller := w.connectController()
		controller.assign(1, nil)
		if w.runFor(5 * time.Second); (controller.getLastFailure() == nil) != tracer.IsLocalError(err) {
			t.Errorf("failure = %v after a %T, expected none only for a LocalError", controller.getLastFailure(), err)
		}
	}
}
