"""Checks of verdicts against the injected faults, their own evidence and the capture."""

import base64
import itertools
import math
from collections.abc import Iterator, Sequence

from .checks_api import expand_ranges
from .history import History, Results, parse_duration, parse_time
from .network import list_hop_switches, list_path_switches
from .record import Json

# A capture is timestamped when the datagram is sent, which can be this many seconds after it was marked.
MAX_SEND_DELAY = 0.25
MARK_BURST = 2
PARTIAL_LOSS_RATE = 0.2
ARMING_ALLOWANCE = 10
MIN_THINNED_SAMPLE_COUNT = 66
# The marks that a lossy link may take before the first that crosses it, and after the last.
MAX_UNVERIFIED_COUNT = 4
MAX_UNMARKED_DELAY = 1.0
# For so many seconds, a switch gives equal packets the compact mark for only one trace.
COMPACT_KEY_LIFETIME = 60
# Seconds before and after a fault that stops forwarding in which unmarked packets are not judged.
FORWARDING_FAULT_MARGIN = 1.0
FORWARDING_FAULTS = ("kill", "pause", "stall_datapath", "restart", "stop_agent", "power_loss")
LOGGED_REASONS = {"silent_drop": "unknown", "acl_deny": "acl_deny", "exhaust_queue": "queue_full"}
MARK_FAULTS = ("strip_mark", "corrupt_mark", "reset_ttl")
# The values of mark_check that show that a packet did not arrive without its mark.
LINK_LOSS_PROOFS = ("nothing_arrived", "no_equal_packet_arrived", "equal_packet_missing")


def decode_bitmap(text: str) -> set[int]:
    bits = int.from_bytes(base64.b64decode(text), "little")
    return {index for index in range(bits.bit_length()) if bits >> index & 1}


def get_loss_rate(fault: Json) -> float:
    """A fault that spares packets by time, count or queue length has a rate below 1, taken as PARTIAL_LOSS_RATE."""
    return float(fault.get("probability", PARTIAL_LOSS_RATE if {"duration", "packet_interval", "capacity"} & set(fault) else 1))


def list_packet_ids(direction: Json, fate: str) -> set[int]:
    return {packet_id for group in direction.get("packet_groups", []) if group["fate"] == fate for packet_id in decode_bitmap(group["packet_ids"])}


def list_true_sites(flow: Json, direction: str) -> dict[tuple[str | None, ...], float]:
    """Returns the loss sites of one direction as (kind, previous switch, switch, reason, rule), with their probabilities."""
    hops = list_path_switches(flow, direction)
    sites = {}
    for fault in flow["faults"]:
        if fault.get("direction") != direction:
            continue
        index = fault["hop"] if direction == "forward" else len(hops) - 1 - fault["hop"]
        senders = hops[index - 1] if index else []
        parts: tuple[Sequence[str | None], ...]
        if fault["kind"] == "link_drop":
            parts = ["before_hop"], hops[index], hops[index + 1], ["unknown"], [None]
        elif fault.get("queue") == "receive":
            parts = ["before_hop"], senders, hops[index], ["unknown"], [None]
        elif reason := fault.get("reason", LOGGED_REASONS.get(fault["kind"])):
            # A site has no previous switch at the first hop, or when several switches sent its packets.
            parts = ["at_hop"], [*senders, *[None] * (len(senders) != 1)], hops[index], [reason], [fault.get("rule_id")]
        else:
            continue
        sites.update(dict.fromkeys(itertools.product(*parts), get_loss_rate(fault)))
    return sites


def has_damaged_marks(flow: Json) -> bool:
    return any(fault["kind"] in MARK_FAULTS for fault in flow["faults"])


