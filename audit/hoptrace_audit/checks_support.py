"""Checks of traces of a VM or an address, of drop histories, of the line for the customer, and of what a limited token sees."""

import bisect
import json
import math
import re
from collections.abc import Iterator

from .checks_verdict import decode_bitmap, list_packet_ids, list_steps, list_true_sites
from .history import AGENT_RESTART_FAULTS, CONNECTION_FAULTS, History, Results, parse_time
from .network import list_path_switches
from .record import Json

MINUTE = 60
# In seconds: the error of a history's times, and the time that a packet takes from its guest to the drop.
DROP_TIME_TOLERANCE = 0.5
NAME = re.compile(r"[\w.:-]*\w")


def check_customer_lines(history: History) -> Results:
    """The line has no digit and no name of the run, and confirms or denies a loss only as the verdict does. The last release wrote none."""
    names = {name for flow in history.flows.values() for fault in flow["faults"] for name in (fault.get("rule_id"), fault.get("rule_group"))}
    for trace in history.list_decided_traces():
        if "lead" in trace or history.setup["run"] != "upgrade":
            line, verdict = trace.get("lead", {}).get("customer", ""), trace["verdict"]
            has_site = any("loss_sites" in direction for direction in verdict.get("directions", []))
            # Each switch, VM and generated tenant has a digit in its name.
            is_wrong = (not line or re.search(r"\d", line) or names.intersection(NAME.findall(line))
                        or "We found no" in line and verdict["outcome"] != "no_loss" or "We confirmed" in line and not has_site)
            yield f"{trace['id']} is {verdict['outcome']}, and tells the customer {line!r}" if is_wrong else None


def count_listable_losses(history: History, trace: Json, direction: Json) -> int:
    """Returns how many lost marks the lost_flows of direction must have."""
    lost_ids, first_hop = list_packet_ids(direction, "lost"), list_path_switches(history.get_flow(trace), direction["direction"])[0]
    if not any(history.has_switch_fault(trace, switch_id, CONNECTION_FAULTS) for switch_id in first_hop):
        return len(lost_ids)
    return sum(len(lost_ids & decode_bitmap(trail["packet_ids"])) for trail in trace["evidence"].get("trails", [])
               if any("hop_index" not in step for step in list_steps(trace["evidence"], trail)))


def check_vague_traces(history: History) -> Results:
    """A trace of a VM or an address has the flow's NIC and tenant. It lists only lossy flows, with each lost mark.

    A mark without its first hop's record may be left out only if a fault of that switch kept records from the collector.
    """
    for trace in history.list_decided_traces():
        flow = history.get_flow(trace)
        expected = history.setup["status"]["requests"][flow["name"]]
        directions = trace["verdict"].get("directions", [])
        lossy_flows = [(protocol, expected["flow"]["source_address"], expected["flow"]["destination_address"], expected["flow"]["destination_port"])
                       for protocol in flow["lossy_protocols"]]
        listed = [tuple(lost["flow"].get(name) for name in ("protocol", "source_address", "destination_address", "destination_port"))
                  for direction in directions for lost in direction.get("lost_flows", [])]
        listed_count = sum(lost["lost_count"] for direction in directions for lost in direction.get("lost_flows", []))
        lost_count = sum(count_listable_losses(history, trace, direction) for direction in directions)
        if (trace["request"]["vm"], trace["request"]["nic"], trace["tenant"]) != (expected["vm"], expected["nic"], flow["name"]):
            yield f"{trace['id']} ({trace['request']['note']}) has the VM {trace['request']['vm']} of {trace['tenant']}, expected {expected['vm']}"
        else:
            yield (None if set(listed) <= set(lossy_flows) and listed_count == lost_count
                   else f"{trace['id']} ({trace['request']['note']}) lists {listed} with {listed_count} of {lost_count} lost packets, expected {lossy_flows}")


def list_drop_histories(history: History) -> Iterator[tuple[Json, Json]]:
    """Yields each successful call of ListDrops with each of its histories."""
    return ((entry, drops) for entry in history.entries["drops"] for drops in entry["response"].get("histories", []))


def list_gaps(drops: Json) -> list[tuple[float, float]]:
    return [(parse_time(gap["start_time"]), parse_time(gap["end_time"])) for gap in drops.get("gaps", [])]


