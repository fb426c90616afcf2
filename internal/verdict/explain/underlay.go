package explain

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	pb "github.com/curiocloud/hoptrace/proto/hoptrace/v1"
)

const maxListedPortCount = 16

// UnderlayReport is what the underlay's operators need to find the physical path of one lossy link.
type UnderlayReport struct {
	Title string
	Facts []Fact
}

// DescribeUnderlay returns a report for each lossy link of trace whose sender reported its outer headers.
func DescribeUnderlay(trace *pb.Trace) (reports []UnderlayReport) {
	w := wording{trace: trace}
	for _, result := range trace.GetVerdict().GetDirections() {
		for _, site := range result.GetLossSites() {
			if len(site.GetUnderlay().GetPaths()) > 0 {
				reports = append(reports, w.describeUnderlayOf(site, result))
			}
		}
	}
	return reports
}

func (w wording) describeUnderlayOf(site *pb.LossSite, result *pb.DirectionResult) UnderlayReport {
	underlay := site.GetUnderlay()
	report := UnderlayReport{Title: Sanitize("Underlay from " + site.GetPreviousSwitchId() + " to " + site.GetSwitchId())}
	addFact := func(label, value string) {
		if value != "" {
			report.Facts = append(report.Facts, Fact{label, Sanitize(value)})
		}
	}
	addFact("Pattern", cmp.Or(describeLossPattern(site), "the sample does not show that the loss follows an interface, a source port or a size"))
	for _, paths := range groupByTunnel(underlay.GetPaths()) {
		header := paths[0].GetHeader()
		addFact("Tunnel", fmt.Sprintf("%s %s -> %s%s", GetLinkName(findEdge(result, site.GetPreviousSwitchId(), site.GetSwitchId()).GetLink()), cmp.Or(header.GetSourceAddress(), "unknown address"),
			cmp.Or(header.GetDestinationAddress(), "unknown address"), prefixIfSet(", sent by interface ", header.GetInterfaceName())))
		addFact("Lost", formatPortCounts(paths, (*pb.UnderlayPath).GetLostCount))
		addFact("Arrived", formatPortCounts(paths, (*pb.UnderlayPath).GetArrivedCount))
	}
	if site.GetSizes() == nil {
		addFact("Unmarked", "at least "+FormatCount(site.GetUnmarkedPacketCount(), "packet")+" lost, whose outer headers are not known")
		addFact("Time", w.formatMissingTimes(result))
		return report
	}
	sizes := "lost packets had " + formatSizes(site.GetSizes())
	if underlay.GetArrivedSizes() != nil {
		sizes += ", arrived ones " + formatSizes(underlay.GetArrivedSizes())
	}
	addFact("Sizes", sizes+", without the tunnel's headers")
	addFact("Time", w.formatSiteTimes(result, site))
	return report
}

// groupByTunnel groups the paths that differ only in their source ports.
func groupByTunnel(paths []*pb.UnderlayPath) (groups [][]*pb.UnderlayPath) {
	for _, path := range paths {
		index := slices.IndexFunc(groups, func(group []*pb.UnderlayPath) bool {
			own, other := path.GetHeader(), group[0].GetHeader()
			return own.GetSourceAddress() == other.GetSourceAddress() && own.GetDestinationAddress() == other.GetDestinationAddress() && own.GetInterfaceName() == other.GetInterfaceName()
		})
		if index < 0 {
			index, groups = len(groups), append(groups, nil)
		}
		groups[index] = append(groups[index], path)
	}
	return groups
}

// formatPortCounts returns "12 marked packets, from UDP source ports 50001 (7), 50002 (5)".
func formatPortCounts(paths []*pb.UnderlayPath, getCount func(*pb.UnderlayPath) uint32) string {
	var ports []string
	var totalCount, unlistedCount uint32
	for _, path := range paths {
		count, port := getCount(path), path.GetHeader().GetSourcePort()
		if totalCount += count; count > 0 && port != 0 && len(ports) < maxListedPortCount {
			ports = append(ports, fmt.Sprintf("%d (%d)", port, count))
		} else {
			unlistedCount += count
		}
	}
	text := FormatCount(totalCount, "marked packet")
	if len(ports) == 0 {
		return text
	}
	if text += ", from UDP source port"; len(ports) > 1 {
		text += "s"
	}
	if unlistedCount > 0 {
		ports = append(ports, fmt.Sprintf("others (%d)", unlistedCount))
	}
	return text + " " + strings.Join(ports, ", ")
}

// listInterfaces returns the interfaces of the paths of site for which getCount is not 0.
func listInterfaces(site *pb.LossSite, getCount func(*pb.UnderlayPath) uint32) (names []string) {
	for _, path := range site.GetUnderlay().GetPaths() {
		if name := path.GetHeader().GetInterfaceName(); getCount(path) > 0 && !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// formatLossyInterfaces returns "interface eth1 of hv1", or "2 interfaces of hv1".
func formatLossyInterfaces(site *pb.LossSite) string {
	names := listInterfaces(site, (*pb.UnderlayPath).GetLostCount)
	if len(names) != 1 {
		return FormatCount(len(names), "interface") + " of " + site.GetPreviousSwitchId()
	}
	return "interface " + names[0] + " of " + site.GetPreviousSwitchId()
}

// describeLossPattern returns a clause on what the loss of site follows, or "".
func describeLossPattern(site *pb.LossSite) string {
	underlay, pattern := site.GetUnderlay(), ""
	switch {
	case underlay.GetFollowsInterface():
		pattern = "the loss follows " + formatLossyInterfaces(site)
	case underlay.GetFollowsSourcePort():
		pattern = "the loss follows the outer source port"
		lossyNames := listInterfaces(site, (*pb.UnderlayPath).GetLostCount)
		if arrivedNames := listInterfaces(site, (*pb.UnderlayPath).GetArrivedCount); len(lossyNames) == 1 && lossyNames[0] != "" && !slices.Contains(arrivedNames, lossyNames[0]) {
			pattern += ", and only the lost packets left by " + formatLossyInterfaces(site)
		}
	case underlay.GetFollowsSize():
		return "the loss follows the packet size"
	}
	if underlay.GetFollowsSize() {
		pattern += "; it follows the packet size too, and the sample cannot separate the two"
	}
	return Sanitize(pattern)
}

// followsPath reports whether the loss of site follows an interface or a source port.
func followsPath(site *pb.LossSite) bool {
	return site.GetUnderlay().GetFollowsInterface() || site.GetUnderlay().GetFollowsSourcePort()
}

// describeLostSubset is describeLossPattern for the lead of a site that followsPath.
func describeLostSubset(site *pb.LossSite) string {
	if site.GetUnderlay().GetFollowsInterface() {
		return "only packets sent by " + formatLossyInterfaces(site)
	}
	return "only packets with certain outer source ports"
}

// suggestForLossyPath is for a site that followsPath.
func suggestForLossyPath(site *pb.LossSite) advice {
	step := advice{owner: underlayTeam}
	if site.GetUnderlay().GetFollowsInterface() {
		step.brief = "Check " + formatLossyInterfaces(site) + ", its cable and switch port, and the path from there to " + site.GetSwitchId() + "."
	} else {
		step.brief = "Find the ECMP path or link member from " + site.GetPreviousSwitchId() + " to " + site.GetSwitchId() + " that carries the lost packets' outer source ports."
	}
	if step.text = step.brief; site.GetReceiverNicDropped() {
		step.text += " Check the NIC of " + site.GetSwitchId() + " too: it discarded packets of some flow, and chooses a receive queue by the source port."
	}
	return step
}
