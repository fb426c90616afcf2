package archive_test

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// readFeedPage opens a new feed for its page, as a client does whose controller fails after each message.
func (n *testNode) readFeedPage(cursor *archive.VerdictCursor, query index.Query) archive.VerdictPage {
	n.t.Helper()
	ctx, cancel := context.WithTimeout(n.t.Context(), storetest.Timeout)
	defer cancel()
	feed, err := n.OpenVerdictFeed(ctx, cursor, query)
	testrequire.NoError(n.t, err)
	page, err := feed.ReadPage(ctx)
	testrequire.NoError(n.t, err)
	return page
}

// readFeedTags returns the tags of the verdicts after cursor, up to the first empty page.
func (n *testNode) readFeedTags(cursor archive.VerdictCursor, query index.Query) (tags []uint64, end archive.VerdictCursor) {
	for {
		page := n.readFeedPage(&cursor, query)
		if page.OmittedCount > 0 {
			n.t.Fatalf("the page after %v omits %d traces, expected none", cursor, page.OmittedCount)
		}
		if len(page.Traces) == 0 && page.Cursor.Position == cursor.Position {
			return slices.Sorted(slices.Values(tags)), page.Cursor
		}
		tags, cursor = append(tags, listSortedTags(page.Traces)...), page.Cursor
	}
}

func listSortedTags(traces []*pb.Trace) (tags []uint64) {
	for _, trace := range traces {
		tags = append(tags, trace.GetTag())
	}
	return slices.Sorted(slices.Values(tags))
}

func TestVerdictFeedSkipsNoVerdictAcrossControllersAndRestarts(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 2, archive.Config{Interval: 20 * time.Millisecond})
	first, second := cluster.nodes[0], cluster.nodes[1]
	first.finishTraces(2)
	decidedLater := first.createTrace()
	first.waitUntil("the first traces are archived", func() bool { return first.readFeedPage(nil, index.Query{}).Cursor.Position == 2 })
	start := first.readFeedPage(nil, index.Query{}).Cursor
	expectedTags := listSortedTags(first.finishTraces(300))
	first.waitUntil("those are archived", func() bool { return first.readFeedPage(nil, index.Query{}).Cursor.Position == 302 })
	first.applyUpdates(decidedLater, newVerdictUpdate(false, 10))
	first.createTrace()
	expectedTags = slices.Sorted(slices.Values(append(expectedTags, uint64(decidedLater))))

	for _, source := range []string{"memory", "archive"} {
		tags, end := second.readFeedTags(start, index.Query{})
		if tags = slices.Compact(tags); !slices.Equal(tags, expectedTags) {
			t.Errorf("%s: tags = %v, expected %v", source, tags, expectedTags)
		}
		if tags, _ := first.readFeedTags(end, index.Query{}); len(tags) > 0 {
			t.Errorf("%s: tags after the end = %v, expected none", source, tags)
		}
		if tags, _ := second.readFeedTags(start, index.Query{AllowedTenants: []string{"tenant-2"}}); len(tags) > 0 {
			t.Errorf("%s: tags for another tenant = %v, expected none", source, tags)
		}
		second.stop()
		second.start()
	}
	otherHistory := start
	otherHistory.VouchCount++
	if _, err := first.OpenVerdictFeed(t.Context(), &otherHistory, index.Query{}); !errors.Is(err, archive.ErrForeignCursor) {
		t.Errorf("error for another vouch count = %v, expected %v", err, archive.ErrForeignCursor)
	}
	restored := restoreIntoNewCluster(t, first.createBackup())
	if _, err := restored.OpenVerdictFeed(t.Context(), &start, index.Query{}); !errors.Is(err, archive.ErrForeignCursor) {
		t.Errorf("error after a restore = %v, expected %v", err, archive.ErrForeignCursor)
	}
}

func TestVerdictFeedCountsExpiredVerdicts(t *testing.T) {
	t.Parallel()
	node := startCluster(t, 1, archive.Config{Interval: 20 * time.Millisecond, Retention: time.Hour}).nodes[0]
	start := node.readFeedPage(nil, index.Query{}).Cursor
	trace := node.finishTraceAt(time.Now(), time.Now())
	node.restartAfter(2 * time.Hour)
	node.waitUntil("the trace has expired", func() bool { return node.isExpired(trace) })
	if page := node.readFeedPage(&start, index.Query{}); len(page.Traces) > 0 || page.OmittedCount != 1 {
		t.Errorf("page = %v, expected one omitted trace", page)
	}
}
