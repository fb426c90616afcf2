"""Shows that each check can fail: alters an excerpt of a real record in one way, and expects a new violation."""

import json
from collections.abc import Callable, Iterable
from typing import Any, TypeAlias

from . import checks_api, checks_health, checks_list, checks_time, checks_verdict
from .history import Check, History, Results, parse_time
from .record import Json

EXCERPT_CALL_COUNT, EXCERPT_PACKET_COUNT = 400, 100
# A function that alters entries, and the check that must detect it.
Mutation: TypeAlias = tuple[Callable[[list[Json]], None], Check]


def build_excerpt(entries: Iterable[Json]) -> list[Json]:
    """Keeps the calls that concern the first traces, and those with late records. Other entries are kept or shortened."""
    entries = [entry for entry in entries if not entry["kind"].startswith("guest_")]
    traces = [entry["response"]["trace"] for entry in entries if "trace" in entry.get("response", {})]
    trace_ids = {trace["id"] for index, trace in enumerate(traces) if index < EXCERPT_CALL_COUNT or "late_records" in trace}
    excerpt, list_count = [], 0
    for entry in entries:
        if entry["kind"] != "call":
            excerpt.append({**entry, "packets": entry["packets"][:EXCERPT_PACKET_COUNT]} if "packets" in entry else entry)
        elif entry["response"].get("trace", {}).get("id") in trace_ids or entry["status"] == 429:
            excerpt.append(entry)
        elif entry["method"] == "ListTraces" and "vm" in entry["request"] and "traces" in entry["response"] and not list_count:
            list_count += 1
            excerpt.append(entry)
    return excerpt


def find_entry(entries: list[Json], kind: str, predicate: Callable[[Json], object] = bool) -> Json:
    return next(entry for entry in entries if entry["kind"] == kind and predicate(entry))


def find_copies(entries: list[Json], predicate: Callable[[Json], object]) -> list[Json]:
    """Returns every response's copy of the first finished and exported trace that satisfies predicate."""
    traces = [entry["response"]["trace"] for entry in entries if "trace" in entry.get("response", {})]
    trace_id = next(trace["id"] for trace in traces if "evidence" in trace and trace.get("attachment_finished") and predicate(trace))
    return [trace for trace in traces if trace["id"] == trace_id]


def find_export(entries: list[Json], predicate: Callable[[Json], object] = bool) -> Json:
    """Returns the copy of a trace that History keeps."""
    return next(trace for trace in find_copies(entries, predicate) if "evidence" in trace and trace.get("attachment_finished"))


def get_site(trace: Json) -> Json:
    site: Json = trace["verdict"].get("directions", [{}])[0].get("loss_sites", [{}])[0]
    return site


def find_site_export(entries: list[Json], kind: str) -> Json:
    return find_export(entries, lambda trace: get_site(trace).get("kind") == kind and "previous_switch_id" in get_site(trace))


def find_healthy_export(entries: list[Json]) -> Json:
    return find_export(entries, lambda trace: trace["verdict"]["outcome"] == "no_loss" and trace["request"]["packet_cap"] >= 20)


def find_datagrams(entries: list[Json], trace: Json) -> list[list[Any]]:
    datagrams: list[list[Any]] = find_entry(entries, "marks", lambda entry: entry["tag"] == trace["tag"])["datagrams"]
    return datagrams


def append_read(entries: list[Json], status: int, trace: Json) -> None:
    entries.append({"kind": "call", "method": "GetTrace", "server": "", "request": {"id": trace["id"]}, "status": status,
                    "response": {"trace": trace}, "start": 2.0**32, "end": 2.0**32})


def remove_verdict(entries: list[Json]) -> None:
    for trace in find_copies(entries, bool):
        trace.pop("verdict", None)


def change_verdict(entries: list[Json]) -> None:
    append_read(entries, 200, {**find_export(entries), "summary": "another"})


def change_evidence(entries: list[Json]) -> None:
    append_read(entries, 200, {**find_export(entries), "evidence": {}})


def lose_trace(entries: list[Json]) -> None:
    append_read(entries, 404, find_export(entries))


def duplicate_trace(entries: list[Json]) -> None:
    append_read(entries, 200, {**find_export(entries), "id": "another", "tag": "1"})


def add_stale_read(entries: list[Json]) -> None:
    append_read(entries, 200, {name: value for name, value in find_export(entries).items() if name != "verdict"})


def shorten_deadline(entries: list[Json]) -> None:
    find_export(entries)["request"]["deadline"] = f"{-checks_time.MAX_OUTAGE}s"


def add_internal_error(entries: list[Json]) -> None:
    append_read(entries, 500, find_export(entries))


def list_another_vm(entries: list[Json]) -> None:
    find_entry(entries, "call", lambda entry: entry["method"] == "ListTraces")["request"]["vm"] = "another"


