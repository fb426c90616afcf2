"""The checks of the verdict stream, of priorities and of budgets."""

from typing import Any

from histories import CheckTestCase, build_call, build_trace
from hoptrace_audit import checks_bulk
from hoptrace_audit.record import Json


def build_caller_trace(name: str, submitter: str, is_batch: bool) -> list[Json]:
    calls = build_trace(name=name, submitter=submitter, tenant=name)
    calls[0]["response"]["trace"]["request"]["is_batch"] = is_batch
    return calls


TRACES = [*build_caller_trace("a", "engineer", False), *build_caller_trace("b", "automation", True)]


class BulkChecksTest(CheckTestCase):
    def test_verdict_streams(self) -> None:
        def build_entries(filters: Json, *id_lists: str, **fields: Any) -> list[Json]:
            return [*TRACES, {"kind": "verdict_stream", "filters": filters},
                    *({"kind": "verdict_messages", "filters": filters, "ids": list(ids), "trailer": None, "omitted_count": 0, **fields} for ids in id_lists)]

        self.assert_results(checks_bulk.check_verdict_streams, {
            "repeated": build_entries({}, "a", "ab"), "a failure": build_entries({}, "ab", trailer={"error": {"code": "unavailable"}}),
            "own_only": build_entries({"own_only": True}, "b"), "a tenant": build_entries({"tenant": "a"}, "a"),
        }, {
            "skipped": build_entries({}, "a", "a"), "omitted": build_entries({}, "ab", omitted_count=1), "ended": build_entries({}, "ab", trailer={}),
            "a refused token": build_entries({}, "ab", trailer={"error": {"code": "failed_precondition"}}),
            "another caller": build_entries({"own_only": True}, "ab"), "another tenant": build_entries({"tenant": "a"}, "ab"),
            "a running trace": [*build_entries({}, "ab"), build_call("WatchVerdicts", {}, 3, trace=TRACES[0]["response"]["trace"])],
        }, batch_caller="automation")

    def test_priorities(self) -> None:
        batch_refusal, interactive_refusal = (build_call("CreateTrace", {"idempotency_key": key}, 1, 429) for key in ("flow#automation-1", "flow#1"))
        self.assert_results(checks_bulk.check_priorities, {"a batch refusal": [*TRACES, batch_refusal]}, {
            "no refusal": TRACES, "an interactive refusal": [*TRACES, batch_refusal, interactive_refusal],
            "an interactive trace of the batch token": [*build_caller_trace("b", "automation", False), batch_refusal],
        }, batch_caller="automation")

    def test_switch_budgets(self) -> None:
        def build_marks(tag: str, marks_per_second: int) -> Json:
            return {"kind": "marks", "tag": tag, "datagrams": [[index / marks_per_second, index, 1, "host-1", "router-1", None] for index in range(100)]}

        self.assert_results(checks_bulk.check_switch_budgets, {"beside an interactive trace": [*TRACES, build_marks("a", 20), build_marks("b", 8)]},
                            {"above the budget": [*TRACES, build_marks("b", 9)]}, switch_marks_per_second=8)
