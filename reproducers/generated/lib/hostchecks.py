"""Compares hoptrace's answers with the guests' counts. Each violation begins with its kind and a colon."""
from collections.abc import Iterator
from typing import Any

from hostcaptures import Counts
from hostcase import Case
from hostfaults import RULE_COMMENT, Fault
from testbed import describe_trace

Json = dict[str, Any]
# no_loss is wrong from this share of lost packets. A verdict must be conclusive from MIN_LOST_COUNT, since TCP backs off during a total loss.
MIN_LOST_SHARE, MIN_LOST_COUNT = 0.08, 100
# The drop history may also have the packets that the captures omit, such as ICMP errors, and the kernel skips a few tracepoints.
DROP_COUNT_TOLERANCE, DROP_SHARE_TOLERANCE = 3, 0.02
MAX_LATE_COUNT = 5


def is_site_of_fault(site: Json, fault: Fault) -> bool:
    if site["kind"] == "before_hop":
        return (site["previous_switch_id"], site["switch_id"]) == fault.link
    return bool(site["switch_id"] == fault.host)


def may_be_inconclusive(case: Case, fault: Fault, counts: dict[str, Counts]) -> bool:
    """Reports whether the case is beyond what docs/linux.md promises, or has too little loss for a sample."""
    lost_count = max(count.missing_count for count in counts.values())
    is_sample_small = bool(fault.directions) and (lost_count < MIN_LOST_COUNT or not any(map(has_evident_loss, counts.values())))
    has_reassembly = case.traffic.endswith("fragments") and (case.nat != "none" or case.firewall == "conntrack")
    has_unwatched_replies = case.traffic in ("udp-queries", "tcp-connections") and case.selector != "forward" and (case.nat != "none" or case.selector == "vm")
    return fault.may_be_inconclusive or is_sample_small or has_reassembly or has_unwatched_replies or case.traffic == "udp-segments"


def has_evident_loss(counts: Counts) -> bool:
    return counts.missing_count >= max(10, MIN_LOST_SHARE * counts.sent_count)


def check_verdict(trace: Json, case: Case, fault: Fault, counts: dict[str, Counts]) -> Iterator[str]:
    verdict, description = trace["verdict"], describe_trace(trace)
    for site in (site for direction in verdict.get("directions", []) for site in direction.get("loss_sites", [])):
        drop = site.get("drop") or {}
        if not is_site_of_fault(site, fault):
            yield f"wrong-site: {site['kind']} {site['switch_id']} {drop.get('reason', '')} is not the fault's site: {description}"
        elif all(count.sent_count == count.received_count for count in counts.values()):
            yield f"invented-loss: the guests lost nothing: {description}"
        elif fault.reasons and drop.get("reason") not in fault.reasons:
            yield f"wrong-reason: the reason is {drop.get('reason')}, expected one of {fault.reasons}: {description}"
        elif fault.has_rule and RULE_COMMENT not in drop.get("rule_id", "") + drop.get("rule_text", ""):
            yield f"missing-rule: the drop is {drop}: {description}"
    if verdict["outcome"] == "no_loss" and any(has_evident_loss(counts[direction]) for direction in counts if direction == "forward" or case.selector != "forward"):
        yield f"missed-loss: {description}"
    # A busy machine really stalls its hosts.
    if verdict["outcome"] == "inconclusive" and verdict["reason"] != "hop_stalled" and not may_be_inconclusive(case, fault, counts):
        yield f"inconclusive: {description}"


def count_drops(history: Json) -> int:
    return sum(int(count) for entry in history.get("series", []) for count in entry.get("packet_counts", []))


def check_drop_history(history: Json, fault: Fault, counts: dict[str, Counts]) -> Iterator[str]:
    host, series = history["switch_id"], history.get("series", [])
    drop_count = count_drops(history)
    expected_count = sum(count.missing_count for count in counts.values()) if host == fault.host else 0
    tolerance = DROP_COUNT_TOLERANCE + DROP_SHARE_TOLERANCE * expected_count
    has_gap = any(gap["cause"] != "gap_not_watched" for gap in history.get("gaps", []))
    if (host == fault.host and not fault.is_counted) or fault.has_side_effects:
        return
    if drop_count > expected_count + tolerance or (drop_count < expected_count - tolerance and not has_gap):
        reasons = sorted({entry["drop"].get("reason", "") for entry in series})
        yield f"drop-history: {host} has {drop_count} drops {reasons}, and the guests lost {expected_count} packets there"


def check_guest_history(history: Json, switch_history: Json) -> Iterator[str]:
    """All packets of a case are from or to the guest, so its history is empty only if that of its switch is."""
    has_gap = any(gap["cause"] != "gap_not_watched" for gap in history.get("gaps", []))
    if count_drops(switch_history) > MIN_LOST_COUNT and not count_drops(history) and not has_gap:
        yield f"guest-history: {history['port']} has no drop and no gap, and {history['switch_id']} has {count_drops(switch_history)} drops"


def check_traceability(check: Json, case: Case) -> Iterator[str]:
    """docs/networks.md lists every generated network as working, except for the naming of rules."""
    for limitation in check.get("limitations", []):
        if limitation.get("is_blocking") or (limitation["topic"] not in ("topic_firewall", "topic_offload") and case.tunnel_option != "gbp"):
            yield f"check: {check['switch_id']} is {check['traceability']}: {limitation.get('detail')}"


def check_harm(fault: Fault, untraced_counts: dict[str, Counts], counts: dict[str, Counts]) -> Iterator[str]:
    for direction, count in counts.items():
        if direction not in fault.directions and count.missing_count:
            yield f"harm: {count.missing_count} of {count.sent_count} {direction} packets were lost without a fault, and none without agents"
        if not fault.directions and count.late_count > MAX_LATE_COUNT and untraced_counts[direction].late_count <= 0:
            yield f"reordering: {count.late_count} of {count.sent_count} {direction} packets were out of order, and none without agents"
