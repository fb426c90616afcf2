package history

import (
	"slices"

	"github.com/curiocloud/hoptrace/internal/lab/ledger"
	"github.com/curiocloud/hoptrace/internal/lab/packet"
	"github.com/curiocloud/hoptrace/mark"
)

// ListTags returns the tags of traces, as a ledger.Part selects them.
func ListTags(traces []*Trace) map[mark.Tag]bool {
	tags := map[mark.Tag]bool{}
	for _, trace := range traces {
		tags[mark.Tag(trace.Final.GetTag())] = true
	}
	return tags
}

// BuildExcerpt returns the part of h that concerns traces. source is a ledger that has at least their hops.
func (h *History) BuildExcerpt(traces []*Trace, source ledger.Ledger) *History {
	tags, names, flowIDs, switchIDs := ListTags(traces), map[string]bool{}, map[packet.FlowID]bool{}, map[string]bool{}
	for _, trace := range traces {
		names[trace.Name] = true
		for _, flowID := range slices.Concat(trace.ListFlowIDs(false), trace.ListFlowIDs(true)) {
			flowIDs[flowID] = true
		}
		for _, switchID := range trace.ListSwitchIDs() {
			switchIDs[switchID] = true
		}
	}
	hops := selectElements(source.Hops, func(hop *ledger.Hop) bool { return tags[hop.Tag] })
	for _, hop := range hops {
		switchIDs[hop.SwitchID] = true
	}
	return &History{
		Run: h.Run, Traces: traces, TracerFaults: h.TracerFaults, NodeFaults: h.NodeFaults, Usage: h.Usage,
		NetworkFaults: selectElements(h.NetworkFaults, func(fault *NetworkFault) bool {
			return len(fault.Fault.Flows) == 0 || slices.ContainsFunc(fault.Fault.Flows, func(flowID packet.FlowID) bool { return flowIDs[flowID] })
		}),
		Listed:  selectElements(h.Listed, func(listed ListedTrace) bool { return names[listed.Name] }),
		Notices: selectElements(h.Notices, func(notice Notice) bool { return switchIDs[notice.SwitchID] }),
		Ledger: ledger.Ledger{
			Hops:     hops,
			Switches: selectElements(source.Switches, func(entry *ledger.Switch) bool { return switchIDs[entry.SwitchID] }),
			Flows:    selectElements(source.Flows, func(counts *ledger.FlowCounts) bool { return flowIDs[counts.FlowID] }),
		},
	}
}

func selectElements[Element any](elements []Element, isSelected func(Element) bool) []Element {
	return slices.DeleteFunc(slices.Clone(elements), func(element Element) bool { return !isSelected(element) })
}
