package fact

import "fmt"

// A stored verdict must stay equal to the one that its evidence gives, so the format of the evidence selects the rules.
// No other file compares a format's version.
const (
	// FormatVersion is that of new evidence.
	FormatVersion = 6
	// MinFormatVersion is the oldest that can be verified. It lacks some premises; see NotRecorded.
	MinFormatVersion = 2
)

// CheckFormatVersion returns nil if evidence with formatVersion can be verified.
func CheckFormatVersion(formatVersion uint32) error {
	if formatVersion < MinFormatVersion || formatVersion > FormatVersion {
		return fmt.Errorf("format_version is %d, expected %d to %d", formatVersion, MinFormatVersion, FormatVersion)
	}
	return nil
}

// IsCurrentFormat reports whether evidence with formatVersion is judged by the rules of new evidence.
func IsCurrentFormat(formatVersion uint32) bool { return formatVersion == FormatVersion }

// Rule is a group of premises, or of fields of a verdict, that some formats lack.
type Rule uint8

// The rules, in the order of formatRanges.
const (
	// ExactVerdicts: A verdict must equal the recomputed one. Before, only its lost packets are checked.
	ExactVerdicts Rule = iota
	// ListedCorruption: Silence counts only where the list of corrupt marks is complete.
	ListedCorruption
	// StandbysChecked: No standby of a link's receiver may have got the packets.
	StandbysChecked
	// MarginAwaited: A link gets proof.LateArrivalMargin beyond the transit bound.
	MarginAwaited
	// MarksChecked: Each vanished mark has a pb.MarkCheck.
	MarksChecked
	// SampleDescribed: A direction has its period and its flow counts, and no_loss needs a sample that stands for that period.
	SampleDescribed
	// OriginsWatched: no_traffic and the replies need origins that watched the whole window.
	OriginsWatched
	// OutcomeGaps: A gap that lacks only outcomes hides no arrival.
	OutcomeGaps
	// MarginForEachPacket: The margin runs from each packet, and not from the first.
	MarginForEachPacket
	// UnmarkedFragments: A fragment without a record leaves its datagram unproven.
	UnmarkedFragments
	// CorruptionAtStandbys: A corrupt mark at a hint withholds a link.
	CorruptionAtStandbys
	// AllStalls: The stalls of every sampler count, and no_traffic needs an agent that reports them.
	AllStalls
	// AnyCountedLoss: MinCountedLoss missing packets withhold no_loss at any share, and counts may be partial.
	AnyCountedLoss
	// Migrations: An origin may end because its NIC has moved, and the others must then have watched.
	Migrations
	// GatewaysTogether: The gateways of a flow end together, and must be sampled uniformly.
	GatewaysTogether
	// OutagesAsCauses: An outage of the tracer explains a sample or a report that it has cut short.
	OutagesAsCauses
	// RestartsOfEndHops: A restart of a first or last hop withholds no_loss, unless the sample begins again after it.
	RestartsOfEndHops
	// InferredPeriods: A period without the first hop's clock is inferred from later hops, and must be known.
	InferredPeriods
	// CoveredPackets: no_loss needs each packet to be markable or counted, and a sample that is not starved.
	CoveredPackets
	// ReplyCoverage: Replies are judged by the connections and the times that their origins watched.
	ReplyCoverage
	// ProbeObstacles: Probes that were held back name the hop for which they were.
	ProbeObstacles
	// DetailedResults: A verdict has the refused packet, the addresses, interruptions and the standby that it waited for.
	DetailedResults
	// StableExports: No later release changes the ID or the wording of an export.
	StableExports
	// OverflowKeepsAddress: A receiver that overflows is taken to have kept its address.
	OverflowKeepsAddress
	// ConfirmedProbeSources: Probes from a NIC that the request did not name need the flow's own packets there.
	ConfirmedProbeSources
	// UnreportedFloods: A leave that may be a flood is taken for a copy.
	UnreportedFloods
	// Handovers: The sample of either direction begins again after a migration of its port, or ends with it.
	Handovers
	// ReopenedSamplers: The restart of a first hop lasts until its sampler has opened again.
	ReopenedSamplers
	// WildcardCounts: The connections of a wildcard that had no mark must be counted.
	WildcardCounts
	// QualifiedResults: A verdict has its format, and says where its loss rate, its replies or its probes are limited.
	QualifiedResults
	// AdviceByObstacle: The wording leads with the largest loss, and advises only what can help.
	AdviceByObstacle
	// GrantsShowMatches: A predicted origin with a grant of several IDs had matched.
	GrantsShowMatches
	// FiltersApplied: Each agent applies the filter of the request. Before, the wording doubts one without flow counts.
	FiltersApplied
	// UnmarkedLosses: Fingerprints and counted discards name the site of a loss that met no mark.
	UnmarkedLosses
	// UnreachableFirstHops: A first hop that does not answer is the cause of an empty sample, also beside an outage of the tracer.
	UnreachableFirstHops
	// RestartsAtProbeOrigins: The restart that lost a gateway's count of the flow is the reason for its unproven probes.
	RestartsAtProbeOrigins
	// UnverifiedPortsFirst: An inventory that could not be read is the reason for a delivery at an unknown port, before any watermark.
	UnverifiedPortsFirst
	// ForwardShare: Replies that use the cap do not complete a forward sample that was stopped below a third of it.
	ForwardShare
	// ShaperOwners: A site with a shaper has a refused packet, whose ends show whose port that is.
	ShaperOwners
	// ExpectedExits: A verdict says where its packets were watched, where they left, and where the inventory expected them.
	ExpectedExits
	// ObservedCauses: A cause, a delay or a number in the wording is of the packets that its sentence names.
	ObservedCauses
	// ReceptionStated: A link's receiver and its standbys must state that they watched the tunnel on which the packets were sent.
	ReceptionStated
	// StandbysObserved: A standby on the path meets the premises of any other, and an unanswered echo excludes none.
	StandbysObserved
	// SequencesCovered: The evidence lists every record that precedes a watermark, also those of other traces' packets.
	SequencesCovered
	// FloodedEntries: A gateway that discards packets which another gateway gets too may have had only flooded copies.
	FloodedEntries
	// DeliveryBalances: The connections of a wildcard that had no mark must be counted at their delivery, and partial counts state no zero.
	DeliveryBalances
	// SingleCountedLoss: One packet that the counts between two marks miss withholds no_loss.
	SingleCountedLoss
	// OverdueCounts: Complete counts that show a loss report the packets which are still missing after the last mark as lost or late.
	OverdueCounts
	// RepliesByOrigin: Replies that an origin has counted are not from an unknown backend.
	RepliesByOrigin
	// SingleMissedReply: One reply that precedes the first mark of a short flow's replies withholds no_loss.
	SingleMissedReply
	// EarlierClaims: A hop behind a restarted one may have records of equal packets from before the trace.
	EarlierClaims
)