def count_contested_marks(history: History, trace: Json, switch_id: str) -> int:
    """Returns how many packets of trace lost their mark at switch_id within COMPACT_KEY_LIFETIME of an equal one that it marked for another trace."""
    first_sends = {datagram[1]: datagram for datagram in reversed(history.markless_sends.get(trace["tag"], []))}
    return sum(source == switch_id and payload_hash is not None and any(
        other[3:] == [source, destination, payload_hash] and abs(time - other[0]) <= COMPACT_KEY_LIFETIME
        for tag, datagrams in history.marks.items() if tag != trace["tag"] for other in datagrams)
        for time, _, _, source, destination, payload_hash in first_sends.values())


def is_contested(history: History, trace: Json, cause: Json) -> bool:
    """Reports whether cause is a mark_lost of no more packets than its switch had to send without the compact mark."""
    return bool(cause["reason"] == "mark_lost" and cause.get("switch_id") == cause.get("last_seen_switch_id")
                and 0 < cause.get("packet_count", 0) <= count_contested_marks(history, trace, cause["switch_id"]))


def has_traffic(flow: Json, trace: Json) -> bool:
    return bool(flow["traffic"]["pattern"] != "idle" or trace["request"].get("probe"))


def list_named_sites(history: History) -> Iterator[tuple[Json, Json, Json]]:
    for trace in history.list_decided_traces():
        for direction in trace["verdict"].get("directions", []):
            for site in direction.get("loss_sites", []):
                yield trace, direction, site


def list_marked_sites(history: History) -> Iterator[tuple[Json, Json, Json]]:
    """Yields the named sites that have lost marked packets."""
    return (named for named in list_named_sites(history) if "unmarked_packet_count" not in named[2])


def check_named_sites(history: History) -> Results:
    """Every named site is an injected fault of its direction, with its reason and rule."""
    for trace, direction, site in list_named_sites(history):
        named = site["kind"], site.get("previous_switch_id"), site["switch_id"], site["drop"]["reason"], site["drop"].get("rule_id")
        true_sites = list_true_sites(history.get_flow(trace), direction["direction"])
        yield None if named in true_sites else f"{trace['id']} ({trace['request']['note']}) names {named}, expected one of {list(true_sites)}"


def check_site_packets(history: History) -> Results:
    """In the capture, each lost packet was sent to the hop that a site names, and that hop never sent it on."""
    for trace, _, site in list_marked_sites(history):
        lost_ids, datagrams = decode_bitmap(site["packet_ids"]), history.marks.get(trace["tag"], [])
        sent_to = {packet_id for _, packet_id, _, _, destination, _ in datagrams if destination == site["switch_id"]}
        sent_from = {packet_id for _, packet_id, _, source, _, _ in datagrams if source == site["switch_id"]}
        if len(lost_ids) != site["packet_count"] or lost_ids & sent_from:
            yield f"{trace['id']}: {site['switch_id']} sent on {sorted(lost_ids & sent_from)} of {site['packet_count']} lost packets"
        elif site["kind"] == "at_hop" and "previous_switch_id" in site and lost_ids - sent_to:
            yield f"{trace['id']}: packets {sorted(lost_ids - sent_to)} were never sent to {site['switch_id']}"
        else:
            yield None


def check_no_loss(history: History) -> Results:
    """no_loss has no lost or unproven packet, and each delivered packet is in the capture on its last link."""
    for trace in history.list_decided_traces():
        flow = history.get_flow(trace)
        for direction in trace["verdict"].get("directions", []):
            is_forward = direction["direction"] == "forward"
            delivered_ids = list_packet_ids(direction, "delivered")
            last_hop = flow["path"][-1 if is_forward else 0]["switch"]
            captured_ids = {datagram[1] for datagram in history.marks.get(trace["tag"], []) if datagram[4] == last_hop}
            if history.marks and delivered_ids - captured_ids:
                yield f"{trace['id']}: delivered packets {sorted(delivered_ids - captured_ids)} never reached {last_hop}"
            elif direction["outcome"] == "no_loss":
                is_wrong = (not delivered_ids or "lost_count" in direction or "unproven_count" in direction
                            or 1 in list_true_sites(flow, direction["direction"]).values())
                yield f"{trace['id']} ({trace['request']['note']}) has a wrong no_loss" if is_wrong else None


