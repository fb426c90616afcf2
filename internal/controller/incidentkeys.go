package controller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"connectrpc.com/connect"

	"github.com/curiocloud/hoptrace/internal/storage/archive"
	"github.com/curiocloud/hoptrace/internal/storage/archive/index"
	"github.com/curiocloud/hoptrace/internal/storage/store/traceid"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// An incident's key is a hash of its rule, which guesses would reveal. With a hidden rule the key is a site reference instead:
// the ID of one of the incident's traces, a dot, and the index of the loss site in that trace.

// formatSiteReference returns "" if trace has no site with key.
func formatSiteReference(trace *pb.Trace, key string) string {
	if siteIndex := slices.Index(index.ListSiteKeys(trace.GetVerdict()), key); siteIndex >= 0 {
		return fmt.Sprintf("%s.%d", trace.GetId(), siteIndex)
	}
	return ""
}

// resolveIncidentKey returns the sorted hashes that key stands for: itself, that of a site reference, or those of a group's members.
func (c *Controller) resolveIncidentKey(ctx context.Context, key string) ([]uint64, error) {
	if key == "" {
		return nil, nil
	}
	if since, isGroup := parseGroupKey(key); isGroup {
		return c.listMemberKeys(ctx, since, key)
	}
	key, err := c.resolveSiteReference(ctx, key)
	if err != nil {
		return nil, err
	}
	hash, isHash := index.ParseIncidentKey(key)
	if !isHash {
		return nil, newError(connect.CodeInvalidArgument, "incident_key is %.40q, expected the key of an incident", key)
	}
	return []uint64{hash}, nil
}

// resolveSiteReference returns the incident key for key if that is a site reference, and otherwise key.
func (c *Controller) resolveSiteReference(ctx context.Context, key string) (string, error) {
	id, indexText, _ := strings.Cut(key, ".")
	tag, isReference := traceid.Parse(id)
	if !isReference || indexText == "" {
		return key, nil
	}
	trace, err := c.readTrace(ctx, tag, false)
	if err != nil {
		return "", c.convertError(ctx, err)
	}
	if err := c.checkTraceTenant(ctx, trace); err != nil {
		return "", err
	}
	for siteIndex, siteKey := range index.ListSiteKeys(trace.GetVerdict()) {
		if strconv.Itoa(siteIndex) == indexText {
			return siteKey, nil
		}
	}
	return key, nil
}

// isGuessedKey reports whether all traces of query match the incident key only by rules that are hidden in them. page is one
// redacted page of them.
func (c *Controller) isGuessedKey(ctx context.Context, query archive.Query, page []*pb.Trace, key string) (bool, error) {
	hash, isHash := index.ParseIncidentKey(key)
	showsKey := func(trace *pb.Trace) bool {
		return !trace.GetIsRedacted() || index.HasIncident(trace.GetVerdict(), hash)
	}
	if !isHash || len(page) == 0 || slices.ContainsFunc(page, showsKey) {
		return false, nil
	}
	for query.BeforeTag, query.Limit = 0, defaultPageSize; ; {
		traces, next, err := c.archive.ListTraces(ctx, query)
		if _, isIncomplete := errors.AsType[*archive.IncompleteError](err); err == nil || isIncomplete {
			err = c.redactTraces(ctx, traces)
		}
		if err != nil || slices.ContainsFunc(traces, showsKey) {
			return false, err
		}
		if query.BeforeTag = uint64(next); next == 0 {
			return true, nil
		}
	}
}
