package archive

import (
	"math"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

type metrics struct {
	expiredTraces, repairedSegments prometheus.Counter
}

func newMetrics(a *Archive) *metrics {
	const prefix = "hoptrace_archive_"
	factory := promauto.With(a.config.Registerer)
	addGauge := func(name, help string, getValue func() uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, func() float64 { return float64(getValue()) })
	}
	getReport := func() *pb.ArchiveNode { return a.report.Load() }
	addGauge("traces", "Traces in the archive.", func() uint64 { return a.GetStatus().GetTraceCount() })
	addGauge("size_bytes", "Size of one copy of the archive.", func() uint64 { return a.GetStatus().GetSizeBytes() })
	addGauge("segments", "Segments in the manifest.", func() uint64 { return a.GetStatus().GetSegmentCount() })
	addGauge("waiting_traces", "Finished traces that are in no segment yet.", func() uint64 { return a.GetStatus().GetWaitingTraceCount() })
	addGauge("index_size_bytes", "Size of this controller's index.", func() uint64 { return uint64(a.index.GetDiskBytes()) })
	addGauge("unindexed_traces", "Archived traces that this controller's index lacks.", func() uint64 { return getReport().GetUnindexedTraceCount() })
	addGauge("missing_segments", "Segments of which this controller lacks an intact copy.", func() uint64 { return getReport().GetMissingSegmentCount() })
	addGauge("lost_segments", "Segments of which this controller has found no intact copy anywhere.", func() uint64 { return getReport().GetLostSegmentCount() })
	addGauge("free_bytes", "Free space on this controller's disk.", func() uint64 { return getReport().GetFreeBytes() })
	addGauge("min_free_bytes", "The free space below which a disk counts as full.", func() uint64 { return uint64(a.config.MinFreeBytes) })
	addGauge("failing", "1 while this controller cannot archive or index.", func() uint64 {
		if a.isStalled() {
			return 1
		}
		return uint64(min(len(getReport().GetArchivingError())+len(getReport().GetIndexingError()), 1))
	})
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: prefix + "days_until_full", Help: "Days until this controller's disk is full at the recent growth; +Inf if the archive does not grow.",
	}, func() float64 {
		if report := getReport(); report != nil && report.DaysUntilFull != nil {
			return report.GetDaysUntilFull()
		}
		return math.Inf(1)
	})
	return &metrics{
		expiredTraces: factory.NewCounter(prometheus.CounterOpts{
			Name: "hoptrace_controller_expired_traces_total", Help: "Traces that this controller removed after their retention.",
		}),
		repairedSegments: factory.NewCounter(prometheus.CounterOpts{Name: prefix + "repaired_segments_total", Help: "Segments that this controller fetched from the others."}),
	}
}