def compute_offset_bounds(epoch: Json) -> tuple[float, float]:
    """Returns the least and the greatest value that the hop's clock minus the collector's can have."""
    samples = [{name: int(value) for name, value in sample.items()} for sample in epoch.get("clock_samples", [])]
    return (max((sample.get("reply_time", 0) - sample.get("response_time", 0) for sample in samples), default=-math.inf),
            min((sample.get("receive_time", 0) - sample.get("request_time", 0) for sample in samples), default=math.inf))


def has_passed_watermark(evidence: Json, epoch: Json, time: float) -> bool:
    """Reports whether epoch is confirmed, and holds every record or gap of a watermark of time or later.

    The watermark of a switch that was sent the compact mark also counts the visits of other traces, which are in omitted_sequences.
    Those cannot stand for the records that the trails use.
    """
    watermark, sequences = epoch.get("watermark"), expand_ranges(epoch.get("sequences", []))
    gaps = [{"first": gap.get("first_sequence", 0), "count": gap["record_count"]} for gap in epoch.get("gaps", [])]
    return bool(epoch.get("confirmed") and watermark and int(watermark["time"]) >= time and len(sequences) >= count_trail_records(evidence, epoch)
                and sequences | expand_ranges(epoch.get("omitted_sequences", []) + gaps) >= set(range(watermark.get("record_count", 0))))


def count_trail_records(evidence: Json, epoch: Json) -> int:
    """Returns how many records of epoch the trails of evidence need: one for each packet of each step."""
    return sum(len(decode_bitmap(trail["packet_ids"])) * sum(evidence["epochs"][step.get("epoch_index", 0)] is epoch for step in trail["steps"])
               for trail in evidence.get("trails", []))


def list_steps(evidence: Json, trail: Json) -> list[Json]:
    """Returns the events of trail, each with its epoch and its times."""
    return [{**evidence["events"][step.get("event_index", 0)], "epoch": evidence["epochs"][step.get("epoch_index", 0)],
             "first_time": int(step["first_time"]), "last_time": int(step["first_time"]) + int(step.get("time_span", 0)),
             "mark_check": step.get("mark_check")}
            for step in trail["steps"]]


def has_observed_link(evidence: Json, sender: Json, receiver: Json, first_time: int, last_time: int) -> bool:
    """Reports whether the epoch receiver was armed at first_time, and its watermark is a transit bound past last_time. Both are times of sender."""
    (sender_least, sender_greatest), (least, greatest) = compute_offset_bounds(sender), compute_offset_bounds(receiver)
    return (int(receiver.get("armed_since", 0)) - least <= first_time - sender_greatest
            and has_passed_watermark(evidence, receiver, last_time - sender_least + int(evidence["transit_bound"]) + greatest))


def find_missing_proof(evidence: Json, trail: Json, site: Json) -> str | None:
    """Returns what trail lacks to prove a loss at site, or None."""
    steps = list_steps(evidence, trail)
    at_site = [step for step in steps if step["epoch"]["switch_id"] == site["switch_id"]]
    leaves = [step for step in steps if step["kind"] == "leave" and step.get("peer") == site["switch_id"] and not step.get("mark_missing")]
    if not leaves and not any(step.get("link") in ("vm_port", "external_port") and step["kind"] == "arrive" for step in at_site):
        return "the previous hop's leave record"
    if site["kind"] == "at_hop":
        if not at_site or any(step["kind"] == "leave" for step in at_site):
            return "an arrival without a leave"
        return None if has_passed_watermark(evidence, at_site[0]["epoch"], at_site[0]["last_time"]) else "a confirmed epoch with a passed watermark"
    if at_site:
        return "silence at the receiver"
    leave = leaves[0]
    if evidence.get("format_version", 0) >= 5 and not any(step["mark_check"] in LINK_LOSS_PROOFS for step in leaves):
        return f"a proof that only the mark was not lost: mark_check is {leave['mark_check']}"
    if any(epoch["switch_id"] == site["switch_id"] and has_observed_link(evidence, leave["epoch"], epoch, leave["first_time"], leave["last_time"])
           for epoch in evidence["epochs"]):
        return None
    return "a receiver epoch that was armed before the leave, with a watermark a transit bound after it"


