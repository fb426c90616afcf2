package commitservice

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/security/rpclimit"
	"github.com/curiocloud/hoptrace/internal/verdict/commit"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const (
	// reportBudgetBytes bounds the reports of one collector, over all its sessions, from their first byte until their writes
	// have ended. Beyond it the collector waits. It has room for a second message while a broken connection holds the first.
	reportBudgetBytes = 2 * commit.MaxMessageBytes
	// A message is refused if decoding would add more than these to its encoded size.
	maxDecodedReportBytes = reportBudgetBytes - commit.MaxMessageBytes
	maxDecodedUpdateBytes = 512 << 20
	// maxUncountedGrowthBytes is the growth that only maxQueuedReportCount bounds.
	maxUncountedGrowthBytes = 1 << 20
	// maxGrowthFactor is the most that rpclimit estimates for one encoded byte.
	maxGrowthFactor = 80
)

// receivedReport is a report that has taken byteCount of its session's budget.
type receivedReport struct {
	*pb.CollectorReport
	byteCount int
}

// readReport waits until the budget has room for the next report, and reads it.
func (c *session) readReport(reader *bufio.Reader) (*receivedReport, error) {
	size, err := binary.ReadUvarint(reader)
	if err != nil {
		return nil, err
	}
	if size > commit.MaxMessageBytes {
		return nil, fmt.Errorf("a report has %d bytes, expected at most %d", size, commit.MaxMessageBytes)
	}
	report := &receivedReport{CollectorReport: &pb.CollectorReport{}, byteCount: int(size)}
	if err := c.acquireBytes(report.byteCount); err != nil {
		return nil, err
	}
	encoded := make([]byte, size)
	if _, err := io.ReadFull(reader, encoded); err != nil {
		return nil, err
	}
	// The growth is taken without waiting: sessions that each hold a part of the budget would wait for each other.
	growth := rpclimit.EstimateDecodedBytes(encoded, report.ProtoReflect().Descriptor())
	if growth > maxUncountedGrowthBytes {
		if growth > maxDecodedReportBytes || !c.budget.TryAcquire(int64(growth)) {
			return nil, fmt.Errorf("a report takes %d further bytes when decoded, expected at most %d and room for them", growth, maxDecodedReportBytes)
		}
		c.heldBytes.Add(int64(growth))
		report.byteCount += growth
	}
	return report, proto.Unmarshal(encoded, report.CollectorReport)
}

func (c *session) acquireBytes(byteCount int) error {
	err := c.budget.Acquire(c.ctx, int64(byteCount))
	if err == nil {
		c.heldBytes.Add(int64(byteCount))
	}
	return err
}

// releaseBytes releases at most what c holds. A session releases all at its end, and a write may end after that.
func (c *session) releaseBytes(byteCount int) {
	for {
		heldBytes := c.heldBytes.Load()
		if released := min(heldBytes, int64(byteCount)); c.heldBytes.CompareAndSwap(heldBytes, heldBytes-released) {
			c.budget.Release(released)
			return
		}
	}
}

// checkUpdateSize refuses an update that would take more than maxDecodedUpdateBytes.
func checkUpdateSize(encoded []byte) error {
	if len(encoded)*maxGrowthFactor > maxDecodedUpdateBytes {
		if growth := rpclimit.EstimateDecodedBytes(encoded, (*pb.TraceUpdate)(nil).ProtoReflect().Descriptor()); growth > maxDecodedUpdateBytes {
			return fmt.Errorf("the update takes %d bytes when decoded, expected at most %d", growth, maxDecodedUpdateBytes)
		}
	}
	return nil
}
