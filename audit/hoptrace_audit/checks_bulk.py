"""Checks of the verdict stream, of the classes of traces, and of the budgets of switches."""

import bisect
import collections

from .checks_verdict import MARK_BURST
from .history import History, Results
from .record import Json

BUDGET_INTERVAL = 5


def matches_stream(history: History, trace: Json, filters: Json) -> bool:
    """Only the batch caller sets own_only."""
    tenant = trace.get("tenant")
    return (filters.get("tenant") in (None, tenant) and tenant in filters.get("token_tenants", [tenant])
            and (not filters.get("own_only") or trace["submitter"] == history.setup["batch_caller"]))


def check_verdict_streams(history: History) -> Results:
    """Across all its resumptions, a stream has every matching verdict and no other trace. It omits none, and fails only as unavailable."""
    for stream in history.entries["verdict_stream"]:
        filters, streamed_ids = stream["filters"], set()
        for entry in history.entries["verdict_messages"]:
            if entry["filters"] == filters:
                streamed_ids.update(entry["ids"])
                is_wrong = entry["omitted_count"] or entry["trailer"] is not None and entry["trailer"].get("error", {}).get("code") != "unavailable"
                yield f"the stream {filters} omitted {entry['omitted_count']} traces, and has the trailer {entry['trailer']}" if is_wrong else None
        for trace_id, trace in history.traces.items():
            is_expected = matches_stream(history, trace, filters)
            if any(read.method == "WatchVerdicts" and not read.verdict_digest for read in history.reads[trace_id]):
                yield f"{trace_id} was streamed without a verdict"
            else:
                yield None if is_expected == (trace_id in streamed_ids) else f"the stream {filters} {'lacks' if is_expected else 'wrongly has'} {trace_id}"


def check_priorities(history: History) -> Results:
    """Batch submissions were refused, and no interactive one was. Exactly the traces of the batch token have is_batch."""
    caller = history.setup["batch_caller"]
    refused_keys = {key for key, attempts in history.create_attempts.items() if any(attempt.status == 429 for attempt in attempts)}
    yield None if any(f"#{caller}-" in key for key in refused_keys) else "no batch submission was refused, so the cluster was not at its limit"
    for key in history.create_attempts:
        if f"#{caller}-" not in key:
            yield f"the interactive submission {key} was refused" if key in refused_keys else None
    for trace in history.traces.values():
        is_batch = trace["request"].get("is_batch", False)
        yield None if is_batch == (trace["submitter"] == caller) else f"{trace['id']} of {trace['submitter']} has is_batch {is_batch}"


def check_switch_budgets(history: History) -> Results:
    """In any BUDGET_INTERVAL, batch traces send a switch no more marks than its budget, apart from each trace's first MARK_BURST."""
    times_by_switch: dict[str, list[float]] = collections.defaultdict(list)
    for trace in history.traces.values():
        if trace["request"].get("is_batch"):
            first_times: dict[str, dict[int, float]] = collections.defaultdict(dict)
            for time, packet_id, _, _, destination, _ in history.marks.get(trace["tag"], []):
                first_times[destination].setdefault(packet_id, time)
            for switch_id, packet_times in first_times.items():
                times_by_switch[switch_id] += list(packet_times.values())[MARK_BURST:]
    budget = history.setup["switch_marks_per_second"]
    for switch_id, times in times_by_switch.items():
        times.sort()
        count, start = max(((bisect.bisect_left(times, time + BUDGET_INTERVAL) - index, time) for index, time in enumerate(times)), default=(0, 0))
        rate = count / BUDGET_INTERVAL
        yield f"{switch_id} got {rate} batch marks a second from {start:.1f} on, and its budget is {budget}" if rate > budget else None