def check_site_evidence(history: History) -> Results:
    """For each lost packet, the evidence has the confirmed arming, the previous hop's leave and the watermark."""
    for trace, _, site in list_marked_sites(history):
        evidence, lost_ids = trace.get("evidence", {}), decode_bitmap(site["packet_ids"])
        trails = [trail for trail in evidence.get("trails", []) if decode_bitmap(trail["packet_ids"]) & lost_ids]
        missing = {proof for trail in trails if (proof := find_missing_proof(evidence, trail, site))}
        if lost_ids.difference(*(decode_bitmap(trail["packet_ids"]) for trail in trails)):
            missing.add("the records of a lost packet")
        yield f"{trace['id']} names {site['switch_id']} without {sorted(missing)}" if missing else None


def count_proven_unmarked_packets(evidence: Json, loss: Json, site: Json) -> int:
    """Returns how many unmarked packets an entry of unmarked_losses proves lost at site. It needs a confirmed epoch with a passed watermark."""
    balance = evidence["balances"][loss.get("balance_index", 0)]
    sender, receiver = (evidence["epochs"][balance.get(name, 0)] for name in ("from_epoch_index", "to_epoch_index"))
    start, end = (int(loss["interval"].get(name, 0)) for name in ("start", "end"))
    count = int(loss["packet_count"])
    if receiver["switch_id"] != site["switch_id"]:
        return 0
    if site["kind"] == "at_hop":
        is_proven = balance["scope"] == "hop_scope" and loss["drop"]["reason"] == site["drop"]["reason"] and int(receiver.get("armed_since", 0)) <= start
        return count if is_proven and has_passed_watermark(evidence, receiver, end) else 0
    matches = loss.get("matches", [])
    is_proven = (balance["scope"] == "link_scope" and sender["switch_id"] == site["previous_switch_id"] and sender.get("confirmed")
                 and any(match["switch_id"] == site["switch_id"] for match in matches) and has_observed_link(evidence, sender, receiver, start, end))
    return count - sum(int(match.get("packet_count", 0)) for match in matches) if is_proven else 0


def check_unmarked_site_evidence(history: History) -> Results:
    """The evidence of a site without marked packets proves its unmarked_packet_count."""
    for trace, _, site in list_named_sites(history):
        if "unmarked_packet_count" in site:
            evidence = trace.get("evidence", {})
            proven_count = sum(count_proven_unmarked_packets(evidence, loss, site) for loss in evidence.get("unmarked_losses", []))
            yield (f"{trace['id']} names {site['switch_id']} for {site['unmarked_packet_count']} unmarked packets, and its evidence proves {proven_count}"
                   if proven_count < site["unmarked_packet_count"] or "packet_ids" in site else None)


def check_compact_marks(history: History) -> Results:
    """Unless the underlay forges it, only packets that a first hop marked have the compact mark, so the cap covers all of them."""
    for entry in history.entries["compact_marks"]:
        is_wrong = entry["other_count"] and not any(fault["kind"] == "false_mark" for fault in history.flows[entry["flow"]]["faults"])
        yield f"{entry['flow']} has {entry['other_count']} datagrams with a compact mark of no trace" if is_wrong else None


