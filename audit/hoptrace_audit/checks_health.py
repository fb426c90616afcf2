"""Checks of what the cluster says about switches: provisional health, the reasons that accuse one, and early ends."""

import itertools

from .checks_guests import CLOCK_TOLERANCE, get_interval
from .checks_list import list_causes, list_sites
from .checks_sample import has_used_cap
from .checks_time import list_verdict_times
from .checks_verdict import has_damaged_marks
from .history import AGENT_RESTART_FAULTS, CONNECTION_FAULTS, FAULT_AFTERMATH, STALL_FAULTS, History, Results, parse_duration, parse_time
from .network import list_hop_switches, list_path_switches
from .record import Json

# All in seconds. A collector finds a switch reachable again within its longest backoff and one report.
MAX_RECOVERY_DELAY = 8
MAX_NOTICE_DELAY = 15
# A fault takes effect while the command that injects it runs, and reports are a second old.
DURATION_TOLERANCE = 1.5
DEFAULT_SWITCH_DOWN_AFTER = 60
# A packet can take this much longer than the transit bound on a link, and still count as delivered.
LATE_ARRIVAL_MARGIN = 4
MIN_ECHO_SILENCE = 4
MIN_LOSS_DURATION, MIN_SPARSE_LOSS_DURATION = 5, 10
MIN_MARKED_COUNTS, MIN_SPARSE_MARKED_COUNT = {"forward": 66, "reply": 44}, 3
MIN_DENIED_COUNT = 16
STOPPING_FAULTS = ("kill", "kill_process", "power_loss", "pause", "pause_process")
# The faults of a switch that make each reason true.
FAULTS_BY_REASON = {"hop_restarted": AGENT_RESTART_FAULTS, "hop_unreachable": CONNECTION_FAULTS, "hop_stalled": STALL_FAULTS}


def has_restart_doubt(history: History, trace: Json, direction: str, switch_id: str) -> bool:
    """Reports whether a compact mark from before a restart of switch_id could still be on the links that follow it when trace began."""
    evidence, hops = trace.get("evidence", {}), list_path_switches(history.get_flow(trace), direction)
    receivers = list(itertools.dropwhile(lambda hop: switch_id not in hop, hops))[1:]
    has_compact_link = any(event.get("has_compact_mark") and event.get("kind") == "leave" and event.get("peer") in hop
                           for event in evidence.get("events", []) for hop in receivers)
    max_link_delay = int(evidence.get("transit_bound", 0)) / 10**9 + LATE_ARRIVAL_MARGIN
    return has_compact_link and history.has_switch_fault(trace, switch_id, AGENT_RESTART_FAULTS, len(receivers) * max_link_delay + FAULT_AFTERMATH)


def check_switch_reasons(history: History) -> Results:
    """A reason that says a switch restarted, stalled or did not answer needs such a fault of that switch during the trace.

    A stall is also true if the machine starved the switches at that time. Doubt about a compact mark can come from an earlier restart.
    """
    for trace in history.list_decided_traces():
        for direction in trace["verdict"].get("directions", []):
            for cause in [direction.get("cause", {}), *direction.get("uncertainties", []), *direction.get("interruptions", [])]:
                if kinds := FAULTS_BY_REASON.get(cause.get("reason", "")):
                    is_true = history.has_switch_fault(trace, cause["switch_id"], kinds) or (
                        cause["reason"] == "hop_restarted" and "may be of another trace" in cause.get("detail", "")
                        and has_restart_doubt(history, trace, direction["direction"], cause["switch_id"])) or (
                        cause["reason"] == "hop_stalled" and history.was_starved(*get_interval(trace, cause.get("period", {}))))
                    yield None if is_true else f"{trace['id']} ({trace['request']['note']}) has {cause}, and that switch had no such fault"


