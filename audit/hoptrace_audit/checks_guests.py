"""Checks of verdicts against the packets that the guests sent and received."""

import bisect
import itertools
from collections.abc import Iterable, Iterator

from .checks_api import expand_ranges
from .checks_sample import list_replaced_ids
from .checks_verdict import FORWARDING_FAULTS, decode_bitmap, list_packet_ids, list_true_sites
from .history import History, Results, parse_duration, parse_time
from .network import list_path_switches
from .record import Json

# All in seconds. A verdict's times come from two clocks, and may be wrong by CLOCK_TOLERANCE.
CLOCK_TOLERANCE = 0.15
PERIOD_TOLERANCE = 2 * CLOCK_TOLERANCE
# A counter is read up to this long after marking has ended.
MAX_READING_DELAY = 2.5
MIN_LOSS_RATE, MIN_LOST_COUNT = 0.01, 3
MAX_MISS_PROBABILITY = 1e-4
# Complete counts omit at most this share of the packets.
MAX_UNCOUNTED_SHARE = 0.02


def get_interval(trace: Json, period: Json) -> tuple[float, float]:
    submit_time = parse_time(trace["submit_time"])
    return submit_time + parse_duration(period.get("start", "0s")), submit_time + parse_duration(period.get("end", "0s"))


def count_packets(history: History, trace: Json, direction: str, name: str, intervals: Iterable[tuple[float, float]]) -> int:
    """name is that of a list of times in a guest_packets entry."""
    times = history.guest_packets.get((history.get_flow(trace)["name"], direction), {}).get(name, [])
    return sum(max(0, bisect.bisect(times, end) - bisect.bisect(times, start)) for start, end in intervals)


def list_covered_intervals(trace: Json, direction: Json) -> list[tuple[float, float]]:
    """Returns the times that certainly lie in the sample's period, and in no restart that the verdict discloses."""
    start, end = get_interval(trace, direction.get("sample_period", {}))
    intervals = []
    for gap_start, gap_end in sorted(get_interval(trace, item.get("period", {})) for item in direction.get("interruptions", [])):
        intervals.append((start + CLOCK_TOLERANCE, min(end, gap_start) - CLOCK_TOLERANCE))
        start = max(start, gap_end)
    return [*intervals, (start + CLOCK_TOLERANCE, end - CLOCK_TOLERANCE)]


def get_counted_interval(history: History, trace: Json) -> tuple[float, float]:
    """Returns an interval around every packet that the counters may include.

    Discovery packets start them. They run while either direction marks, and until a collector is there to stop them.
    """
    start, read_time = parse_time(trace["submit_time"]) - CLOCK_TOLERANCE, history.get_first_verdict_read_time(trace["id"])
    end = max(get_interval(trace, direction.get("sample_period", {}))[1] for direction in trace["verdict"]["directions"])
    for fault in sorted(history.control_plane_faults, key=lambda fault: fault.start):
        if fault.start <= end + MAX_READING_DELAY and trace["request"].get("directions") != "forward_only":
            end = max(end, min(fault.end, read_time))
    return start, read_time if history.was_starved(start, end + MAX_READING_DELAY) else end + MAX_READING_DELAY


def count_overtaken(history: History, trace: Json, direction: Json) -> int:
    """Returns the most packets that the flow's delay faults can hold at once. The last mark may overtake them, and they then count as missing."""
    flow = history.get_flow(trace)
    delay = sum(parse_duration(fault["delay"]["max"] if isinstance(fault["delay"], dict) else fault["delay"])
                for fault in flow["faults"] if "delay" in fault and fault["direction"] == direction["direction"])
    start, end = get_counted_interval(history, trace)
    times = history.guest_packets.get((flow["name"], direction["direction"]), {}).get("all_sent_times", [])
    return max((bisect.bisect_left(times, times[index] + delay) - index for index in range(bisect.bisect(times, start), bisect.bisect(times, end))), default=0)


def list_directions(history: History) -> Iterator[tuple[Json, Json]]:
    """Yields each trace of real packets with each of its directions that has a sample period."""
    for trace in history.list_decided_traces():
        if not trace["request"].get("probe"):
            yield from ((trace, direction) for direction in trace["verdict"].get("directions", []) if "sample_period" in direction)


def describe(trace: Json, direction: Json) -> str:
    return f"{trace['id']} ({trace['request']['note']}, {direction['direction']})"