def subtract_intervals(start: float, end: float, excluded: list[tuple[float, float]]) -> list[tuple[float, float]]:
    """Returns the parts from start to end that are over DROP_TIME_TOLERANCE from both, and from each of excluded."""
    parts = []
    for excluded_start, excluded_end in [*sorted(excluded), (end, end)]:
        parts.append((start + DROP_TIME_TOLERANCE, min(end, excluded_start) - DROP_TIME_TOLERANCE))
        start = max(start, excluded_end)
    return [(first, last) for first, last in parts if first < last]


def check_drop_gaps(history: History) -> Results:
    """A history covers its request's period, and has gaps for all before its agent's last start, because that agent has counted none of it."""
    for entry, drops in list_drop_histories(history):
        restart_times = [fault.start for fault in history.faults
                         if fault.kind in AGENT_RESTART_FAULTS and fault.keys.get("switch") == drops["switch_id"] and fault.end < entry["start"]]
        since, agent_start = parse_time(entry["request"]["since"]), max([history.setup["start_time"], *restart_times])
        uncovered = subtract_intervals(since, agent_start, list_gaps(drops)) + subtract_intervals(
            since, entry["start"], [(parse_time(drops["start_time"]), parse_time(drops["end_time"]))])
        yield f"the drops of {entry['request']} at {entry['start']:.1f} have no gap or no minute for {uncovered}" if uncovered else None


def count_lost_packets(history: History, flow: Json, intervals: list[tuple[float, float]]) -> int:
    times = history.guest_packets.get((flow["name"], "forward"), {}).get("all_lost_times", [])
    return sum(bisect.bisect(times, end) - bisect.bisect(times, start) for start, end in intervals)


def check_drop_counts(history: History) -> Results:
    """A minute has at most the packets that the guests lost at that switch or port, and at least those that it logged outside the gaps.

    A flow has one fault at most, so its guests' losses are all at that fault, except while a switch of its path is down.
    """
    for entry, drops in list_drop_histories(history):
        port, switch_id = drops.get("port"), drops["switch_id"]
        flows = [flow for name, flow in history.flows.items() if port in (None, *history.setup["ports"][name])
                 and any(site[0] == "at_hop" and site[2] == switch_id for site in list_true_sites(flow, "forward"))]
        logged_flows = [flow for flow in flows if not any(fault["kind"] == "silent_drop" for fault in flow["faults"])]
        outages = {flow["name"]: [(fault.start, fault.end) for fault in history.faults
                                  if [fault.keys.get("switch")] in list_path_switches(flow, "forward")] for flow in logged_flows}
        start = parse_time(drops["start_time"])
        for index in range(math.ceil((entry["start"] - start) / MINUTE)):
            first, last = start + index * MINUTE, start + (index + 1) * MINUTE
            count = sum(int(count) for series in drops.get("series", [])
                        for minute_index, count in zip(series["minute_indexes"], series["packet_counts"]) if minute_index == index)
            least = sum(count_lost_packets(history, flow, subtract_intervals(first, min(last, entry["start"]), list_gaps(drops) + outages[flow["name"]]))
                        for flow in logged_flows)
            greatest = sum(count_lost_packets(history, flow, [(first - DROP_TIME_TOLERANCE, min(last, entry["end"]) + DROP_TIME_TOLERANCE)]) for flow in flows)
            if count or least:
                yield (None if least <= count <= greatest or history.was_starved(first, last)
                       else f"{port or switch_id} has {count} drops in the minute {first:.1f}, read at {entry['start']:.1f}; expected {least} to {greatest}")


def check_tenant_views(history: History) -> Results:
    """Nothing that a limited token or webhook gets has a name or a public address of another tenant, unless its request had it."""
    foreign_names = set(history.setup["foreign_names"])
    limited_names = {webhook["name"] for webhook in history.entries["webhook"] if "tenants" in webhook}
    texts = [(entry["method"], json.dumps(entry["request"]), json.dumps(entry["response"])) for entry in history.entries["tenant_call"]]
    texts += [(request["name"], "", request["body"]) for request in history.entries["webhook_request"] if request["name"] in limited_names]
    for source, request, response in texts:
        leaked_names = foreign_names.intersection(NAME.findall(response)) - set(NAME.findall(request))
        yield f"{source} {request} shows {sorted(leaked_names)}" if leaked_names else None
