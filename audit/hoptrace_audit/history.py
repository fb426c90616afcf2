"""Reduces the entries of a record to what the checks need."""

import collections
import dataclasses
import datetime
import hashlib
import json
import math
import re
from collections.abc import Callable, Iterable, Iterator
from typing import TypeAlias

from .network import list_path_switches
from .record import Json

IMMUTABLE_FIELDS = ("request", "tag", "tenant", "submitter", "submit_time")
VERDICT_FIELDS = ("verdict", "verdict_time", "summary", "next_step")
# The last release lacks these.
NEW_VERDICT_FIELDS = ("lead",)
SECONDS_BY_UNIT = {"ms": 0.001, "s": 1, "m": 60, "h": 3600}
# A switch can be taken for failed until this many seconds after its fault.
FAULT_AFTERMATH = 8
AGENT_RESTART_FAULTS = ("restart", "stop_agent", "kill", "kill_process", "power_loss")
STALL_FAULTS = ("stall_datapath", "pause", "pause_process")
CONNECTION_FAULTS = (*AGENT_RESTART_FAULTS, "pause", "pause_process", "partition", "lose_requests", "lose_statuses", "lose_records", "hold_records")
# For each item that a check examined, None or the violation.
Results: TypeAlias = Iterator[str | None]
Check: TypeAlias = Callable[["History"], Results]


def compute_digest(value: object) -> str:
    return hashlib.blake2b(json.dumps(value, sort_keys=True).encode(), digest_size=8).hexdigest()


def parse_time(text: str) -> float:
    return datetime.datetime.fromisoformat(text).timestamp()


def parse_duration(text: str) -> float:
    number = text.rstrip("hms")
    return float(number) * SECONDS_BY_UNIT[text[len(number):]]


@dataclasses.dataclass(slots=True)
class Fault:
    """An injected fault. It lies between start and end; offset is that of a clock step. All are in seconds."""

    kind: str
    keys: dict[str, str]
    start: float
    end: float
    offset: float
    targets: list[str]

    def hits_switch(self, switch_id: str) -> bool:
        """The lab names at most four targets, and not the other switches of a process. Such a fault may hit any switch."""
        return "switch" in self.keys and (self.keys["switch"] == switch_id or bool({switch_id, "switches"} & set(self.targets)) or "_process" in self.kind)


def parse_fault(entry: Json) -> Fault:
    kind, *words = entry["definition"].split(" ")
    keys = dict(word.split("=") for word in words)
    delay, duration, offset = (parse_duration(keys.get(name, "0s")) for name in ("start", "duration", "offset"))
    return Fault(kind, keys, entry["start"] + delay, entry["end"] + delay + duration, offset, re.split(r"[\s,]+", entry.get("output", "")))


@dataclasses.dataclass(slots=True)
class Attempt:
    """One call of CreateTrace."""

    start: float
    status: int
    earlier_attempts: str | None
    retry_after: str | None


@dataclasses.dataclass(slots=True)
class Read:
    """One trace in one successful response. A digest is None if the response lacks that part."""

    method: str
    server: str
    start: float
    end: float
    identity_digest: str
    verdict_digest: str | None
    evidence_digest: str | None
    late_digests: list[str] | None
    late_record_count: int
    is_finished: bool