def check_unreachable_waits(history: History) -> Results:
    """A switch is the cause hop_unreachable only at the deadline or a cancellation, or once it is down."""
    for trace in history.list_decided_traces():
        verdict = trace["verdict"]
        for direction in verdict.get("directions", []):
            if (cause := direction.get("cause", {})).get("reason") == "hop_unreachable":
                duration = parse_duration(cause.get("unreachable_duration", "0s"))
                if cause["switch_id"] in history.setup.get("lost_switch_ids", []):  # It is down once its zone is.
                    duration = parse_time(trace["verdict_time"]) - min(fault.start for fault in history.faults)
                is_due = (verdict["end_cause"] in ("deadline_reached", "cancel_requested") or is_silent(history, trace, cause["switch_id"])
                          or duration >= history.setup.get("switch_down_after", DEFAULT_SWITCH_DOWN_AFTER) - DURATION_TOLERANCE)
                yield None if is_due else f"{trace['id']} ended for {verdict['end_cause']} after {cause['switch_id']} had not answered for {duration} s"


def find_health_problem(history: History, poll: Json, switch: Json) -> str | None:
    duration = parse_duration(switch.get("duration", "0s"))
    if history.was_starved(poll["start"] - duration, poll["end"]) and not switch.get("is_down"):
        return None
    faults = [fault for fault in history.faults if fault.kind in CONNECTION_FAULTS and fault.hits_switch(switch["switch_id"])
              and fault.start <= poll["end"] and poll["start"] - duration - MAX_RECOVERY_DELAY <= fault.end]
    # A collector that was stopped when the fault ended finds that out when it runs again.
    end_times = [max([fault.end, *(other.end for other in history.control_plane_faults if other.start <= fault.end + MAX_RECOVERY_DELAY)]) for fault in faults]
    if not any(poll["start"] <= end_time + MAX_RECOVERY_DELAY for end_time in end_times):
        return "it has no fault"
    if duration > poll["end"] - min(fault.start for fault in faults) + DURATION_TOLERANCE:
        return "its fault began later"
    if switch["switch_id"] in history.setup.get("lost_switch_ids", []):  # It is down once its zone is.
        duration = poll["end"] - min(fault.start for fault in faults) + DURATION_TOLERANCE
    if switch.get("is_down") and duration < history.setup.get("switch_down_after", DEFAULT_SWITCH_DOWN_AFTER):
        return "is_down is early"
    return None


def check_switch_health(history: History) -> Results:
    """A switch is listed as unreachable only under a fault, for no longer than it, and as down only after --switch-down-after."""
    for poll in history.entries["health"]:
        for switch in poll["switches"]:
            problem = find_health_problem(history, poll, switch)
            yield problem and f"{poll['server']} lists {switch} at {poll['end']:.1f}, but {problem}"


def check_health_polls(history: History) -> Results:
    """As check_switch_health, for a run whose outages may be too short to be listed. At least one poll must have had an answer."""
    yield None if history.entries["health"] else "no poll of the switches' health succeeded"
    yield from check_switch_health(history)


def check_dead_switch_notices(history: History) -> Results:
    """A killed switch is listed within MAX_NOTICE_DELAY of the first trace that needs it, for as long as such a trace runs."""
    for fault in history.faults:
        if fault.kind != "kill" or "switch" not in fault.keys:
            continue
        waits = [(history.acknowledgement_times[trace["id"]] + MAX_NOTICE_DELAY, verdict_time) for trace, verdict_time in list_verdict_times(history)
                 if verdict_time and fault.start < history.get_submission_time(trace)
                 and any(cause["reason"] == "hop_unreachable" and cause["switch_id"] == fault.keys["switch"] for cause in list_causes(trace))]
        for poll in history.entries["health"]:
            has_outage = any(other.start < poll["end"] and poll["start"] < other.end + MAX_NOTICE_DELAY for other in history.control_plane_faults)
            if not has_outage and any(start < poll["start"] and poll["end"] < min(end, fault.end) - DURATION_TOLERANCE for start, end in waits):
                is_listed = any(switch["switch_id"] == fault.keys["switch"] for switch in poll["switches"])
                yield None if is_listed else f"{poll['server']} does not list {fault.keys['switch']} at {poll['end']:.1f}"


