"""Checks of what a verdict says of its sample: the fate of each packet, the sample's size, and the counters of a silent link."""

from .checks_api import expand_ranges
from .checks_time import list_verdict_times
from .checks_verdict import LINK_LOSS_PROOFS, compute_offset_bounds, decode_bitmap, list_marked_sites, list_packet_ids, list_steps
from .history import AGENT_RESTART_FAULTS, CONNECTION_FAULTS, History, Results, parse_duration
from .network import list_path_switches
from .record import Json

CONFIDENCE = 0.95
MAX_DISCOVERY_COUNT, MAX_DISCOVERY_SHARE = 16, 1 / 5
MAX_VOID_GRANT_RATIO = 3
# Replies stop with the forward sample, and may leave the rest of the cap unused.
MIN_USED_CAP_SHARE = 0.8
MIN_REPLACEMENT_COUNT = 66
ARMING_FAULTS = (*CONNECTION_FAULTS, "slow_arming", "refuse_arming", "fill_rule_table")
# The documents say that a restart without a loss of records "seldom" costs the verdict.
MAX_RESTART_LOSS_SHARE = 0.25


def list_unused_ids(direction: Json) -> set[int]:
    """Returns the IDs that have left the sample and may never have been used. discovery_count does not include them."""
    return {packet_id for group in direction.get("packet_groups", []) if group.get("may_be_unused") for packet_id in decode_bitmap(group["packet_ids"])}


def list_excused_unused_ids(history: History, trace: Json, direction: Json) -> set[int]:
    """Returns the IDs that direction may call unused: discovery IDs without a record, granted to a first hop that then restarted.

    The single IDs that search for the path need no restart, because a trace can end before their first hop has reported them.
    """
    first_hop_ids = [switch_id for switch_id in list_path_switches(history.get_flow(trace), direction["direction"])[0]
                     if history.has_switch_fault(trace, switch_id, AGENT_RESTART_FAULTS)]
    packet_ids = list_packet_ids(direction, "discovery")
    if evidence := trace.get("evidence"):
        packet_ids &= expand_ranges(grant["packet_ids"] for grant in evidence["grants"]
                                    if evidence["origins"][grant.get("origin_index", 0)]["switch_id"] in first_hop_ids
                                    or not grant.get("is_provisional") and direction.get("outcome") != "no_loss" and grant.get("is_discovery"))
        packet_ids.difference_update(*(decode_bitmap(trail["packet_ids"]) for trail in evidence.get("trails", [])))
    return packet_ids


def check_packet_fates(history: History) -> Results:
    """Each marked packet of the capture has exactly one fate in the verdict, and the counts are those of the bitmaps."""
    for trace in history.list_decided_traces():
        directions = trace["verdict"].get("directions", [])
        packet_ids, problems = [], []
        for direction in directions:
            groups = [(group["fate"], decode_bitmap(group["packet_ids"])) for group in direction.get("packet_groups", [])]
            packet_ids += [packet_id for _, group_ids in groups for packet_id in group_ids]
            problems += [f"a wrong {fate}_count" for fate in ("delivered", "lost", "unproven", "discovery")
                         if direction.get(f"{fate}_count", 0) + (len(list_unused_ids(direction)) if fate == "discovery" else 0)
                         != sum(len(group_ids) for group_fate, group_ids in groups if group_fate == fate)]
            if list_unused_ids(direction) and (used_ids := list_unused_ids(direction) - list_excused_unused_ids(history, trace, direction)):
                problems.append(f"may_be_unused for the IDs {sorted(used_ids)}, which have records or no restart of their first hop")
        if len(packet_ids) != len(set(packet_ids)):
            problems.append("a packet with two fates")
        if missing_ids := {datagram[1] for datagram in history.marks.get(trace["tag"], [])}.difference(packet_ids):
            problems.append(f"no fate for the captured packets {sorted(missing_ids)}")
        yield f"{trace['id']} has {problems}: {trace['summary']}" if problems else None


def check_grants(history: History) -> Results:
    """The grants of a trace are disjoint, sum to at most its cap, and hold every ID of its verdict and of the capture."""
    for trace in history.list_decided_traces():
        if "evidence" in trace:
            ranges = [grant["packet_ids"] for grant in trace["evidence"].get("grants", [])]
            granted_ids = expand_ranges(ranges)
            used_ids = {datagram[1] for datagram in history.marks.get(trace["tag"], [])}.union(
                *map(get_packet_ids, trace["verdict"].get("directions", [])))
            is_valid = len(granted_ids) == sum(item.get("count", 0) for item in ranges) <= trace["request"]["packet_cap"] and used_ids <= granted_ids
            yield None if is_valid else f"{trace['id']} has the grants {ranges}, and used {sorted(used_ids - granted_ids)} without one"


