package index

import (
	"encoding/binary"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// Summary is what lists and incidents need of one trace.
type Summary struct {
	Tag, Position uint64
	// SubmitTime is in Unix microseconds, and VerdictTime in milliseconds.
	SubmitTime, VerdictTime int64
	Tenant, Submitter       string
	// VM and NIC are as FoldCase gives them, Note as separateWords does, and NoteWords as SplitWords does.
	VM, NIC, Note   string
	NoteWords       []string
	IdempotencyHash []byte
	HasVerdict      bool
	Outcome         pb.Outcome
	SwitchIDs       []string
	Incidents       []*pb.IncidentShare
	// IsRepeated is set if the index has the trace at another position, where it counts in its incidents.
	IsRepeated bool
	// IsRequestDamaged is set if the fields that Summarize fills in are unknown.
	IsRequestDamaged bool
	// hasAddedTerms is set if release 0.3.0 may have split the note differently, or has left out one of SwitchIDs.
	hasAddedTerms bool
}

// Summarize returns the summary of a trace without its verdict.
func Summarize(tag uint64, trace *pb.StoredTrace) *Summary {
	request := trace.GetRequest()
	note := separateWords(request.GetNote())
	return &Summary{
		Tag: tag, SubmitTime: trace.GetSubmitTime().AsTime().UnixMicro(), Tenant: trace.GetTenant(), Submitter: trace.GetSubmitter(),
		VM: FoldCase(request.GetVm()), NIC: FoldCase(request.GetNic()), Note: note, NoteWords: listDistinctWords(note),
		IdempotencyHash: trace.GetIdempotencyHash(), hasAddedTerms: strings.ContainsFunc(request.GetNote(), unicode.IsMark),
	}
}

// AddVerdict completes summary. It reads only the fields of verdict that DecodeOutline keeps.
func AddVerdict(summary *Summary, verdictTime time.Time, verdict *pb.Verdict) {
	if summary.IsRequestDamaged { // An index knows a damaged trace by its lack of an outcome.
		verdict = nil
	}
	summary.HasVerdict, summary.VerdictTime, summary.Outcome = true, max(verdictTime.UnixMilli(), 0), verdict.GetOutcome()
	for _, direction := range verdict.GetDirections() {
		for _, site := range direction.GetLossSites() {
			share := newSiteShare(site)
			summary.SwitchIDs = append(summary.SwitchIDs, site.GetSwitchId(), share.GetSite().GetPreviousSwitchId())
			addShare(summary, share)
		}
		for _, group := range direction.GetUncertainties() {
			addUncertainty(summary, group)
		}
		for _, interruption := range direction.GetInterruptions() {
			summary.SwitchIDs, summary.hasAddedTerms = append(summary.SwitchIDs, interruption.GetSwitchId()), true
		}
		// A cause with packets is normally one of the groups.
		if cause := direction.GetCause(); !slices.ContainsFunc(direction.GetUncertainties(), func(group *pb.Uncertainty) bool {
			return group.GetReason() == cause.GetReason() && group.GetSwitchId() == cause.GetSwitchId()
		}) {
			addUncertainty(summary, cause)
		}
	}
	slices.Sort(summary.SwitchIDs)
	summary.SwitchIDs = slices.DeleteFunc(slices.Compact(summary.SwitchIDs), func(switchID string) bool { return switchID == "" })
}

// addUncertainty applies whatever the outcome: the packets at a dead switch may outnumber those of a proven site.
func addUncertainty(summary *Summary, cause *pb.Uncertainty) {
	unproven := &pb.Uncertainty{Reason: cause.GetReason(), SwitchId: cause.GetSwitchId()}
	var key uint64
	switch cause.GetReason() {
	case pb.InconclusiveReason_hop_unreachable:
		key = hashFields(unreachableTerm, cause.GetSwitchId())
	case pb.InconclusiveReason_unsampled_loss: // On a link, it names both ends.
		unproven.LastSeenSwitchId = cause.GetLastSeenSwitchId()
		fallthrough
	case pb.InconclusiveReason_hop_restarted, pb.InconclusiveReason_hop_stalled, pb.InconclusiveReason_nic_not_found:
		if cause.GetSwitchId() == "" {
			return
		}
		summary.hasAddedTerms = true
		key = hashFields(unprovenTerm, cause.GetReason().String(), cause.GetSwitchId(), unproven.GetLastSeenSwitchId())
	default:
		return
	}
	addShare(summary, &pb.IncidentShare{Key: key, PacketCount: cause.GetPacketCount(), Unproven: unproven})
	summary.SwitchIDs = append(summary.SwitchIDs, unproven.GetSwitchId(), unproven.GetLastSeenSwitchId())
}

// newSiteShare groups by hop, reason and rule, or by link. All links into a NIC that discarded packets are one group.
func newSiteShare(site *pb.LossSite) *pb.IncidentShare {
	share := &pb.IncidentShare{PacketCount: site.GetPacketCount() + site.GetUnmarkedPacketCount(), Site: &pb.LossSite{
		Kind: site.GetKind(), SwitchId: site.GetSwitchId(), Drop: site.GetDrop(), ReceiverNicDropped: site.GetReceiverNicDropped(),
	}}
	if site.GetDrop().GetDetail() != "" { // It may describe a port of another tenant than the incident's reader.
		share.Site.Drop = proto.CloneOf(site.GetDrop())
		share.Site.Drop.Detail = ""
	}
	switch drop := site.GetDrop(); {
	case site.GetKind() != pb.SiteKind_before_hop:
		share.Key = hashFields(hopTerm, site.GetSwitchId(), drop.GetReason().String(), drop.GetRuleGroup(), drop.GetRuleId())
		return share
	case site.GetReceiverNicDropped():
		share.Key = hashFields(receiverTerm, site.GetSwitchId())
	default:
		share.Key = hashFields(linkTerm, site.GetSwitchId(), site.GetPreviousSwitchId())
	}
	share.Site.PreviousSwitchId = site.GetPreviousSwitchId()
	return share
}

// addShare joins the shares of one incident, as from both directions, so that the trace counts once.
func addShare(summary *Summary, share *pb.IncidentShare) {
	earlier := findShare(summary, share.GetKey())
	if earlier == nil {
		summary.Incidents = append(summary.Incidents, share)
		return
	}
	earlier.PacketCount += share.GetPacketCount()
	generalizeSite(earlier.GetSite(), share.GetSite())
}

// generalizeSite leaves in site only what is also true of other, which has the same incident key.
func generalizeSite(site, other *pb.LossSite) {
	if site == nil {
		return
	}
	keepIfEqual(&site.PreviousSwitchId, other.GetPreviousSwitchId())
	keepIfEqual(&site.ReceiverNicDropped, other.GetReceiverNicDropped())
	if !proto.Equal(site.GetDrop(), other.GetDrop()) && site.GetDrop() != nil {
		site.Drop = proto.CloneOf(site.GetDrop()) // It may be part of a verdict.
		keepIfEqual(&site.Drop.Queue, other.GetDrop().GetQueue())
		keepIfEqual(&site.Drop.TunnelPeer, other.GetDrop().GetTunnelPeer())
		keepIfEqual(&site.Drop.Mtu, other.GetDrop().GetMtu())
		keepIfEqual(&site.Drop.RuleText, other.GetDrop().GetRuleText())
		keepIfEqual(&site.Drop.RuleName, other.GetDrop().GetRuleName())
		keepIfEqual(&site.Drop.AllowGroups, other.GetDrop().GetAllowGroups())
		site.Drop.IsDefaultDeny = site.GetDrop().GetIsDefaultDeny() || other.GetDrop().GetIsDefaultDeny()
		site.Drop.IsRuleUnknown = site.GetDrop().GetIsRuleUnknown() || other.GetDrop().GetIsRuleUnknown()
	}
}

// keepIfEqual sets field to its zero value unless it equals other.
func keepIfEqual[Value comparable](field *Value, other Value) {
	if *field != other {
		*field = *new(Value)
	}
}

func findShare(summary *Summary, key uint64) *pb.IncidentShare {
	for _, share := range summary.Incidents {
		if share.GetKey() == key {
			return share
		}
	}
	return nil
}

// termKind separates the hashes of different fields. Its values are stored, and are part of incident keys.
type termKind byte

const (
	keyTerm termKind = iota
	tenantTerm
	submitterTerm
	vmTerm
	nicTerm
	noteTerm
	outcomeTerm
	switchTerm
	hopTerm
	linkTerm
	receiverTerm
	unreachableTerm
	keyCheckTerm
	// The folded terms are written only for a name that FoldCase changes.
	foldedTenantTerm
	foldedSubmitterTerm
	foldedSwitchTerm
	damagedRequestTerm
	// A run that release 0.3.0 wrote has no unprovenTerm.
	unprovenTerm
)

func hashFields(kind termKind, fields ...string) uint64 {
	encoded := append(make([]byte, 0, 128), byte(kind))
	for _, field := range fields {
		encoded = append(binary.AppendUvarint(encoded, uint64(len(field))), field...)
	}
	return xxhash.Sum64(encoded)
}

// appendTerms appends the hash of every filter value that summary matches.
func appendTerms(terms []uint64, summary *Summary) []uint64 {
	terms = appendNameTerms(appendNameTerms(terms, tenantTerm, foldedTenantTerm, summary.Tenant), submitterTerm, foldedSubmitterTerm, summary.Submitter)
	terms = append(terms, hashFields(vmTerm, summary.VM), hashFields(nicTerm, summary.NIC), hashFields(outcomeTerm, summary.Outcome.String()))
	for _, word := range summary.NoteWords {
		for _, indexed := range append(listIndexedWords(word), listNumberWords(word)...) {
			terms = append(terms, hashFields(noteTerm, indexed))
		}
	}
	for _, switchID := range summary.SwitchIDs {
		terms = appendNameTerms(terms, switchTerm, foldedSwitchTerm, switchID)
	}
	for _, share := range summary.Incidents {
		terms = append(terms, share.GetKey())
	}
	if summary.IsRequestDamaged {
		terms = append(terms, hashFields(damagedRequestTerm))
	}
	slices.Sort(terms)
	return slices.Compact(terms)
}
