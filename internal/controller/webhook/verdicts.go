package webhook

import (
	"context"
	"slices"

	"connectrpc.com/connect"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// deliverVerdicts sends the verdicts after the cursor of held, which is a resume_token. It returns only with an error.
func (f *eventFeeds) deliverVerdicts(ctx context.Context, held *lease) error {
	events, token := newOutbox(f.sender, held), string(held.initial.Value)
	err := f.followVerdicts(ctx, events, token)
	// Only the stored token can be rewound, because a later one may be ahead of a rollback. The next holder reads it again.
	if code := connect.CodeOf(err); code != connect.CodeFailedPrecondition && code != connect.CodeInvalidArgument || token == "" || events.hasStarted {
		return err
	}
	token, followsGap, err := f.source.RewindResumeToken(ctx, token)
	if err != nil {
		return err
	}
	var notices []event
	if followsGap {
		notices = append(notices, newOmission(token, nil))
	}
	if err := events.deliver(ctx, []byte(token), notices); err != nil {
		return err
	}
	return f.followVerdicts(ctx, events, token)
}

// followVerdicts starts from now if token is empty.
func (f *eventFeeds) followVerdicts(ctx context.Context, pending *outbox, token string) error {
	isFirstCursor := token == ""
	return f.source.FollowVerdicts(ctx, &pb.WatchVerdictsRequest{ResumeToken: token}, func(page *pb.WatchVerdictsResponse) error {
		var events []event
		if omittedCount := page.GetOmittedTraceCount(); omittedCount > 0 {
			events = append(events, newOmission(page.GetResumeToken(), &omittedCount))
		}
		for _, trace := range page.GetTraces() {
			if outcomes := f.destination.Outcomes; outcomes == nil || slices.Contains(outcomes, trace.GetVerdict().GetOutcome().String()) {
				events = append(events, event{"verdict_" + trace.GetId(), &pb.WebhookEvent{Type: verdictEvent, Trace: trace}})
			}
		}
		if err := pending.deliver(ctx, []byte(page.GetResumeToken()), events); err != nil || !isFirstCursor {
			return err
		}
		isFirstCursor = false
		return pending.held.write(ctx) // A successor would otherwise start from its own time.
	})
}
