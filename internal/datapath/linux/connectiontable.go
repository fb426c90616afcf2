package linux

import (
	"context"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/curiocloud/hoptrace/internal/datapath/linux/nftrace"
)

// connectionCheckInterval separates two readings of the connection tracking table's size.
const connectionCheckInterval = 500 * time.Millisecond

// connectionTable is what the agent has seen of the kernel's connection tracking table. It is safe for concurrent use.
type connectionTable struct {
	// fullTime is the time of the last reading that found it full, or 0, and maxCount was its limit then.
	fullTime, maxCount atomic.Int64
	// clashTime is that of the last reading at which clashCount, the connectionFailures.clashCount, had changed.
	clashTime  atomic.Int64
	clashCount atomic.Uint64
}

// readNetfilterParameter returns 0 if connection tracking is not loaded.
func readNetfilterParameter(name string) int64 {
	content, _ := os.ReadFile("/proc/sys/net/netfilter/" + name)
	value, _ := strconv.ParseInt(strings.TrimSpace(string(content)), 10, 64)
	return value
}

// connectionFailures counts the packets that connection tracking has dropped: for want of an entry, and because their
// connection had the tuple of another, as when a NAT has no free port.
type connectionFailures struct{ refusalCount, clashCount uint64 }

// readConnectionFailures returns false if the kernel has no such statistics.
func readConnectionFailures() (connectionFailures, bool) {
	content, _ := os.ReadFile("/proc/thread-self/net/stat/nf_conntrack") // An absent file has no columns.
	return parseConnectionFailures(string(content))
}

// parseConnectionFailures takes a header, and a row of hexadecimal counts for each processor.
func parseConnectionFailures(statistics string) (failures connectionFailures, isCounted bool) {
	header, rows, _ := strings.Cut(statistics, "\n")
	names, sums := strings.Fields(header), map[string]uint64{}
	for row := range strings.Lines(rows) {
		for index, text := range strings.Fields(row) {
			if count, err := strconv.ParseUint(text, 16, 64); err == nil && index < len(names) {
				sums[names[index]] += count
			}
		}
	}
	// A clash counts in both columns.
	dropCount, isCounted := sums["drop"]
	return connectionFailures{dropCount - min(dropCount, sums["insert_failed"]), sums["insert_failed"]}, isCounted
}

// hadClashAt reports whether a connection has clashed with another since the reading before arrivalTime.
func (c *connectionTable) hadClashAt(arrivalTime time.Duration) bool {
	c.checkClashes()
	clashTime := time.Duration(c.clashTime.Load())
	return clashTime != 0 && clashTime >= arrivalTime
}

func (c *connectionTable) checkClashes() {
	if failures, isCounted := readConnectionFailures(); isCounted && c.clashCount.Swap(failures.clashCount) != failures.clashCount {
		c.clashTime.Store(int64(kernelClock{}.Now()))
	}
}

// check reports whether the table is full now.
func (c *connectionTable) check() bool {
	maxCount := readNetfilterParameter("nf_conntrack_max")
	isFull := maxCount > 0 && readNetfilterParameter("nf_conntrack_count") >= maxCount
	if isFull {
		c.maxCount.Store(maxCount)
		c.fullTime.Store(int64(kernelClock{}.Now()))
	}
	return isFull
}

// wasFullAt reports whether the table is full, or was at a reading next to or after arrivalTime. A full table has a free
// entry whenever a connection has just ended, so one reading can miss it.
func (c *connectionTable) wasFullAt(arrivalTime time.Duration) bool {
	fullTime := time.Duration(c.fullTime.Load())
	return (fullTime != 0 && fullTime >= arrivalTime-connectionCheckInterval) || c.check()
}

// runConnectionChecks reads the table until ctx ends. From the first time that it is full, collectors can connect to the
// agent without an entry in it.
func (d *datapath) runConnectionChecks(ctx context.Context, listenPort uint16) error {
	var exemptionWarning warning
	// A killed agent may have left its exemption. Without nft there is none, so the errors are ignored.
	_ = nftrace.RemoveExemption(ctx)
	isExempt := false
	for ticks := time.Tick(connectionCheckInterval); ; {
		if d.connections.checkClashes(); d.connections.check() && !isExempt {
			err := nftrace.InstallExemption(ctx, slices.Collect(maps.Keys(d.view.Load().localAddresses)), listenPort)
			exemptionWarning.report(ctx, d.logger, "the connection tracking table is full, so collectors may be unable to connect", err)
			if isExempt = err == nil; isExempt {
				d.logger.Warn("the connection tracking table is full; collectors whose first SYN fails are now exempt from it", "port", listenPort)
			}
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			if isExempt {
				_ = nftrace.RemoveExemption(context.WithoutCancel(ctx))
			}
			return ctx.Err()
		}
	}
}
