"""Checks of what a verdict says besides its loss sites: the outcome, the path and the reason."""

from .checks_api import has_leading_site
from .checks_verdict import has_damaged_marks, has_traffic, is_contested, list_true_sites
from .history import History, Results
from .network import list_path_switches
from .record import Json

MIN_CHANCE_PROBABILITY = 1e-6


def check_outcomes(history: History) -> Results:
    """The outcome is that of a largest site, unless the proven losses are under a tenth of an unproven group."""
    for trace in history.list_decided_traces():
        verdict = trace["verdict"]
        directions = verdict.get("directions", [])
        sites = [site for direction in directions for site in direction.get("loss_sites", [])]
        largest_count = max((site.get("packet_count", 0) for site in sites), default=0)
        outcomes = {"denied" if site["drop"]["reason"] == "acl_deny" else "dropped" for site in sites if site.get("packet_count", 0) == largest_count}
        is_wrong = has_leading_site(verdict) and verdict["outcome"] not in outcomes
        yield f"{trace['id']} is {verdict['outcome']}, and its largest site is {outcomes}" if is_wrong else None


def check_paths(history: History) -> Results:
    """Each node is a switch of the flow's true path at its hop index, so no rewrite has split or mixed up packets."""
    for trace in history.list_decided_traces():
        for direction in trace["verdict"].get("directions", []):
            hops = list_path_switches(history.get_flow(trace), direction["direction"])
            wrong_nodes = {(node.get("hop_index", 0), node["switch_id"]) for node in direction.get("nodes", [])} - {
                (hop_index, switch_id) for hop_index, switch_ids in enumerate(hops) for switch_id in switch_ids}
            yield f"{trace['id']} ({trace['request']['note']}) has the nodes {sorted(wrong_nodes)}, expected {hops}" if wrong_nodes else None


def is_chance_loss(flow: Json, verdict: Json) -> bool:
    """Reports whether a link that loses a part of all packets may have lost every marked one, which counters cannot tell from lost marks."""
    return any(probability < 1 and probability ** cause["packet_count"] >= MIN_CHANCE_PROBABILITY
               for direction in verdict.get("directions", []) if (cause := direction.get("cause", {})).get("reason") == "mark_lost"
               for site, probability in list_true_sites(flow, direction["direction"]).items()
               if site[:3] == ("before_hop", cause.get("last_seen_switch_id"), cause.get("switch_id")))


def check_true_reasons(history: History) -> Results:
    """A reason that states a fact about the flow or the trace is true."""
    for trace in history.list_decided_traces():
        flow, reason = history.get_flow(trace), trace["verdict"].get("reason")
        causes = [direction["cause"] for direction in trace["verdict"].get("directions", []) if direction.get("cause", {}).get("reason") == "mark_lost"]
        facts = {
            "no_traffic": not has_traffic(flow, trace),
            "mark_lost": has_damaged_marks(flow) or is_chance_loss(flow, trace["verdict"])
            or bool(causes) and all(is_contested(history, trace, cause) for cause in causes),
            "nic_not_found": "later_first_hop" in flow,
            "cancelled": trace["id"] in history.cancelled_ids,
            "store_restored": history.setup["run"] == "recovery",
        }
        if reason in facts:
            yield None if facts[reason] else f"{trace['id']} ({trace['request']['note']}) has the untrue reason {reason}: {trace['summary']}"
