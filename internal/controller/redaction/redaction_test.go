package redaction_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/curiocloud/hoptrace/internal/controller/redaction"
	"github.com/curiocloud/hoptrace/internal/storage/store/storetest"
	"github.com/curiocloud/hoptrace/internal/testutil/testrequire"
	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

func TestRuleIsShownOnlyWithARecordOfTheCallersTenants(t *testing.T) {
	current, err := storetest.Start(t).ReadInventory(t.Context())
	testrequire.NoError(t, err)
	newDirections := func() []*pb.DirectionResult {
		return []*pb.DirectionResult{{Direction: pb.Direction_forward, LossSites: []*pb.LossSite{{Drop: &pb.Drop{RuleId: "17"}}}}}
	}
	for name, test := range map[string]struct {
		owner          *pb.RuleOwner
		expectedRuleID string
	}{
		"own":               {&pb.RuleOwner{Direction: pb.Direction_forward, Tenants: []string{"a", "b"}}, "17"},
		"verdict of 0.3.0":  {nil, redaction.Placeholder},
		"a further tenant":  {&pb.RuleOwner{Direction: pb.Direction_forward, Tenants: []string{"a", "c"}}, redaction.Placeholder},
		"another site":      {&pb.RuleOwner{Direction: pb.Direction_forward, SiteIndex: 1, Tenants: []string{"a"}}, redaction.Placeholder},
		"another direction": {&pb.RuleOwner{Direction: pb.Direction_reply, Tenants: []string{"a"}}, redaction.Placeholder},
	} {
		trace, progress := &pb.Trace{Verdict: &pb.Verdict{Directions: newDirections()}}, &pb.Progress{Directions: newDirections()}
		if test.owner != nil {
			trace.RuleOwners = []*pb.RuleOwner{test.owner}
		}
		testrequire.NoError(t, redaction.NewFilter(current.View, []string{"a", "b"}).Redact(t.Context(), trace, progress))
		ruleID, provisionalID := trace.Verdict.Directions[0].LossSites[0].GetDrop().GetRuleId(), progress.Directions[0].LossSites[0].GetDrop().GetRuleId()
		if ruleID != test.expectedRuleID || provisionalID != redaction.Placeholder {
			t.Errorf("%s: the rule is %q, and %q in the progress; expected %q and %q", name, ruleID, provisionalID, test.expectedRuleID, redaction.Placeholder)
		}
	}
}

func TestEveryFieldOfARuleIsHidden(t *testing.T) {
	current, err := storetest.Start(t).ReadInventory(t.Context())
	testrequire.NoError(t, err)
	for _, drop := range []*pb.Drop{{RuleId: "17"}, {RuleGroup: "web"}, {RuleText: "deny"}, {RuleName: "rule 1"}, {AllowGroups: "web"}, {IsDefaultDeny: true}} {
		site := &pb.LossSite{Drop: drop}
		trace := &pb.Trace{Verdict: &pb.Verdict{Directions: []*pb.DirectionResult{{LossSites: []*pb.LossSite{site}}}}}
		testrequire.NoError(t, redaction.NewFilter(current.View, []string{"a"}).Redact(t.Context(), trace, nil))
		if expected := (&pb.Drop{RuleId: redaction.Placeholder}); !proto.Equal(site.GetDrop(), expected) {
			t.Errorf("the drop %v becomes %v, expected %v", drop, site.GetDrop(), expected)
		}
	}
}

func TestRedactedTraceKeepsTunnelAddressesButNoOuterSourcePort(t *testing.T) {
	current, err := storetest.Start(t).ReadInventory(t.Context())
	testrequire.NoError(t, err)
	header := &pb.OuterHeader{SourceAddress: "192.0.2.1", SourcePort: 50000}
	trace := &pb.Trace{Lead: &pb.Lead{Where: "rule 17"}, Verdict: &pb.Verdict{Directions: []*pb.DirectionResult{{LossSites: []*pb.LossSite{
		{Drop: &pb.Drop{RuleId: "17"}}, {Underlay: &pb.UnderlayReport{Paths: []*pb.UnderlayPath{{Header: header}}}},
	}}}}}
	testrequire.NoError(t, redaction.NewFilter(current.View, []string{"a"}).Redact(t.Context(), trace, nil))
	if !proto.Equal(header, &pb.OuterHeader{SourceAddress: "192.0.2.1"}) || trace.GetLead() != nil {
		t.Errorf("header = %v and lead = %v, expected only the address, and no stored lead", header, trace.GetLead())
	}
}
