package drawing

import (
	"fmt"
	"math"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

const (
	// timelineHeight is the height of a period that lost MaxPercentage of its packets. minBarHeight keeps any loss visible.
	timelineHeight, minBarHeight = 40, 4
	axisTickCount                = 5
)

// Timeline is a bar for each period, as high as its share of lost packets. Its unit of width is one millisecond.
type Timeline struct {
	Width, Height int64
	Bars          []Bar
	// MaxPercentage is the loss rate at the top of the drawing. Without HasScale the rate is unknown, and all bars with loss are equal.
	MaxPercentage int
	HasScale      bool
	// Ticks are clock times at equal distances, from the start to the end.
	Ticks []string
}

// Bar is one period of a Timeline.
type Bar struct {
	Tone          explain.Tone
	Path, Tooltip string
}

// NewTimeline returns nil if path has no timeline, or none with loss.
func NewTimeline(path explain.Path) *Timeline {
	if path.Timeline == nil || len(path.Timeline.Losses) == 0 {
		return nil
	}
	periods := path.Timeline.Periods
	start, end := periods[0].Start, periods[len(periods)-1].End
	timeline := &Timeline{Width: max(1, end.Sub(start).Milliseconds()), Height: timelineHeight, MaxPercentage: 1}
	timeline.HasScale = !path.Result.GetIsLossRateUnknown()
	for _, period := range periods {
		timeline.MaxPercentage = max(timeline.MaxPercentage, int(math.Ceil(100*period.LossRate-1e-9)))
	}
	for _, period := range periods {
		height := 2
		if period.LossRate > 0 || period.Tone == explain.ToneLoss || period.Tone == explain.ToneUnproven {
			height = max(minBarHeight, int(math.Round(100*period.LossRate/float64(timeline.MaxPercentage)*timelineHeight)))
		}
		left, width := period.Start.Sub(start).Milliseconds(), max(1, period.End.Sub(period.Start).Milliseconds()*9/10)
		timeline.Bars = append(timeline.Bars, Bar{period.Tone, fmt.Sprintf("M%d %dh%dv-%dH%dz", left, timelineHeight, width, height, left), period.Text})
	}
	timeline.Ticks = listClockTicks(start, end)
	return timeline
}

func listClockTicks(start, end time.Time) (ticks []string) {
	for index := range axisTickCount {
		ticks = append(ticks, explain.FormatClock(start.Add(end.Sub(start)/(axisTickCount-1)*time.Duration(index))))
	}
	return ticks
}
