package drawing

import (
	"fmt"
	"slices"
	"time"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
)

const (
	dropPlotHeight  = 120
	maxDropBarCount = 300
)

// DropPlot has a band for each unknown period, and over them bars as high as their packets. Its unit of width is one second.
type DropPlot struct {
	Timeline
	// Scale says what the highest bar stands for. It is empty without bars.
	Scale string
}

// NewDropPlot joins the minutes of drops so that there are at most maxDropBarCount bars.
func NewDropPlot(drops *explain.Drops) *DropPlot {
	duration := drops.End.Sub(drops.Start)
	plot := &DropPlot{Timeline: Timeline{Width: max(1, int64(duration.Seconds())), Height: dropPlotHeight, Ticks: listClockTicks(drops.Start, drops.End)}}
	addBar := func(tone explain.Tone, start, end time.Time, height float64, text string) {
		width := max(end.Sub(start).Seconds(), duration.Seconds()/maxDropBarCount)
		left := min(max(0, start.Sub(drops.Start).Seconds()), float64(plot.Width)-width)
		plot.Bars = append(plot.Bars, Bar{
			tone, fmt.Sprintf("M%.1f %dh%.1fv-%.1fH%.1fz", left, dropPlotHeight, width, height, left),
			fmt.Sprintf("%s to %s: %s", explain.FormatClock(start), explain.FormatClock(end), text),
		})
	}
	for _, gap := range drops.Gaps {
		if gap.End.After(drops.Start) {
			addBar(explain.ToneUnproven, slices.MaxFunc([]time.Time{gap.Start, drops.Start}, time.Time.Compare), gap.End, dropPlotHeight, gap.Text)
		}
	}
	minutesPerBar := int(duration/time.Minute)/maxDropBarCount + 1
	counts := make([]uint64, len(drops.MinuteCounts)/minutesPerBar+1)
	for index, count := range drops.MinuteCounts {
		counts[index/minutesPerBar] += count
	}
	peakCount := slices.Max(counts)
	for index, count := range counts {
		if count > 0 {
			height := max(2, dropPlotHeight*float64(count)/float64(peakCount))
			addBar(explain.ToneLoss, drops.GetMinuteStart(index*minutesPerBar), drops.GetMinuteStart((index+1)*minutesPerBar), height, explain.FormatCount(count, "packet"))
			plot.Scale = fmt.Sprintf("The highest bar is %s in %s.", explain.FormatCount(peakCount, "packet"), explain.FormatCount(minutesPerBar, "minute"))
		}
	}
	return plot
}