def remove_reason(entries: list[Json]) -> None:
    find_healthy_export(entries)["verdict"]["outcome"] = "inconclusive"


def make_all_inconclusive(entries: list[Json]) -> None:
    for entry in entries:
        entry.get("response", {}).get("trace", {}).get("verdict", {}).update(outcome="inconclusive", reason="hop_not_armed")


def attach_record_twice(entries: list[Json]) -> None:
    trace = find_export(entries, lambda trace: any("sequence_deltas" in late["batch"] for late in trace.get("late_records", [])))
    trace["late_records"] *= 2
    trace["late_record_count"] *= 2


def blame_previous_hop(entries: list[Json]) -> None:
    site = get_site(find_site_export(entries, "at_hop"))
    site["switch_id"] = site["previous_switch_id"]


def remove_confirmation(entries: list[Json]) -> None:
    for epoch in find_site_export(entries, "at_hop")["evidence"]["epochs"]:
        epoch.pop("confirmed", None)


def remove_held_records(entries: list[Json]) -> None:
    for epoch in find_site_export(entries, "at_hop")["evidence"]["epochs"]:
        epoch["sequences"] = []


def remove_leave_records(entries: list[Json]) -> None:
    for event in find_site_export(entries, "before_hop")["evidence"]["events"]:
        event["kind"] = "arrive"


def raise_transit_bound(entries: list[Json]) -> None:
    find_site_export(entries, "before_hop")["evidence"]["transit_bound"] = str(10**12)


def arm_late(entries: list[Json]) -> None:
    for epoch in find_site_export(entries, "before_hop")["evidence"]["epochs"]:
        epoch["armed_since"] = epoch.get("watermark", {}).get("time", "0")


def hide_loss(entries: list[Json]) -> None:
    find_site_export(entries, "at_hop")["verdict"]["directions"][0]["outcome"] = "no_loss"


def remove_delivery(entries: list[Json]) -> None:
    find_datagrams(entries, find_healthy_export(entries)).clear()


def exceed_cap(entries: list[Json]) -> None:
    trace = find_healthy_export(entries)
    datagrams = find_datagrams(entries, trace)
    datagrams += [[0, packet_id, 2, "", "", None] for packet_id in range(trace["request"]["packet_cap"] + 1)]


def reuse_packet_id(entries: list[Json]) -> None:
    find_datagrams(entries, find_healthy_export(entries)).extend([0, 0, 2, "", "", payload_checksum] for payload_checksum in (1, 2))


def mark_in_burst(entries: list[Json]) -> None:
    for datagram in find_datagrams(entries, find_healthy_export(entries)):
        datagram[0] = 0


def drop_unmarked_packet(entries: list[Json]) -> None:
    min(find_entry(entries, "unmarked_packets")["packets"])[1] -= 1


def delay_unmarked_packet(entries: list[Json]) -> None:
    min(find_entry(entries, "unmarked_packets")["packets"])[2] = 2


def leave_rule(entries: list[Json]) -> None:
    find_entry(entries, "final_status")["status"]["switches"]["agents"]["trace_rule_count"] = 1


def create_refused_trace(entries: list[Json]) -> None:
    refused = find_entry(entries, "call", lambda entry: entry["status"] == 429)
    append_read(entries, 200, {"id": "another", "request": refused["request"]["request"]})


def admit_viewer(entries: list[Json]) -> None:
    find_entry(entries, "expectation", lambda entry: entry["expected"] == "permission_denied")["actual"] = "admitted"


def find_compact_receiver(entries: list[Json], kind: str) -> list[Json]:
    """Returns the epochs of the switch of a site of kind, which was sent the lost packets with the compact mark."""
    trace = find_export(entries, lambda trace: get_site(trace).get("kind") == kind and "packet_ids" in get_site(trace) and any(
        event.get("has_compact_mark") and event["kind"] == "leave" and event.get("peer") == get_site(trace)["switch_id"]
        for event in trace["evidence"]["events"]))
    return [epoch for epoch in trace["evidence"]["epochs"] if epoch["switch_id"] == get_site(trace)["switch_id"]]


def omit_used_records(entries: list[Json]) -> None:
    for epoch in find_compact_receiver(entries, "at_hop"):
        epoch["omitted_sequences"] = epoch.get("omitted_sequences", []) + epoch.pop("sequences", [])


def add_unfetched_record(entries: list[Json]) -> None:
    for epoch in find_compact_receiver(entries, "before_hop"):
        held = checks_api.expand_ranges(epoch.get("sequences", []) + epoch.get("omitted_sequences", []))
        watermark = epoch.setdefault("watermark", {"time": "0"})
        watermark["record_count"] = max([watermark.get("record_count", 0), *(sequence + 1 for sequence in held)]) + 1