def check_guest_loss(history: History) -> Results:
    """With no_loss, the guests lost under 1% or under 3 packets. Where counts are not complete, the sample may have missed more by chance."""
    for trace, direction in list_directions(history):
        if direction["outcome"] == "no_loss":
            sent_count, lost_count = (count_packets(history, trace, direction["direction"], name, list_covered_intervals(trace, direction))
                                      for name in ("sent_times", "lost_times"))
            coverage = direction.get("flow_counts", {}).get("coverage", "counts_absent")
            is_wrong = lost_count >= max(MIN_LOST_COUNT, MIN_LOSS_RATE * sent_count) and (
                coverage == "counts_complete" or (1 - lost_count / sent_count) ** direction["delivered_count"] < MAX_MISS_PROBABILITY)
            yield f"{describe(trace, direction)} is no_loss with {coverage}, and the guests lost {lost_count} of {sent_count}" if is_wrong else None


def check_replaced_packets(history: History) -> Results:
    """no_loss leaves out no provisional packet that was lost in the time that it covers."""
    for trace, direction in list_directions(history):
        if direction["outcome"] == "no_loss":
            replaced_ids, intervals = list_replaced_ids(trace, direction), list_covered_intervals(trace, direction)
            lost_ids = [packet_id for packet_id, time, is_received in history.guest_marks.get(trace["tag"], [])
                        if packet_id in replaced_ids and not is_received and any(start <= time <= end for start, end in intervals)]
            yield f"{describe(trace, direction)} is no_loss without the lost packets {lost_ids}" if lost_ids else None


def check_guest_fates(history: History) -> Results:
    """A guest received each packet that is called delivered, and none that is called lost. A fragmented packet can be both."""
    for trace in history.list_decided_traces():
        if trace["tag"] not in history.guest_marks or any(fault["kind"] == "fragment" for fault in history.get_flow(trace)["faults"]):
            continue
        marks = history.guest_marks[trace["tag"]]
        wrong_ids = {"delivered": {packet_id for packet_id, _, is_received in marks if not is_received},
                     "lost": {packet_id for packet_id, _, is_received in marks if is_received}}
        problems = [(group["fate"], sorted(packet_ids)) for direction in trace["verdict"].get("directions", []) for group in direction.get("packet_groups", [])
                    if (packet_ids := decode_bitmap(group["packet_ids"]) & wrong_ids.get(group["fate"], set()))]
        yield f"{trace['id']} ({trace['request']['note']}): the guests contradict {problems}" if problems else None


def check_sample_periods(history: History) -> Results:
    """The period of a no_loss holds each delivered packet but those that searched for the path, so a short one cannot evade check_guest_loss."""
    for trace, direction in list_directions(history):
        if direction["outcome"] == "no_loss":
            start, end = get_interval(trace, direction["sample_period"])
            delivered_ids = list_packet_ids(direction, "delivered")
            search_ids = expand_ranges(grant["packet_ids"] for grant in trace.get("evidence", {}).get("grants", [])
                                       if grant.get("is_discovery") and not grant.get("is_provisional"))
            sample_ids = delivered_ids - search_ids or delivered_ids
            outside_times = [time for packet_id, time, _ in history.guest_marks.get(trace["tag"], [])
                             if packet_id in sample_ids and not start - PERIOD_TOLERANCE <= time <= end + PERIOD_TOLERANCE
                             and not history.was_starved(time, time)]
            yield f"{describe(trace, direction)} has the period {start:.2f} to {end:.2f}, and marks at {outside_times[:3]}" if outside_times else None


def check_path_counts(history: History) -> Results:
    """The counts from the first hop to the last exceed the guests' only by overtaken packets. Complete ones cover the sample's period."""
    for trace, direction in list_directions(history):
        if not (counts := direction.get("flow_counts")):
            continue
        entered_count, missing_count = int(counts.get("entered_count", 0)), int(counts.get("missing_count", 0))
        name = direction["direction"]
        sent_count, lost_count = (count_packets(history, trace, name, times, [get_counted_interval(history, trace)])
                                  for times in ("all_sent_times", "all_lost_times"))
        least_count = (1 - MAX_UNCOUNTED_SHARE) * count_packets(history, trace, name, "sent_times", list_covered_intervals(trace, direction)) - MIN_LOST_COUNT
        if entered_count > sent_count or missing_count > lost_count and missing_count > lost_count + count_overtaken(history, trace, direction):
            yield f"{describe(trace, direction)} counts {missing_count} missing of {entered_count}, and the guests lost {lost_count} of {sent_count}"
        elif direction["outcome"] == "no_loss" and counts.get("coverage") == "counts_complete" and entered_count < least_count:
            yield f"{describe(trace, direction)} has complete counts of {entered_count} packets, expected at least {least_count:.0f}"
        else:
            yield None


