package runner

import (
	"fmt"

	"github.com/curiocloud/hoptrace/internal/lab/checker"
	"github.com/curiocloud/hoptrace/internal/lab/report"
)

// chargeSocketLoss returns a finding for those of dropCount datagrams, lost in full sockets, that the same flows did not lose with
// sparse marks. The ledger cannot tell them from the losses of a machine that is too small, so there is none unless baseline is of such a run.
func chargeSocketLoss(dropCount uint64, baseline report.Values) []checker.Finding {
	sparseDropCount := uint64(baseline["socket_drop_count"])
	if baseline["sparse_packet_cap"] == 0 || dropCount <= sparseDropCount {
		return nil
	}
	return []checker.Finding{{Gate: checker.UnmarkedPacketLost, Count: int(dropCount - sparseDropCount), Cause: fmt.Sprintf(
		"the switches lost %d datagrams in full sockets, and %d with sparse marks", dropCount, sparseDropCount)}}
}