// formatRanges has the first and the last format of each rule.
var formatRanges = [...]struct{ first, last uint32 }{
	ExactVerdicts:    {3, FormatVersion},
	ListedCorruption: {3, FormatVersion},
	StandbysChecked:  {3, FormatVersion},
	MarginAwaited:    {3, FormatVersion},
	MarksChecked:     {3, FormatVersion},
	SampleDescribed:  {3, FormatVersion},
	OriginsWatched:   {3, FormatVersion},

	OutcomeGaps:          {4, FormatVersion},
	MarginForEachPacket:  {4, FormatVersion},
	UnmarkedFragments:    {4, FormatVersion},
	CorruptionAtStandbys: {4, FormatVersion},
	AllStalls:            {4, FormatVersion},
	AnyCountedLoss:       {4, FormatVersion},
	Migrations:           {4, FormatVersion},
	GatewaysTogether:     {4, FormatVersion},
	OutagesAsCauses:      {4, FormatVersion},
	RestartsOfEndHops:    {4, FormatVersion},
	InferredPeriods:      {4, FormatVersion},
	CoveredPackets:       {4, FormatVersion},
	ReplyCoverage:        {4, FormatVersion},
	ProbeObstacles:       {4, FormatVersion},
	DetailedResults:      {4, FormatVersion},
	StableExports:        {4, FormatVersion},
	OverflowKeepsAddress: {4, 4},

	ConfirmedProbeSources: {5, FormatVersion},
	UnreportedFloods:      {5, FormatVersion},
	Handovers:             {5, FormatVersion},
	ReopenedSamplers:      {5, FormatVersion},
	WildcardCounts:        {5, FormatVersion},
	QualifiedResults:      {5, FormatVersion},
	AdviceByObstacle:      {5, FormatVersion},
	GrantsShowMatches:     {5, FormatVersion},
	FiltersApplied:        {5, FormatVersion},
	UnmarkedLosses:        {5, FormatVersion},
	UnreachableFirstHops:  {5, FormatVersion},

	RestartsAtProbeOrigins: {5, FormatVersion},
	UnverifiedPortsFirst:   {5, FormatVersion},
	ForwardShare:           {5, FormatVersion},

	ShaperOwners: {6, FormatVersion},

	ExpectedExits:  {6, FormatVersion},
	ObservedCauses: {6, FormatVersion},

	ReceptionStated:  {6, FormatVersion},
	StandbysObserved: {6, FormatVersion},
	SequencesCovered: {6, FormatVersion},
	FloodedEntries:   {6, FormatVersion},

	DeliveryBalances:  {6, FormatVersion},
	OverdueCounts:     {6, FormatVersion},
	RepliesByOrigin:   {6, FormatVersion},
	SingleCountedLoss: {6, FormatVersion},
	SingleMissedReply: {6, FormatVersion},
	EarlierClaims:     {6, FormatVersion},
}

// AppliesTo reports whether evidence with formatVersion is judged with r.
func (r Rule) AppliesTo(formatVersion uint32) bool {
	return formatRanges[r].first <= formatVersion && formatVersion <= formatRanges[r].last
}

// Applies reports whether the evidence is judged with rule.
func (s *Set) Applies(rule Rule) bool { return rule.AppliesTo(s.Evidence.GetFormatVersion()) }