def isolate_with_fault(entries: list[Json], trace: Json, definition: str, delay: float = 0) -> None:
    """Leaves only the calls about trace, and only one fault, delay seconds after its submission."""
    time = parse_time(trace["submit_time"]) + delay
    entries[:] = [entry for entry in entries
                  if entry["kind"] != "fault" and (entry["kind"] != "call" or entry["response"].get("trace", {}).get("id") == trace["id"])]
    entries.append({"kind": "fault", "definition": definition, "start": time, "end": time})


def end_early_for_a_dead_standby(entries: list[Json]) -> None:
    """The trace does not wait for its own first hop, because another switch is dead."""
    trace = find_healthy_export(entries)
    epoch = trace["evidence"]["epochs"][0]
    epoch.setdefault("watermark", {})["address_periods"] = [{"silent_switch_id": "standby", "end": str(10**10)}]
    trace["verdict"].update(outcome="inconclusive", reason="hop_unreachable", end_cause="path_unobservable")
    trace["verdict"]["directions"][0]["cause"] = {"reason": "hop_unreachable", "switch_id": epoch["switch_id"], "unreachable_duration": "0.01s"}
    isolate_with_fault(entries, trace, "kill switch=standby duration=60s")


def cite_old_restart(entries: list[Json]) -> None:
    """No path has more than 7 links, so the doubt of a restart lasts for at most 43 s."""
    trace = find_healthy_export(entries)
    direction = trace["verdict"]["directions"][0]
    switch_id = direction["nodes"][0]["switch_id"]
    direction["cause"] = {"reason": "hop_restarted", "switch_id": switch_id, "detail": "a late packet with the compact mark may be of another trace"}
    isolate_with_fault(entries, trace, f"restart switch={switch_id}", -55)


COMPACT_MUTATIONS: list[Mutation] = [
    *((mutation, checks_verdict.check_site_evidence)
      for mutation in (omit_used_records, add_unfetched_record, remove_confirmation, remove_leave_records, raise_transit_bound, arm_late)),
    (end_early_for_a_dead_standby, checks_health.check_unreachable_waits), (end_early_for_a_dead_standby, checks_health.check_early_ends),
    (cite_old_restart, checks_health.check_switch_reasons), (blame_previous_hop, checks_verdict.check_named_sites),
    (blame_previous_hop, checks_verdict.check_site_packets), (remove_delivery, checks_verdict.check_no_loss),
]
MUTATIONS_BY_RUN: dict[str, list[Mutation]] = {
    "faults": [
        (remove_verdict, checks_api.check_one_verdict), (change_verdict, checks_api.check_one_verdict),
        (change_evidence, checks_api.check_immutability), (lose_trace, checks_api.check_durability),
        (duplicate_trace, checks_api.check_idempotency), (add_stale_read, checks_api.check_read_order),
        (shorten_deadline, checks_time.check_deadlines),
        (add_internal_error, checks_api.check_statuses), (list_another_vm, checks_list.check_list_filters),
        (remove_reason, checks_api.check_inconclusive_reasons), (make_all_inconclusive, checks_verdict.check_conclusiveness),
        (attach_record_twice, checks_api.check_late_records), (leave_rule, checks_api.check_lab_health),
        (blame_previous_hop, checks_verdict.check_named_sites), (blame_previous_hop, checks_verdict.check_site_packets),
        *((mutation, checks_verdict.check_site_evidence)
          for mutation in (remove_confirmation, remove_held_records, remove_leave_records, raise_transit_bound, arm_late)),
        (hide_loss, checks_verdict.check_no_loss), (remove_delivery, checks_verdict.check_no_loss),
        (exceed_cap, checks_verdict.check_packet_cap), (reuse_packet_id, checks_verdict.check_packet_cap),
        (mark_in_burst, checks_verdict.check_mark_rate),
        (drop_unmarked_packet, checks_verdict.check_unmarked_packets), (delay_unmarked_packet, checks_verdict.check_unmarked_packets),
    ],
    "compact": COMPACT_MUTATIONS, "short_compact": COMPACT_MUTATIONS,
    "guards": [(create_refused_trace, checks_api.check_refusals), (admit_viewer, checks_api.check_expectations)],
}


def check_mutations(entries: Iterable[Json], mutations: list[Mutation]) -> Results:
    """Yields None for each mutation that its check detects."""
    text = json.dumps(build_excerpt(entries))
    original = History(json.loads(text))
    for mutate, check in mutations:
        excerpt = json.loads(text)
        try:
            mutate(excerpt)
        except StopIteration:
            yield f"the record has nothing for {mutate.__name__} to alter"
            continue
        yield None if set(check(History(excerpt))) - set(check(original)) - {None} else f"{check.__name__} does not detect {mutate.__name__}"
