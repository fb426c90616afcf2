"""Checks of ListTraces and ListIncidents against the traces that clients read one by one."""

import bisect
import collections
import math
from collections.abc import Iterable

from .history import CONNECTION_FAULTS, History, Results
from .network import list_hop_switches
from .record import Json

# A list by switch also has the traces with such a cause at that switch, or with unsampled_loss on a link from it, or that it interrupted.
LISTED_REASONS = ("hop_unreachable", "hop_restarted", "hop_stalled", "nic_not_found", "unsampled_loss")


def list_sites(trace: Json) -> list[Json]:
    return [site for direction in trace.get("verdict", {}).get("directions", []) for site in direction.get("loss_sites", [])]


def list_causes(trace: Json) -> list[Json]:
    return [cause for direction in trace.get("verdict", {}).get("directions", [])
            for cause in [direction.get("cause"), *direction.get("uncertainties", [])] if cause]


def matches_filters(trace: Json, filters: Json) -> bool:
    verdict = trace.get("verdict", {})
    named = {site["switch_id"] for site in list_sites(trace)} | {site["previous_switch_id"] for site in list_sites(trace) if site["kind"] == "before_hop"}
    named |= {cause.get("switch_id") for cause in list_causes(trace) if cause["reason"] in LISTED_REASONS}
    named |= {cause.get("last_seen_switch_id") for cause in list_causes(trace) if cause["reason"] == "unsampled_loss"}
    named |= {interruption.get("switch_id") for direction in verdict.get("directions", []) for interruption in direction.get("interruptions", [])}
    matches = {"running_only": not verdict, "outcome": verdict.get("outcome") == filters.get("outcome"),
               "vm": trace["request"]["vm"] == filters.get("vm"), "switch_id": filters.get("switch_id") in named}
    return all(matches.get(field, True) for field in filters)


def may_wait_for(history: History, trace: Json, switch_id: str) -> bool:
    return history.has_switch_fault(trace, switch_id, CONNECTION_FAULTS) and any(
        switch_id in list_hop_switches(hop) for hop in history.get_flow(trace)["path"])


def check_list_filters(history: History) -> Results:
    """Every listed trace satisfies the filter. A running one matches a switch that it waits for."""
    for request, trace in history.listed_traces:
        filters = {name: value for name, value in request.items() if name != "switch_id" or "verdict" in trace or not may_wait_for(history, trace, value)}
        yield None if matches_filters(trace, filters) else f"{trace['id']} does not match {request}"


def check_list_completeness(history: History) -> Results:
    """The pages of a list hold, once each, every trace that matched throughout the call, and none that never did."""
    retention = history.setup.get("retention", math.inf)
    acknowledged = sorted((time, trace_id) for trace_id, time in history.acknowledgement_times.items())
    decided_times = {trace_id: history.get_first_verdict_read_time(trace_id) for trace_id in history.traces}
    running_times = {trace_id: max((read.start for read in history.reads[trace_id] if not read.verdict_digest), default=-math.inf)
                     for trace_id in history.traces}
    for listing in history.entries["listing"]:
        start, end, listed_ids = listing["start"], listing["end"], set(listing["ids"])
        filters = {name: value for name, value in listing["filters"].items() if name != "running_only"}
        candidate_ids = [trace_id for _, trace_id in acknowledged[bisect.bisect(acknowledged, (end - retention,)):bisect.bisect(acknowledged, (start,))]
                         if trace_id not in listed_ids and matches_filters(history.traces[trace_id], filters)]
        extra_ids = [trace_id for trace_id in listed_ids if trace_id in history.traces and not matches_filters(history.traces[trace_id], filters)
                     and not (set(filters) == {"switch_id"} and decided_times[trace_id] > start
                              and may_wait_for(history, history.traces[trace_id], filters["switch_id"]))]
        if "running_only" in listing["filters"]:
            missing_ids = [trace_id for trace_id in candidate_ids if running_times[trace_id] > end]
            extra_ids += [trace_id for trace_id in listed_ids if decided_times.get(trace_id, math.inf) < start]
        else:
            missing_ids = [trace_id for trace_id in candidate_ids if set(filters) <= {"vm"} or decided_times[trace_id] < start]
        repeat_count = len(listing["ids"]) - len(listed_ids)
        yield (f"the list {listing['filters']} of {listing['server']} at {start:.3f} lacks {missing_ids}, wrongly has {extra_ids} "
               f"and repeats {repeat_count} IDs") if missing_ids or extra_ids or repeat_count else None


def count_lost_packets(sites: Iterable[Json]) -> collections.Counter[tuple[str, str]]:
    counts: collections.Counter[tuple[str, str]] = collections.Counter()
    for site in sites:
        counts[site["kind"], site["switch_id"]] += site.get("packet_count", 0) + site.get("unmarked_packet_count", 0)
    return +counts


def list_unreachable_causes(direction: Json) -> list[Json]:
    return [cause for cause in direction.get("uncertainties", []) if cause["reason"] == "hop_unreachable"]


def check_incidents(history: History) -> Results:
    """In the end, each controller's incidents sum to the packets that the verdicts name at each switch, or send to an unreachable one."""
    expected = count_lost_packets(site for trace in history.traces.values() for site in list_sites(trace))
    expected += count_lost_packets({"kind": "unproven", **cause} for trace in history.list_decided_traces()
                                   for direction in trace["verdict"].get("directions", []) for cause in list_unreachable_causes(direction))
    for entry in history.entries["final_incidents"]:
        actual = count_lost_packets(incident.get("site") or {"kind": "unproven", **incident["unproven"]} for incident in entry["incidents"])
        yield None if actual == expected else f"the incidents of {entry['server']} lack {expected - actual} and exceed by {actual - expected}"