def is_excused(history: History, trace: Json) -> bool:
    verdict, flow = trace["verdict"], history.get_flow(trace)
    direction: Json = next((item for item in verdict.get("directions", []) if item["direction"] == verdict.get("direction")), {})
    cause = direction.get("cause", {})
    if verdict["reason"] == "hop_stalled":
        return history.was_starved(parse_time(trace["submit_time"]), parse_time(trace["verdict_time"]))
    if verdict["reason"] == "mark_lost":
        return all(is_contested(history, trace, item) for result in verdict["directions"] for item in [cause, *result.get("uncertainties", [])])
    if verdict["reason"] == "mark_unverified":
        link = "before_hop", cause.get("last_seen_switch_id"), cause.get("switch_id")
        return int(cause["packet_count"]) <= MAX_UNVERIFIED_COUNT and any(
            site[:3] == link and rate < 1 for site, rate in list_true_sites(flow, direction["direction"]).items())
    if verdict["reason"] == "unsampled_loss":
        return any(rate < 1 for rate in list_true_sites(flow, direction["direction"]).values())
    return (verdict["reason"] == "sample_incomplete" and direction.get("sample_limit") == "limited_by_competition"
            and direction.get("delivered_count", 0) < MIN_THINNED_SAMPLE_COUNT
            and any(other is not trace and history.get_flow(other) is flow and other["submit_time"] < trace["verdict_time"]
                    and trace["submit_time"] < other["verdict_time"] for other in history.list_decided_traces()))


def check_conclusiveness(history: History) -> Results:
    """A trace of 20 packets or more that met no tracer fault and was not cancelled is conclusive, unless its marks are damaged.

    Its deadline must leave ARMING_ALLOWANCE beyond its window. A flow that loses packets may be unsampled_loss, or mark_unverified
    for a few, and a sample of under MIN_THINNED_SAMPLE_COUNT packets may be sample_incomplete if other traces of the flow took the rest.
    mark_lost is accepted only if each unproven packet has a contested mark.
    """
    first_fault_time = min((entry["start"] for entry in history.entries["fault"]), default=math.inf)
    for trace in history.list_decided_traces():
        if (parse_time(trace["verdict_time"]) < first_fault_time and trace["id"] not in history.cancelled_ids and trace["request"]["packet_cap"] >= 20
                and parse_duration(trace["request"]["deadline"]) >= parse_duration(trace["request"]["window"]) + ARMING_ALLOWANCE
                and not has_damaged_marks(history.get_flow(trace)) and has_traffic(history.get_flow(trace), trace)):
            is_miss = trace["verdict"]["outcome"] == "inconclusive" and not is_excused(history, trace)
            yield f"{trace['id']} ({trace['request']['note']}): {trace['summary']}" if is_miss else None


def check_backlog(history: History) -> Results:
    """Held records, and collectors that fail long before the deadline, cost no verdict for lack of records."""
    for trace in history.list_decided_traces():
        if trace["id"] not in history.cancelled_ids:
            yield f"{trace['id']}: {trace['summary']}" if trace["verdict"].get("reason") in ("records_incomplete", "hop_unreachable") else None


def check_packet_cap(history: History) -> Results:
    """Each tag in the capture belongs to a trace, and marks at most packet_cap packets, each with an ID of its own."""
    traces = {trace["tag"]: trace for trace in history.traces.values()}
    for tag, datagrams in history.marks.items():
        packet_ids = {datagram[1] for datagram in datagrams}
        packets = {(datagram[1], datagram[5]) for datagram in datagrams if datagram[5] is not None}
        if tag not in traces:
            yield f"tag {tag} belongs to no trace"
        elif len(packet_ids) > traces[tag]["request"]["packet_cap"] or len(packets) > len({packet_id for packet_id, _ in packets}):
            yield f"{traces[tag]['id']} marked {len(packets)} packets with {len(packet_ids)} IDs, and packet_cap is {traces[tag]['request']['packet_cap']}"
        else:
            yield None


def check_mark_rate(history: History) -> Results:
    """A first hop sends at most marks_per_second * t + MARK_BURST marks of a trace in any t seconds."""
    for trace in history.traces.values():
        times_by_switch: dict[str, dict[int, float]] = {}
        for time, packet_id, hop_index, source, _, _ in history.marks.get(trace["tag"], []):
            if hop_index == 1:
                times_by_switch.setdefault(source, {}).setdefault(packet_id, time)
        rate = trace["request"]["marks_per_second"]
        for switch_id, times in times_by_switch.items():
            least_lead, excess = math.inf, -math.inf
            for index, time in enumerate(times.values()):
                least_lead = min(least_lead, index - rate * time)
                excess = max(excess, index - rate * time - least_lead + 1)
            yield None if excess <= MARK_BURST + rate * MAX_SEND_DELAY else f"{trace['id']}: {switch_id} marked {excess:.1f} more than {rate} a second"


