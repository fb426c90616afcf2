package checker

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

// packetGroup is packets that were not shown delivered, for one cause. A text addresses it if it has one of names:
// its switch, or its rule.
type packetGroup struct {
	packetCount uint32
	names       []string
}

// checkWording checks that the headline, the next step and the lead address a largest group of packets, and that the headline of a
// no_loss names each first or last hop that was interrupted. A history without wording has nothing to check.
func (c *traceCheck) checkWording() error {
	headline, nextStep := c.trace.Final.GetSummary(), c.trace.Final.GetNextStep()
	if headline == "" {
		return nil
	}
	var groups []packetGroup
	for _, direction := range c.verdict.GetDirections() {
		groups = append(groups, listPacketGroups(direction)...)
		for _, interruption := range direction.GetInterruptions() {
			if c.verdict.GetOutcome() == pb.Outcome_no_loss && direction.GetOutcome() == pb.Outcome_no_loss &&
				c.isEndOfPath(interruption.GetSwitchId()) && !hasName(headline, interruption.GetSwitchId()) {
				return fmt.Errorf("the headline %q omits %s at %s", headline, interruption.GetReason(), interruption.GetSwitchId())
			}
		}
	}
	var largestCount uint32
	for _, group := range groups {
		largestCount = max(largestCount, group.packetCount)
	}
	groups = slices.DeleteFunc(groups, func(group packetGroup) bool { return group.packetCount < largestCount })
	texts := [][2]string{{"headline", headline}, {"next step", nextStep}}
	// A controller of 0.3.0 gives no lead.
	if lead := c.trace.Final.GetLead(); lead != nil {
		if err := checkLeadFormat(lead); err != nil {
			return err
		}
		texts = append(texts, [2]string{"lead's location", lead.GetWhere()}, [2]string{"lead's action", lead.GetAction()})
	}
	for _, text := range texts {
		if largestCount > 0 && !slices.ContainsFunc(groups, func(group packetGroup) bool { return group.isAddressedBy(text[1]) }) {
			return fmt.Errorf("the %s %q omits the largest group, %d packets at %q", text[0], text[1], largestCount, groups[0].names)
		}
	}
	return nil
}

const maxLeadWordCount = 25

// lossFigure matches a percentage, or a number of packets with the size of their sample.
var lossFigure = regexp.MustCompile(`\d%|\d of \d|All \d`)

// checkLeadFormat checks that each line of lead is whole and short, and that the first has at most one figure for the loss.
func checkLeadFormat(lead *pb.Lead) error {
	for _, line := range []string{lead.GetWhat(), lead.GetWhere(), lead.GetAction(), lead.GetCustomer()} {
		if wordCount := len(strings.Fields(line)); wordCount > maxLeadWordCount || !strings.HasSuffix(line, ".") {
			return fmt.Errorf("the lead's line %q has %d words, expected whole sentences of at most %d", line, wordCount, maxLeadWordCount)
		}
	}
	if figures := lossFigure.FindAllString(lead.GetWhat(), -1); len(figures) > 1 {
		return fmt.Errorf("the lead's line %q has %d figures for the loss, expected at most 1", lead.GetWhat(), len(figures))
	}
	return nil
}

// listPacketGroups joins the uncertainties that have one reason and one switch.
func listPacketGroups(direction *pb.DirectionResult) []packetGroup {
	var groups []packetGroup
	for _, site := range direction.GetLossSites() {
		// Packets that vanished on the same link before a counter covered them belong to the site.
		packetCount := site.GetPacketCount()
		for _, other := range direction.GetUncertainties() {
			if isUnverifiedAt(other, site) {
				packetCount += other.GetPacketCount()
			}
		}
		groups = append(groups, packetGroup{packetCount, []string{site.GetSwitchId(), site.GetDrop().GetRuleId(), site.GetDrop().GetRuleGroup()}})
	}
	uncertainties := listUnprovenGroups(direction)
	for _, uncertainty := range uncertainties {
		var group packetGroup
		for _, other := range uncertainties {
			if other.GetReason() == uncertainty.GetReason() && other.GetSwitchId() == uncertainty.GetSwitchId() {
				group.packetCount += other.GetPacketCount()
			}
		}
		switch uncertainty.GetReason() {
		case pb.InconclusiveReason_cancelled, pb.InconclusiveReason_tracer_unavailable, pb.InconclusiveReason_store_restored: // No switch is at issue.
		case pb.InconclusiveReason_mark_lost: // The sender may have had no space for the mark.
			group.names = []string{uncertainty.GetSwitchId(), uncertainty.GetLastSeenSwitchId()}
		default:
			group.names = []string{uncertainty.GetSwitchId()}
		}
		group.names = slices.DeleteFunc(group.names, func(switchID string) bool { return switchID == "" })
		groups = append(groups, group)
	}
	return groups
}

func (g packetGroup) isAddressedBy(text string) bool {
	return len(g.names) == 0 || slices.ContainsFunc(g.names, func(name string) bool { return name != "" && hasName(text, name) })
}

// hasName reports whether name is a word of text, so that router-11 does not stand for router-1.
func hasName(text, name string) bool {
	words := strings.FieldsFunc(text, func(character rune) bool {
		return !unicode.IsLetter(character) && !unicode.IsDigit(character) && !strings.ContainsRune("-_.", character)
	})
	return slices.ContainsFunc(words, func(word string) bool { return word == name || word == name+"." })
}