def list_lossy_places(history: History, trace: Json, direction: str) -> set[tuple[str | None, str | None]]:
    """Returns the pairs of a sender and a receiver between which packets were lost. The sender is None for loss inside a switch."""
    flow = history.get_flow(trace)
    # Packets that a mark overtakes count as missing where they are delayed.
    delays = [{**fault, "kind": "link_drop" if fault["kind"] == "link_delay" else "silent_drop"} for fault in flow["faults"] if "delay" in fault]
    sites = list_true_sites({**flow, "faults": flow["faults"] + delays}, direction)
    places, hops = {(site[1] if site[0] == "before_hop" else None, site[2]) for site in sites}, list_path_switches(flow, direction)
    for senders, receivers in itertools.pairwise([list[str](), *hops]):
        for receiver in receivers:
            if history.has_switch_fault(trace, receiver, FORWARDING_FAULTS):
                places.update((sender, receiver) for sender in [None, *senders])
    return places


def check_site_counts(history: History) -> Results:
    """Counts show missing packets only at a hop or link that loses or reorders some, and unsampled_loss points to one."""
    for trace, direction in list_directions(history):
        nodes = direction.get("nodes", [])
        places: list[tuple[str | None, str | None]] = [(None, node["switch_id"]) for node in nodes if "missing_count" in node.get("flow_counts", {})]
        places += [(nodes[edge.get("from_node_index", 0)]["switch_id"], nodes[edge.get("to_node_index", 0)]["switch_id"])
                   for edge in direction.get("edges", []) if "missing_count" in edge.get("flow_counts", {})]
        cause = direction.get("cause", {})
        if cause.get("reason") == "unsampled_loss" and "switch_id" in cause and "detail" not in cause:
            places.append((cause.get("last_seen_switch_id"), cause["switch_id"]))
        healthy_places = set(places) - list_lossy_places(history, trace, direction["direction"])
        yield f"{describe(trace, direction)} counts missing packets at the healthy {healthy_places}" if healthy_places else None


def check_unmarked_sites(history: History) -> Results:
    """The guests lost at least the unmarked packets that the sites of a direction name."""
    for trace, direction in list_directions(history):
        if named_count := sum(site.get("unmarked_packet_count", 0) for site in direction.get("loss_sites", [])):
            lost_count = count_packets(history, trace, direction["direction"], "all_lost_times", [get_counted_interval(history, trace)])
            yield f"{describe(trace, direction)} names {named_count} unmarked packets, and the guests lost {lost_count}" if lost_count < named_count else None


def check_host_counts(history: History) -> Results:
    """On real hosts the guests lost exactly what the fault counted, and the underlay carried compact marks, but no more than were granted."""
    for counts in history.entries["host_counts"]:
        lost_counts = counts["sent_counts"][0] - counts["received_counts"][1], counts["sent_counts"][1] - counts["received_counts"][0]
        yield (None if counts["sent_counts"][0] and lost_counts == (counts["drop_count"], 0)
               else f"the guests lost {lost_counts} forward packets and replies, and the counts are {counts}")
        granted_count = sum(grant["packet_ids"].get("count", 0) for trace in history.list_decided_traces() if history.get_flow(trace)["name"] == counts["flow"]
                            for grant in trace["evidence"].get("grants", []))
        yield None if 0 < counts["mark_count"] <= granted_count else f"{counts['flow']} has {counts['mark_count']} marks for {granted_count} granted IDs"


def check_guest_reasons(history: History) -> Results:
    """unsampled_loss needs 3 lost packets. No traffic, or no replies, needs a guest that sent none."""
    for trace, direction in list_directions(history):
        name, reason = direction["direction"], direction.get("cause", {}).get("reason")
        if reason == "unsampled_loss":
            lost_count = count_packets(history, trace, name, "all_lost_times", [get_counted_interval(history, trace)])
            yield f"{describe(trace, direction)} is unsampled_loss, and the guests lost {lost_count}" if lost_count < MIN_LOST_COUNT else None
        elif reason == "no_traffic":
            sent_count = count_packets(history, trace, name, "sent_times", list_covered_intervals(trace, direction))
            yield f"{describe(trace, direction)} saw no traffic, and the guest sent {sent_count} packets" if sent_count else None
