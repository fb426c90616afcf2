package engine

import (
	"fmt"
	"runtime/debug"

	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
)

// advanceContained is advance, and contains a panic of the tracer, if Config.ContainsPanics is set. Whatever state or report caused it would
// reach the next owner too, and so end every collector in turn.
func (d *driver) advanceContained() {
	e := d.engine
	if e.config.ContainsPanics {
		defer func() {
			if cause := recover(); cause != nil {
				d.panicText = fmt.Sprintf("%v\n%s", cause, debug.Stack())
			}
		}()
	}
	if d.advance(); e.config.NoteProgress != nil {
		e.config.NoteProgress()
	}
}

func (e *Engine) finishDriver(d *driver) {
	if d.panicText == "" {
		d.performActions()
		return
	}
	e.metrics.panics.Inc()
	e.config.Logger.Error("a tracer panicked", "trace", traceid.Format(d.tag), "error", d.panicText)
	d.panicText = ""
	e.giveUp(d.trace)
}