def is_silent(history: History, trace: Json, switch_id: str) -> bool:
    """Reports whether a sender's echoes showed for MIN_ECHO_SILENCE that switch_id did not run, and a fault had stopped that switch."""
    return history.has_switch_fault(trace, switch_id, STOPPING_FAULTS) and any(
        period.get("silent_switch_id") == switch_id and int(period.get("end", 0)) - int(period.get("start", 0)) >= MIN_ECHO_SILENCE * 10**9
        for epoch in trace.get("evidence", {}).get("epochs", []) for period in epoch.get("watermark", {}).get("address_periods", []))


def find_early_end_problem(history: History, trace: Json, duration: float) -> str | None:
    verdict, flow = trace["verdict"], history.get_flow(trace)
    directions = verdict.get("directions", [])
    if verdict["end_cause"] not in ("total_loss", "lasting_loss", "link_loss", "awaited_loss", "path_unobservable"):
        return None
    if verdict["end_cause"] == "awaited_loss" and not trace["request"].get("wait_for_loss"):
        return "awaited_loss without wait_for_loss"
    if verdict["outcome"] == "no_loss" or verdict.get("reason") == "no_traffic":
        return "an all-clear"
    if verdict["end_cause"] == "path_unobservable":
        down_after = history.setup.get("switch_down_after", DEFAULT_SWITCH_DOWN_AFTER)
        end_time = history.get_submission_time(trace) + duration
        is_down = any(fault.kind in CONNECTION_FAULTS and fault.hits_switch(switch_id)
                      and min(fault.end + MAX_RECOVERY_DELAY, end_time) - fault.start >= down_after
                      for fault in history.faults for hop in flow["path"] for switch_id in list_hop_switches(hop))
        names_silent_switch = any(is_silent(history, trace, named.get("switch_id", "")) for named in [*list_causes(trace), *list_sites(trace)])
        return None if is_down or names_silent_switch or has_damaged_marks(flow) else "an observable path"
    has_window_ended = any(parse_duration(period["end"]) >= parse_duration(trace["request"]["window"]) - CLOCK_TOLERANCE
                           for direction in directions if (period := direction.get("sample_period")))
    marked_count = sum(direction.get("marked_count", 0) for direction in directions)
    lossy_directions = [direction for direction in directions if "loss_sites" in direction]
    is_sparse = duration >= MIN_SPARSE_LOSS_DURATION and any(
        direction["marked_count"] >= MIN_SPARSE_MARKED_COUNT and "delivered_count" not in direction for direction in lossy_directions)
    if not lossy_directions:
        return "no proven loss"
    is_at_cap = has_used_cap(trace) and all(item.get("sample_limit") == "limited_by_cap" for item in lossy_directions)
    if has_window_ended or is_at_cap or trace["request"].get("wait_for_loss"):
        # No more marks could come, or the trace waited for this loss and it is over.
        return None
    if verdict["end_cause"] == "link_loss" and not any(site["kind"] == "before_hop" for site in list_sites(trace)):
        return "no lossy link"
    is_one_connection = flow["traffic"].get("source_port_count", 1) == 1 and "wildcards" not in flow.get("trace", {})
    is_whole_denial = is_one_connection and (verdict["outcome"], verdict["end_cause"]) == ("denied", "total_loss") and any(
        direction["marked_count"] >= MIN_DENIED_COUNT and "delivered_count" not in direction and len(direction["loss_sites"]) == 1
        for direction in lossy_directions)
    has_enough_marks = any(direction["marked_count"] >= MIN_MARKED_COUNTS[direction["direction"]] for direction in lossy_directions)
    if not is_sparse and not is_whole_denial and not has_enough_marks:
        return f"{marked_count} marked packets"
    return f"{duration:.1f} s of loss" if verdict["end_cause"] == "lasting_loss" and duration < MIN_LOSS_DURATION else None


def check_early_ends(history: History) -> Results:
    """A trace ends early for a proven loss with enough marks, or for a switch that is down or a link without marks."""
    for trace, verdict_time in list_verdict_times(history):
        if verdict_time:
            problem = find_early_end_problem(history, trace, verdict_time - history.get_submission_time(trace))
            yield problem and f"{trace['id']} ({trace['request']['note']}) ended for {trace['verdict']['end_cause']} with {problem}: {trace['summary']}"
