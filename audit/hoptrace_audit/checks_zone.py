"""Checks of the traces that run while a zone is without power."""

from collections.abc import Iterator

from .checks_health import MAX_NOTICE_DELAY
from .checks_time import list_verdict_times
from .checks_verdict import is_excused
from .history import History, Results
from .network import list_path_switches
from .record import Json

# In seconds: the target of scenarios/zone-loss.yaml.
MAX_DEAD_SWITCH_WAIT = 20


def list_outage_traces(history: History, delay: float) -> Iterator[tuple[Json, float, bool]]:
    """Yields each uncancelled trace that was submitted in the outage, at least delay after its start, with its wait and whether it crosses the zone."""
    faults = [fault for fault in history.faults if fault.kind == "power_loss"]
    start, end = max(fault.start for fault in faults) + delay, min(fault.end for fault in faults)
    for trace, verdict_time in list_verdict_times(history):
        time = history.acknowledgement_times[trace["id"]]
        if verdict_time and start < time < end and trace["id"] not in history.cancelled_ids:
            path = {switch_id for hop in list_path_switches(history.get_flow(trace), "forward") for switch_id in hop}
            yield trace, min(verdict_time, end) - time, not path.isdisjoint(history.setup["lost_switch_ids"])


def check_live_zones(history: History) -> Results:
    """A trace whose path avoids the lost zone is conclusive, with the exceptions of check_conclusiveness."""
    for trace, _, crosses_zone in list_outage_traces(history, 0):
        if not crosses_zone:
            is_miss = trace["verdict"]["outcome"] == "inconclusive" and not is_excused(history, trace)
            yield f"{trace['id']} ({trace['request']['note']}): {trace['summary']}" if is_miss else None


def check_lost_zone_waits(history: History) -> Results:
    """Once the zone is down, a trace that needs one of its switches does not wait for --switch-down-after again."""
    for trace, wait, crosses_zone in list_outage_traces(history, MAX_NOTICE_DELAY + history.setup["switch_down_after"]):
        if crosses_zone:
            yield f"{trace['id']} ({trace['request']['note']}) waited {wait:.1f} s of the outage: {trace['summary']}" if wait > MAX_DEAD_SWITCH_WAIT else None


def check_zone_incidents(history: History) -> Results:
    """The incidents have one outage of a zone, that of the lost one."""
    for entry in history.entries["incident_groups"]:
        zones = [cause["zone"] for cause in entry["causes"] if (cause["scope"], cause.get("symptom")) == ("scope_zone", "symptom_outage")]
        yield None if zones == [history.setup["lost_zone"]] else f"the incidents have outages of the zones {zones}, expected {history.setup['lost_zone']}"