def get_packet_ids(direction: Json) -> set[int]:
    return {packet_id for group in direction.get("packet_groups", []) for packet_id in decode_bitmap(group["packet_ids"])}


def has_restarted(evidence: Json, grants: list[Json]) -> bool:
    """Reports whether an epoch that held one of grants has ended."""
    return any(epoch.get("is_complete") and epoch["epoch"] == grant["epoch"] for epoch in evidence["epochs"] for grant in grants)


def has_used_cap(trace: Json) -> bool:
    """Reports whether both directions together marked MIN_USED_CAP_SHARE of the cap, or a third after a restart. One ID is kept for the first reply."""
    marked_count = sum(direction.get("marked_count", 0) for direction in trace["verdict"]["directions"])
    packet_cap, evidence = int(trace["request"]["packet_cap"]), trace.get("evidence")
    if evidence and has_restarted(evidence, evidence["grants"]):
        return bool(marked_count >= packet_cap // MAX_VOID_GRANT_RATIO)
    return bool(marked_count >= min(packet_cap - 1, int(MIN_USED_CAP_SHARE * packet_cap)))


def is_origin_complete(trace: Json, origin_index: int, marked_ids: set[int], duration: float) -> bool:
    """Reports whether an origin marked nothing, lost its NIC, ran its window, or marked its share of the cap.

    That share is all its grants, and a third of the cap beside replies; a restart may void two thirds of either. IDs that replies or a restart
    leave unused are taken out of the grants, so has_used_cap then stands for a cap that was wholly granted.
    """
    evidence, request = trace["evidence"], trace["request"]
    grants = [grant for grant in evidence["grants"] if grant.get("origin_index", 0) == origin_index]
    granted_ids = expand_ranges(grant["packet_ids"] for grant in grants)
    switch_id = evidence["origins"][origin_index]["switch_id"]
    epochs = [epoch for epoch in evidence["epochs"] if epoch["switch_id"] == switch_id]
    holders = [hop for hop in evidence["hops"] if hop["switch_id"] == switch_id] + [epoch.get("watermark", {}) for epoch in epochs]
    states = {sampler["state"] for holder in holders for sampler in holder.get("samplers", []) if int(sampler.get("sampler_id", 0)) == origin_index}
    if not granted_ids & marked_ids or "sampler_port_removed" in states:
        return True
    if "sampler_window_ended" in states and duration >= parse_duration(request["window"]):
        return True
    is_reply = evidence["origins"][origin_index].get("direction") == "reply"
    if is_reply and "sampler_stopped" in states:
        return True
    void_ratio = MAX_VOID_GRANT_RATIO if has_restarted(evidence, grants) else 1
    if len(granted_ids & marked_ids) < len(granted_ids) // void_ratio:
        return False
    if any(origin.get("direction") == "reply" for origin in evidence["origins"]):
        return is_reply or len(granted_ids & marked_ids) >= request["packet_cap"] // MAX_VOID_GRANT_RATIO // void_ratio and has_used_cap(trace)
    is_cap_granted = sum(grant["packet_ids"].get("count", 0) for grant in evidence["grants"]) == request["packet_cap"]
    return is_cap_granted or has_restarted(evidence, evidence["grants"]) and has_used_cap(trace)


def list_replaced_ids(trace: Json, direction: Json) -> set[int]:
    """Returns the provisional packets that direction leaves out of its sample."""
    grants = trace.get("evidence", {}).get("grants", [])
    return list_packet_ids(direction, "discovery") & expand_ranges(grant["packet_ids"] for grant in grants if grant.get("is_provisional"))


def find_discovery_problem(history: History, trace: Json, direction: Json) -> str | None:
    """Only a fault that leaves a hop unarmed excuses more than a few discovery packets. Those must be provisional, and a sample must follow them."""
    marked_count, replaced_ids = direction["marked_count"], list_replaced_ids(trace, direction)
    discovery_count = direction.get("discovery_count", 0) + len(list_unused_ids(direction))
    if replaced_ids:
        later_count = sum(packet_id > max(replaced_ids) for packet_id in list_packet_ids(direction, "delivered"))
        if later_count < min(MIN_REPLACEMENT_COUNT, marked_count // MAX_VOID_GRANT_RATIO):
            return f"{later_count} of {marked_count} packets after those that it leaves out"
        hops = list_path_switches(history.get_flow(trace), "forward")
        if any(history.has_switch_fault(trace, switch_id, ARMING_FAULTS) for hop in hops for switch_id in hop):
            discovery_count -= len(replaced_ids)
    # marked_count lacks the IDs whose use a restart left unknown.
    id_count = max(marked_count, len(get_packet_ids(direction)))
    return f"{discovery_count} discovery packets of {id_count}" if discovery_count > max(MAX_DISCOVERY_COUNT, MAX_DISCOVERY_SHARE * id_count) else None


def find_sample_problem(history: History, trace: Json, duration: float) -> str | None:
    """Returns why trace, whose verdict came duration seconds after its submission, may not be no_loss, or None."""
    directions, request = trace["verdict"]["directions"], trace["request"]
    for direction in directions:
        if direction["outcome"] == "no_loss":
            if direction["excluded_loss_rate"] < 1 - (1 - CONFIDENCE) ** (1 / direction["delivered_count"]) - 1e-9:
                return f"an excluded_loss_rate of {direction['excluded_loss_rate']} from {direction['delivered_count']} packets"
            if problem := find_discovery_problem(history, trace, direction):
                return problem
            for origin_index in range(len(trace["evidence"]["origins"])):
                if not is_origin_complete(trace, origin_index, get_packet_ids(direction), duration):
                    return (f"an incomplete sample of origin {origin_index}: {[item.get('marked_count', 0) for item in directions]} marked packets "
                            f"after {duration:.1f} s, with a packet_cap of {request['packet_cap']} and a window of {request['window']}")
    return None


def check_sample_size(history: History) -> Results:
    """no_loss needs the full cap or window, or a third of the grants after a restart, few discovery packets and a true excluded rate."""
    for trace, verdict_time in list_verdict_times(history):
        if trace["verdict"]["outcome"] == "no_loss" and "evidence" in trace and verdict_time:
            problem = find_sample_problem(history, trace, verdict_time - history.get_submission_time(trace))
            yield problem and f"{trace['id']} is no_loss with {problem}"


def has_zero_counter(evidence: Json, steps: list[Json], site: Json) -> bool:
    """Reports whether a receive counter was live from before the sender's arrive, and 0 a transit bound after its leave.

    From version 3 on, evidence has only the result of that comparison, or of one of fingerprints. check_guest_fates tests it against the guests.
    """
    sender_steps = [step for step in steps if step["epoch"]["switch_id"] == site["previous_switch_id"]]
    if evidence.get("format_version", 0) >= 3:
        return any(step["mark_check"] in LINK_LOSS_PROOFS for step in sender_steps)
    sender_least, sender_greatest = compute_offset_bounds(sender_steps[0]["epoch"])
    start = min(step["first_time"] for step in sender_steps) - sender_greatest
    end = max(step["last_time"] for step in sender_steps) - sender_least + int(evidence["transit_bound"])
    for epoch in evidence["epochs"]:
        least, greatest = compute_offset_bounds(epoch)
        if epoch["switch_id"] == site["switch_id"] and any(
                reading["peer"] == site["previous_switch_id"] and "sent" not in reading and "packet_count" not in reading
                and int(reading.get("armed_since", 0)) - least <= start and int(reading["read_time"]) - greatest >= end
                for reading in epoch.get("counter_readings", [])):
            return True
    return False


def check_link_counters(history: History) -> Results:
    """A packet is lost on a link that no marked packet crossed only if the receiver's counter covers it."""
    for trace, _, site in list_marked_sites(history):
        if site["kind"] != "before_hop" or "evidence" not in trace:
            continue
        evidence, lost_ids = trace["evidence"], decode_bitmap(site["packet_ids"])
        trails = [(decode_bitmap(trail["packet_ids"]), list_steps(evidence, trail)) for trail in evidence["trails"]]
        if not any((step["kind"], step["epoch"]["switch_id"], step.get("peer")) == ("arrive", site["switch_id"], site["previous_switch_id"])
                   for _, steps in trails for step in steps):
            is_covered = all(has_zero_counter(evidence, steps, site) for packet_ids, steps in trails if packet_ids & lost_ids)
            yield None if is_covered else f"{trace['id']} blames the silent link to {site['switch_id']} without a counter of 0"


def check_restart_survival(history: History) -> Results:
    """Until the first fault that loses records, few of the traces that saw a switch restart are inconclusive because of it."""
    end_time = min(entry["start"] for entry in history.entries["fault"] if "loses_records" in entry["definition"])
    verdicts = [trace["verdict"] for trace, verdict_time in list_verdict_times(history) if verdict_time and verdict_time < end_time
                and any(node.get("restarted") for direction in trace["verdict"].get("directions", []) for node in direction.get("nodes", []))]
    loss_count = sum(verdict.get("reason") == "hop_restarted" for verdict in verdicts)
    for verdict in verdicts:
        is_excessive = verdict.get("reason") == "hop_restarted" and loss_count > MAX_RESTART_LOSS_SHARE * len(verdicts)
        yield f"{loss_count} of {len(verdicts)} traces that saw a restart are hop_restarted" if is_excessive else None
