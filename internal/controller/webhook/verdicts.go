package webhook

import (
	"context"
	"fmt"
	"slices"

	"connectrpc.com/connect"
	"github.com/cespare/xxhash/v2"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// deliverVerdicts sends the verdicts after the cursor of held, which is a resume_token. It returns only with an error.
func (f *eventFeeds) deliverVerdicts(ctx context.Context, held *lease) error {
	token := string(held.initial.Value)
	err := f.followVerdicts(ctx, held, token, false)
	if code := connect.CodeOf(err); code != connect.CodeFailedPrecondition && code != connect.CodeInvalidArgument {
		return err
	}
	// The store was restored, or the cursor is damaged.
	return f.followVerdicts(ctx, held, "", true)
}

// followVerdicts starts from now if token is empty. followsGap says that an unknown number of verdicts precede that.
func (f *eventFeeds) followVerdicts(ctx context.Context, held *lease, token string, followsGap bool) error {
	return f.source.FollowVerdicts(ctx, &pb.WatchVerdictsRequest{ResumeToken: token}, func(page *pb.WatchVerdictsResponse) error {
		var events []event
		if omittedCount := page.GetOmittedTraceCount(); followsGap || omittedCount > 0 {
			omission := &pb.WebhookEvent{Type: omissionEvent}
			if !followsGap {
				omission.OmittedTraceCount = &omittedCount
			}
			events = append(events, event{fmt.Sprintf("omitted_%016x", xxhash.Sum64String(page.GetResumeToken())), omission})
		}
		for _, trace := range page.GetTraces() {
			if outcomes := f.destination.Outcomes; outcomes == nil || slices.Contains(outcomes, trace.GetVerdict().GetOutcome().String()) {
				events = append(events, event{"verdict_" + trace.GetId(), &pb.WebhookEvent{Type: verdictEvent, Trace: trace}})
			}
		}
		if err := f.sender.sendEvents(ctx, events...); err != nil {
			return err
		}
		isFirstCursor := token == ""
		token, followsGap = page.GetResumeToken(), false
		if held.setValue([]byte(token)); isFirstCursor {
			return held.write(ctx) // A successor would otherwise start from its own time.
		}
		return nil
	})
}
