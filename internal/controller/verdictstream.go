package controller

import (
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/security/auth"
	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store/layout"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxVerdictStreamsPerCaller = 64

// WatchVerdicts sends each verdict after the request's resume_token, or after its first message, at least once. It sends a
// message at once, and then at least about once a second.
func (c *Controller) WatchVerdicts(ctx context.Context, request *connect.Request[pb.WatchVerdictsRequest], stream *connect.ServerStream[pb.WatchVerdictsResponse]) error {
	return c.FollowVerdicts(ctx, request.Msg, stream.Send)
}

// FollowVerdicts passes the messages of WatchVerdicts to handle. It returns only with an error, which may be that of handle.
func (c *Controller) FollowVerdicts(ctx context.Context, request *pb.WatchVerdictsRequest, handle func(*pb.WatchVerdictsResponse) error) error {
	if err := c.requireAuditedRole(ctx, auth.RoleViewer, "the stream of verdicts"); err != nil {
		return err
	}
	release, err := c.verdictStreams.acquire(ctx, 0)
	if err != nil {
		return err
	}
	defer release()
	feed, err := c.openVerdictFeed(ctx, request)
	if err != nil {
		return err
	}
	for sendTime := (time.Time{}); ; {
		message, err := c.readVerdicts(ctx, feed)
		if err != nil {
			return err
		}
		// Verdicts that the filters exclude give empty pages, at the rate of the log.
		if len(message.GetTraces()) == 0 && message.GetOmittedTraceCount() == 0 && time.Since(sendTime) < archive.FeedIdleInterval/2 {
			continue
		}
		if err := handle(message); err != nil {
			return err
		}
		sendTime = time.Now()
	}
}

func (c *Controller) openVerdictFeed(ctx context.Context, request *pb.WatchVerdictsRequest) (*archive.VerdictFeed, error) {
	caller, _ := auth.FromContext(ctx)
	query := index.Query{Tenant: request.GetTenant(), AllowedTenants: caller.Tenants}
	if request.GetOwnOnly() {
		query.Submitter = caller.Name
	}
	cursor, err := parseResumeToken(request.GetResumeToken())
	if err = errors.Join(err, validateOptionalName("tenant", query.Tenant)); err != nil {
		return nil, connect.NewError(connect.CodeInvalidArgument, err)
	}
	storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	feed, err := c.archive.OpenVerdictFeed(storeContext, cursor, query)
	if err != nil {
		return nil, c.convertFeedError(ctx, err)
	}
	return feed, nil
}

// RewindResumeToken replaces a token from the store that FollowVerdicts has refused. See archive.RewindCursor.
func (c *Controller) RewindResumeToken(ctx context.Context, token string) (rewound string, followsGap bool, err error) {
	foreign, _ := parseResumeToken(token) // It is nil for a damaged token.
	if token == layout.RestoredWebhookCursor {
		foreign = &archive.VerdictCursor{}
	}
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	cursor, followsGap, err := c.archive.RewindCursor(ctx, foreign)
	return formatResumeToken(cursor), followsGap, err
}

func (c *Controller) convertFeedError(ctx context.Context, err error) error {
	if errors.Is(err, archive.ErrForeignCursor) {
		return newError(connect.CodeFailedPrecondition, "the stream cannot continue from its resume_token: %w; start without one, and list the earlier traces", err)
	}
	return c.convertError(ctx, err)
}

// readVerdicts returns the next page of feed as the caller may see it now.
func (c *Controller) readVerdicts(ctx context.Context, feed *archive.VerdictFeed) (*pb.WatchVerdictsResponse, error) {
	select {
	case <-c.stopped:
		return nil, connect.NewError(connect.CodeUnavailable, errors.New("the controller is stopping"))
	default:
	}
	storeContext, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	page, err := feed.ReadPage(storeContext)
	if err != nil {
		return nil, c.convertFeedError(ctx, err)
	}
	if err := auth.Reauthenticate(ctx); err != nil {
		return nil, err
	}
	for _, trace := range page.Traces {
		explainTrace(trace)
	}
	if err := c.redactTraces(ctx, page.Traces); err != nil {
		return nil, err
	}
	c.auditList(ctx, page.Traces)
	caller, _ := auth.FromContext(ctx)
	return &pb.WatchVerdictsResponse{Traces: page.Traces, ResumeToken: formatResumeToken(page.Cursor), OmittedTraceCount: discloseOmittedCount(caller, page.OmittedCount)}, nil
}

// formatResumeToken adds a checksum, because a mistyped token would otherwise skip verdicts.
func formatResumeToken(cursor archive.VerdictCursor) string {
	encoded, _ := binary.Append(nil, binary.BigEndian, cursor) // Its fields have fixed sizes.
	return base64.RawURLEncoding.EncodeToString(binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded)))
}

// parseResumeToken returns nil for an empty token.
func parseResumeToken(token string) (*archive.VerdictCursor, error) {
	if token == "" {
		return nil, nil
	}
	var cursor archive.VerdictCursor
	decoded, err := base64.RawURLEncoding.DecodeString(token)
	if err == nil {
		_, err = binary.Decode(decoded, binary.BigEndian, &cursor)
	}
	if err != nil || formatResumeToken(cursor) != token {
		return nil, fmt.Errorf("resume_token is %.60q, expected that of an earlier message", token)
	}
	return &cursor, nil
}
