package engine

import (
	"errors"
	"testing"

	"github.com/curiocloud/hoptrace/internal/collector/tracer"
	"github.com/curiocloud/hoptrace/mark"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestFailedDialWakesOnlyTheTracesThatMadeARequest(t *testing.T) {
	w := newTestWorld(t)
	l := w.openLink("host-1")
	var drivers []*driver
	for tag := range mark.Tag(10) {
		drivers = append(drivers, &driver{engine: w.Engine, tag: tag, tracer: &tracer.Tracer{}})
		l.enqueue(drivers[tag], &pb.CollectorMessage{})
	}
	failDial := func() {
		l.failure = errors.New("connection refused")
		l.reportFailure()
	}
	failDial()
	for _, d := range drivers {
		l.enqueue(d, &pb.CollectorMessage{})
		failDial()
	}
	for _, d := range drivers {
		if len(d.events) != 2 {
			t.Errorf("trace %d was told of %d failures, expected 2, one for each of its requests", d.tag, len(d.events))
		}
	}
}
