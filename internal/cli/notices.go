package cli

import (
	"context"
	"sync"
	"time"

	"github.com/curiocloud/hoptrace/internal/util/contexttime"
	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// noticeDelay is how long a wait lasts before the command asks what it waits for. Tests shorten it.
var noticeDelay = 5 * time.Second

// startReporter calls report after noticeDelay, and cancels it and waits for it in stop. A report is advisory, so its
// failure is ignored.
func (s *session) startReporter(report func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var group sync.WaitGroup
	group.Go(func() {
		if contexttime.Sleep(ctx, noticeDelay) {
			report(ctx)
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

// reportTraceNotices prints once each cause for which trace id waits.
func (s *session) reportTraceNotices(ctx context.Context, id string) {
	printed := map[string]bool{}
	_, _ = s.client.WatchTrace(ctx, id, func(update *pb.WatchTraceResponse) {
		for _, notice := range explain.ListNotices(update, explain.FlagNames) {
			if key := notice.Cause.GetReason().String() + " " + notice.Cause.GetSwitchId(); !printed[key] {
				printed[key] = true
				s.printNotice("Provisional: %s", notice.Text)
			}
		}
	})
}

// reportUnreachableSwitches prints once each switch for which a trace waits whose ID satisfies isOwnTrace.
func (s *session) reportUnreachableSwitches(ctx context.Context, isOwnTrace func(id string) bool) {
	printed := map[string]bool{}
	for {
		status, _ := s.client.GetStatus(ctx)
		for _, unreachable := range status.GetUnreachableSwitches() {
			if printed[unreachable.GetSwitchId()] {
				continue
			}
			page, _ := s.client.ListTraces(ctx, &pb.ListTracesRequest{SwitchId: unreachable.GetSwitchId(), RunningOnly: true, PageSize: maxPageSize})
			for _, trace := range page.GetTraces() {
				if isOwnTrace(trace.GetId()) {
					printed[unreachable.GetSwitchId()] = true
					s.printNotice("Provisional: traces such as %s wait for %s, which is %s.", trace.GetId(), unreachable.GetSwitchId(), explain.DescribeUnreachable(unreachable))
					break
				}
			}
		}
		if !contexttime.Sleep(ctx, noticeDelay) {
			return
		}
	}
}
