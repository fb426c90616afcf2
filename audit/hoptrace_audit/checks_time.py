"""Checks of deadlines, and of the resources of a long run."""

import itertools
import math
import statistics
from collections.abc import Iterator

from .history import History, Results, parse_duration, parse_time
from .record import Json

# All in seconds. MAX_OUTAGE is the longest time for which the injected faults stop the store or all collectors.
MAX_OUTAGE = 15
# For each distinct offset of a wall clock, if a collector starts afterwards.
MAX_CLOCK_STEP_ERROR = 20
MAX_COMMIT_DELAY = 2
# Marking stops so long before the deadline, and the verdict follows once the evidence is final.
MARKING_STOP_MARGIN = 6
# How long after its end a fault of the cluster can still affect a trace, as a rolling restart or a repair does.
RECOVERY_DURATION = 30

PEAK_TRACE_COUNT = 5000

PART_COUNT = 6
MAX_SAMPLE_GAP = 60
MAX_GROWTH_FACTOR = 1.25
GROWTH_ALLOWANCES = {"resident_bytes": 16 << 20, "heap_bytes": 16 << 20, "store_bytes": 2 << 20, "store_used_bytes": 2 << 20,
                     "buffer_bytes": 2 << 20, "record_file_bytes": 16 << 20}
COUNT_GROWTH_ALLOWANCE = 10
# The anonymous memory of a switch process is mostly the lab's ledger.
UNCHECKED_SERIES = ("start_time", "anonymous_bytes")


def list_verdict_times(history: History) -> Iterator[tuple[Json, float | None]]:
    """Yields each acknowledged trace with the true time of its verdict, which a stepped clock may have written."""
    offsets = [0, *(fault.offset for fault in history.control_plane_faults if fault.kind == "step_clock")]
    for trace_id in history.acknowledgement_times:
        trace = history.traces[trace_id]
        if "verdict" in trace:
            earliest, latest = history.get_submission_time(trace), history.get_first_verdict_read_time(trace_id)
            times = [parse_time(trace["verdict_time"]) - offset for offset in offsets]
            yield trace, next((time for time in times if earliest <= time <= latest), None)


def list_verdict_delays(history: History) -> list[float]:
    return [time - history.acknowledgement_times[trace["id"]] for trace, time in list_verdict_times(history) if time]


def list_collector_start_times(history: History) -> list[float]:
    """Returns the times at which collectors may have begun to drive traces. A stepped clock may have written a time of their logs."""
    times = [parse_time(text) for entry in history.entries["collector_starts"] for text in entry["times"]]
    return times + [time - fault.offset for time in times for fault in history.control_plane_faults
                    if fault.kind == "step_clock" and fault.start <= time - fault.offset <= fault.end]


def check_deadlines(history: History) -> Results:
    """A verdict is late only by an outage, and deadline_reached is early only if a collector starts after a clock step."""
    start_times = list_collector_start_times(history)
    for trace, verdict_time in list_verdict_times(history):
        if verdict_time is None:
            yield f"{trace['id']} has a verdict_time of {trace['verdict_time']}, before its submission or after a read of its verdict"
            continue
        deadline, submission_time = parse_duration(trace["request"]["deadline"]), history.get_submission_time(trace)
        faults = [fault for fault in history.control_plane_faults if fault.start < verdict_time and submission_time < fault.end + RECOVERY_DURATION]
        offsets = {fault.offset for fault in faults if fault.kind == "step_clock" and submission_time < fault.end
                   and any(max(fault.start, submission_time) <= time <= verdict_time for time in start_times)}
        has_outage = faults or history.setup["run"] == "recovery"
        earliest = submission_time + deadline - MARKING_STOP_MARGIN - MAX_CLOCK_STEP_ERROR * len(offsets)
        due_time = history.acknowledgement_times[trace["id"]] + deadline
        # A longer outage than MAX_OUTAGE moves the deadline to its end.
        outage_ends = [fault.end for fault in faults if fault.keys.get("collector") == "all" and fault.end - fault.start > MAX_OUTAGE]
        latest = max([due_time, *outage_ends]) + (MAX_OUTAGE if has_outage else MAX_COMMIT_DELAY)
        is_early = trace["verdict"]["end_cause"] == "deadline_reached" and verdict_time < earliest
        yield (f"{trace['id']}, submitted at {submission_time:.1f}, ended after {verdict_time - submission_time:.1f} s with a deadline of {deadline} s "
               f"and the faults {[fault.kind for fault in faults]}: {trace['summary']}") if is_early or verdict_time > latest else None


def check_peak(history: History) -> Results:
    """At some instant PEAK_TRACE_COUNT traces were acknowledged and had no verdict."""
    changes = sorted(change for trace, time in list_verdict_times(history) if time
                     for change in ((history.acknowledgement_times[trace["id"]], 1), (time, -1)))
    peak_count = max(itertools.accumulate(delta for _, delta in changes))
    yield None if peak_count >= PEAK_TRACE_COUNT else f"at most {peak_count} traces ran at once, expected {PEAK_TRACE_COUNT}"


def check_upgrade(history: History) -> Results:
    """Traces ran across each restart of the upgrade, and those of the last release and of this one both got verdicts."""
    for fault in history.faults:
        has_trace = any(time and history.acknowledgement_times[trace["id"]] < fault.start and fault.end < time for trace, time in list_verdict_times(history))
        yield None if has_trace else f"no trace ran across the restart of {fault.keys}"
    versions = {trace["evidence"].get("format_version") for trace in history.list_decided_traces() if "evidence" in trace}
    yield None if len(versions) == 2 else f"the evidence has the format versions {versions}, expected one for each release"


def list_series(samples: list[Json]) -> Iterator[tuple[str, str, list[float], list[float]]]:
    """Yields the node, the name, the values and the median of each of PART_COUNT parts, for each series that is not all 0."""
    for node, name in sorted({(node, name) for sample in samples for node, values in sample["nodes"].items() for name in values}):
        values = [sample["nodes"][node][name] for sample in samples if name in sample["nodes"].get(node, {})]
        if max(values) and len(values) >= PART_COUNT:
            bounds = [math.floor(len(values) * part / PART_COUNT) for part in range(PART_COUNT + 1)]
            yield node, name, values, [statistics.median(values[start:end]) for start, end in zip(bounds, bounds[1:])]


def check_sample_coverage(history: History) -> Results:
    """The samples of the resources cover the whole load."""
    start, end = min(history.acknowledgement_times.values()), max(history.acknowledgement_times.values())
    for earlier, later in itertools.pairwise(sorted([start, end, *(sample["time"] for sample in history.entries["sample"])])):
        yield f"no sample from {earlier:.0f} to {later:.0f}" if later - earlier > MAX_SAMPLE_GAP else None


def check_resources(history: History) -> Results:
    """No series grows from the second part of the run, when the store is full, to the last."""
    for node, name, _, medians in list_series(history.entries["sample"]):
        if name not in UNCHECKED_SERIES:
            limit = medians[1] * MAX_GROWTH_FACTOR + GROWTH_ALLOWANCES.get(name, COUNT_GROWTH_ALLOWANCE)
            yield f"{name} of {node} has the medians {medians}, and the limit is {limit}" if medians[-1] > limit else None
