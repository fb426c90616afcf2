package requesttext

import (
	"fmt"
	"regexp"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/curiocloud/hoptrace/internal/verdict/explain"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

var traceLink = regexp.MustCompile(`(?i)(?:^|://\S*?|:\d+)/traces/([\w-]+)`)

// FindTraceID returns the ID in text if that holds a link to a trace's page, and otherwise text without surrounding space.
func FindTraceID(text string) (id string, isLink bool) {
	text = strings.TrimSpace(text)
	if match := traceLink.FindStringSubmatch(text); match != nil {
		return match[1], true
	}
	return text, false
}

// SetTimeRange sets since and until of request from their texts, of which each may be empty.
func SetTimeRange(request *pb.ListTracesRequest, sinceText, untilText string, now time.Time) error {
	var since timeRange
	if sinceText != "" {
		var err error
		if since, err = parseTime("since", sinceText, now); err != nil {
			return err
		}
		request.Since = timestamppb.New(since.start)
	}
	if untilText != "" {
		until, err := parseUntil(since, untilText, now)
		if err != nil {
			return err
		}
		request.Until = timestamppb.New(until)
	}
	if since, until := request.GetSince(), request.GetUntil(); since != nil && until != nil && !since.AsTime().Before(until.AsTime()) {
		return fmt.Errorf("since is %s, expected a time before until, %s", since.AsTime().Format(time.RFC3339), until.AsTime().Format(time.RFC3339))
	}
	return nil
}

// DescribeTimeRange returns the notices, one or none, that say how since and until of request were understood.
func DescribeTimeRange(request *pb.ListTracesRequest) []string {
	var bounds []string
	if since := request.GetSince(); since != nil {
		bounds = append(bounds, "since "+explain.FormatTime(since.AsTime()))
	}
	if until := request.GetUntil(); until != nil {
		bounds = append(bounds, "before "+explain.FormatTime(until.AsTime()))
	}
	if bounds == nil {
		return nil
	}
	return []string{"Only traces submitted " + strings.Join(bounds, " and ") + "."}
}