def list_judged_unmarked_packets(history: History) -> Iterator[tuple[str, float, int, float]]:
    """Yields the unmarked packets of healthy flows, except while a fault stops forwarding on their path."""
    end_time = max((rows[0] for entry in history.entries["unmarked_packets"] for rows in entry["packets"]), default=0)
    for entry in history.entries["unmarked_packets"]:
        hops = history.flows[entry["flow"]]["path"]
        path = {switch_id for hop in hops for switch_id in list_hop_switches(hop)}
        outages = [(end_time - MAX_UNMARKED_DELAY, math.inf)]
        for fault in history.faults:
            if fault.kind in FORWARDING_FAULTS and fault.keys.get("switch") in path:
                duration = parse_duration(fault.keys["duration"]) if fault.kind == "stop_agent" else 0
                outages.append((fault.start - FORWARDING_FAULT_MARGIN, fault.end - duration + FORWARDING_FAULT_MARGIN))
        for time, link_count, delay in entry["packets"]:
            if not any(start <= time <= end for start, end in outages):
                yield entry["flow"], time, len(hops) - 1 - link_count, delay


def check_unmarked_packets(history: History) -> Results:
    """Each unmarked packet of a healthy flow crosses every link once, with its payload intact, within MAX_UNMARKED_DELAY."""
    for flow, time, missing_link_count, delay in list_judged_unmarked_packets(history):
        is_harmed = missing_link_count or delay > MAX_UNMARKED_DELAY
        yield f"{flow}: the packet of {time:.3f} missed {missing_link_count} links and took {delay:.3f} s" if is_harmed else None


def check_tenant_counters(history: History) -> Results:
    """No switch altered an unmarked packet, or lost one to an error or a full queue that no fault caused."""
    for entry in history.entries["final_status"]:
        counts = entry["status"]["switches"]["unmarked"]
        yield f"the counters of unmarked packets are {counts}" if counts["altered"] or counts["lost_to_errors"] or counts["lost_to_queues"] else None


def check_attachment(history: History) -> Results:
    """Each marked packet that a switch sent in the capture has its leave record in the evidence or among the late records."""
    for trace in history.list_decided_traces():
        evidence = trace["evidence"]
        logged = {(packet_id, step["epoch"]["switch_id"]) for trail in evidence.get("trails", []) for step in list_steps(evidence, trail)
                  if step["kind"] == "leave" for packet_id in decode_bitmap(trail["packet_ids"])}
        for late in trace.get("late_records", []):
            batch = late["batch"]
            logged.update((packet_id, late["switch_id"]) for packet_id, index in zip(batch.get("packet_ids", []), batch.get("event_indexes", []))
                          if batch["events"][index]["kind"] == "leave")
        missing = {(packet_id, source) for _, packet_id, _, source, _, _ in history.marks.get(trace["tag"], [])} - logged
        yield f"{trace['id']} lacks {len(missing)} leave records of {sorted({source for _, source in missing})}: {trace['summary']}" if missing else None


def check_probes(history: History) -> Results:
    """With idle flows only, probes were marked, none crossed a link without its mark, and no packet reached a guest."""
    # A stand-in also knows a probe by the lab's label, so only the captures show one that a real switch would deliver.
    for entry in history.entries["unmarked_probes"]:
        yield f"{entry['count']} probes crossed a link without their mark" if entry["count"] else None
    for entry in history.entries["final_status"]:
        switches = entry["status"]["switches"]
        counts = len(history.marks), switches["guests"]["received_count"], switches["unmarked"]["to_ports"]
        yield None if counts[0] and not any(counts[1:]) else f"the counts of tags, packets at guests and packets at ports are {counts}"