class History:
    def __init__(self, entries: Iterable[Json]) -> None:
        self.entries: dict[str, list[Json]] = collections.defaultdict(list)  # All but calls, by kind.
        self.reads: dict[str, list[Read]] = collections.defaultdict(list)  # By trace ID, as are the next three.
        self.traces: dict[str, Json] = {}  # The most complete response.
        self.acknowledgement_times: dict[str, float] = {}
        self.not_found_times: dict[str, list[tuple[float, float]]] = collections.defaultdict(list)
        self.ids_by_key: dict[str, set[str]] = collections.defaultdict(set)
        self.create_attempts: dict[str, list[Attempt]] = collections.defaultdict(list)  # By idempotency key.
        self.cancelled_ids: set[str] = set()
        self.status_counts: collections.Counter[tuple[str, int]] = collections.Counter()  # By method and HTTP status.
        self.error_examples: dict[tuple[str, int], Json] = {}
        self.listed_traces: list[tuple[Json, Json]] = []  # Pairs of a ListTraces request and one trace of its response.
        for entry in entries:
            if entry["kind"] == "call":
                self._add_call(entry)
            else:
                self.entries[entry["kind"]].append(entry)
        self.setup = self.entries["setup"][0]
        # The cancellations of traces from before a restore, or from the guards, are in other records.
        self.cancelled_ids.update(*(entry["ids"] for entry in self.entries["earlier_traces"]))
        self.flows: dict[str, Json] = {flow["name"]: flow for flow in self.setup["flows"]}
        self.marks = {entry["tag"]: entry["datagrams"] for entry in self.entries["marks"]}
        self.markless_sends = {entry["tag"]: entry["datagrams"] for entry in self.entries["markless_sends"]}
        self.guest_marks = {entry["tag"]: entry["packets"] for entry in self.entries["guest_marks"]}
        self.guest_packets = {(entry["flow"], entry["direction"]): entry for entry in self.entries["guest_packets"]}
        self.faults = [parse_fault(entry) for entry in self.entries["fault"]]
        self.control_plane_faults = [fault for fault in self.faults if not {"switch", "--flow"} & set(fault.keys)]
        self.starvation_intervals = [(start, end) for entry in self.entries["late_packets"] for start, end in entry["intervals"]
                                     if not self._has_injected_stall(self.flows[entry["flow"]], start, end)]

    def get_submission_time(self, trace: Json) -> float:
        """Returns the start of the first attempt to create trace, whose note is its idempotency key."""
        return min(attempt.start for attempt in self.create_attempts[trace["request"]["note"]])

    def get_first_verdict_read_time(self, trace_id: str) -> float:
        return min((read.end for read in self.reads[trace_id] if read.verdict_digest), default=math.inf)

    def has_switch_fault(self, trace: Json, switch_id: str, kinds: Iterable[str], aftermath: float = FAULT_AFTERMATH) -> bool:
        """Reports whether switch_id had a fault of one of kinds while trace ran, or in the aftermath seconds before."""
        start, end = parse_time(trace["submit_time"]) - aftermath, self.get_first_verdict_read_time(trace["id"])
        return any(fault.kind in kinds and fault.hits_switch(switch_id) and start <= fault.end and fault.start <= end for fault in self.faults)

    def was_starved(self, start: float, end: float) -> bool:
        """Reports whether the guests' packets were late at some time from start to end, and no injected fault is the cause."""
        return any(first <= end and start <= last for first, last in self.starvation_intervals)

    def get_flow(self, trace: Json) -> Json:
        """A trace's note starts with the name of its flow."""
        return self.flows[trace["request"]["note"].split("#")[0]]

    def list_decided_traces(self) -> list[Json]:
        return [trace for trace in self.traces.values() if "verdict" in trace]

    def _has_injected_stall(self, flow: Json, start: float, end: float) -> bool:
        return any(fault.kind in STALL_FAULTS and fault.start <= end and start <= fault.end and fault.hits_switch(switch_id)
                   for fault in self.faults for hop in list_path_switches(flow, "forward") for switch_id in hop)

    def _add_call(self, call: Json) -> None:
        method, request, response, status = call["method"], call["request"], call["response"], call["status"]
        self.status_counts[method, status] += 1
        if method == "CreateTrace":
            self.create_attempts[request["idempotency_key"]].append(Attempt(call["start"], status, request.get("earlier_attempts"), call.get("retry_after")))
        if method == "CancelTrace":
            self.cancelled_ids.add(request["id"])
        if status != 200:
            self.error_examples[method, status] = response
            if status == 404:
                self.not_found_times[request["id"]].append((call["start"], call["end"]))
            return
        for trace in [response["trace"]] if "trace" in response else response.get("traces", []):
            self._add_read(call, trace)
            if method == "ListTraces" and set(request) - {"page_size", "page_token"}:
                self.listed_traces.append((request, trace))
        if method == "CreateTrace":
            trace_id = response["trace"]["id"]
            self.ids_by_key[request["idempotency_key"]].add(trace_id)
            self.acknowledgement_times[trace_id] = min(call["end"], self.acknowledgement_times.get(trace_id, call["end"]))

    def _add_read(self, call: Json, trace: Json) -> None:
        has_evidence = "evidence" in trace
        verdict_fields = VERDICT_FIELDS + (() if self.entries["setup"][0]["run"] == "upgrade" else NEW_VERDICT_FIELDS)
        self.reads[trace["id"]].append(Read(
            call["method"], call["server"], call["start"], call["end"], compute_digest([trace.get(name) for name in IMMUTABLE_FIELDS]),
            compute_digest([trace.get(name) for name in verdict_fields]) if "verdict" in trace else None,
            compute_digest(trace["evidence"]) if has_evidence else None,
            [compute_digest(late) for late in trace.get("late_records", [])] if has_evidence else None,
            trace.get("late_record_count", 0), trace.get("attachment_finished", False)))

        def get_rank(value: Json) -> tuple[object, ...]:
            return "evidence" in value, "verdict" in value, value.get("attachment_finished", False), value.get("late_record_count", 0)

        if trace["id"] not in self.traces or get_rank(trace) > get_rank(self.traces[trace["id"]]):
            self.traces[trace["id"]] = trace
