"""Builds small histories for the tests of the checks."""

import base64
import datetime
import unittest
from collections.abc import Iterable
from typing import Any

from hoptrace_audit.history import Check, History
from hoptrace_audit.record import Json

SECOND = 10**9
FLOW: Json = {"name": "flow", "path": [{"switch": "host-1"}, {"switches": ["router-1", "router-2"]}, {"switch": "router-3"}, {"switch": "host-2"}],
              "faults": [{"kind": "link_drop", "hop": 2, "direction": "reply"},
                         {"kind": "link_drop", "hop": 0, "direction": "forward", "probability": 0.3}],
              "traffic": {"pattern": "steady"}}


def encode_bitmap(packet_ids: Iterable[int]) -> str:
    return base64.b64encode(sum(1 << packet_id for packet_id in packet_ids).to_bytes(8, "little")).decode()


def format_time(time: float) -> str:
    return datetime.datetime.fromtimestamp(time, datetime.UTC).isoformat()


def build_call(method: str, request: Json, time: float, status: int = 200, trace: Json | None = None, **fields: Any) -> Json:
    return {"kind": "call", "method": method, "server": "", "request": request, "start": time, "end": time + 0.1, "status": status,
            "response": {"trace": trace} if trace else {}, **fields}


def build_trace(verdict: Json | None = None, verdict_time: float = 5, name: str = "a", **fields: Any) -> list[Json]:
    """Returns the calls that create a trace at time 0, read it running at time 2, and read its verdict a second after verdict_time."""
    request = {"vm": "vm-1", "note": f"flow#{name}", "packet_cap": 30, "window": "10s", "deadline": "60s"}
    running = {"id": name, "tag": name, "request": request, "submit_time": format_time(0)}
    decided = {**running, "verdict": {"outcome": "no_loss", "end_cause": "sample_complete", **(verdict or {})}, "summary": "",
               "verdict_time": format_time(verdict_time + fields.pop("clock_offset", 0)), **fields}
    return [build_call("CreateTrace", {"idempotency_key": request["note"]}, 0, trace=running), build_call("GetTrace", {}, 2, trace=running),
            build_call("GetTrace", {}, verdict_time + 1, trace=decided)]


def build_fault(definition: str, time: float) -> Json:
    return {"kind": "fault", "definition": definition, "start": time, "end": time}


def build_site_verdict(kind: str, previous_switch_id: str, switch_id: str, direction: str = "forward") -> Json:
    site = {"kind": kind, "previous_switch_id": previous_switch_id, "switch_id": switch_id, "drop": {"reason": "unknown"},
            "packet_count": 1, "packet_ids": encode_bitmap([0])}
    return {"outcome": "dropped", "directions": [{"direction": direction, "loss_sites": [site]}]}


def build_listing(filters: Json, time: float, trace_ids: Iterable[str]) -> Json:
    return {"kind": "listing", "server": "", "filters": filters, "start": time, "end": time + 0.1, "ids": trace_ids}


class CheckTestCase(unittest.TestCase):
    def assert_results(self, check: Check, accepted: dict[str, list[Json]], rejected: dict[str, list[Json]], **setup: object) -> None:
        """accepted and rejected map a case's name to the entries of its history."""
        for cases, is_violation_expected in ((accepted, False), (rejected, True)):
            for name, entries in cases.items():
                with self.subTest(name):
                    results = list(check(History([{"kind": "setup", "run": "faults", "flows": [FLOW], **setup}, *entries])))
                    self.assertTrue(results, "the check examined nothing")
                    self.assertEqual(any(results), is_violation_expected, results)
