"""Checks of what clients saw. Every check yields, for each item that it examined, None or the violation."""

import collections
import itertools
import math
import re
from collections.abc import Iterable

from .history import History, Results, parse_time
from .record import Json

EXPECTED_STATUSES = (0, 200, 404, 409, 429, 503)
# In seconds. A segment expires up to a minute late, and a fault can stop the controller that removes it.
MAX_EXPIRY_DELAY, ARCHIVE_DELAY = 60 + 30, 5
CONCLUSION_FIELDS = {"outcome", "cause", "loss_sites", "lost_count"}
EXPECTED_LAB_MESSAGE = re.compile(r" *[\d.]+s  \S+-\d+(: .*| ends| ended under its fault, and is restarted)")


def check_one_verdict(history: History) -> Results:
    """Each acknowledged trace has exactly one verdict, and finishes."""
    for trace_id in history.acknowledgement_times:
        verdict_count = len({read.verdict_digest for read in history.reads[trace_id]} - {None})
        if verdict_count != 1:
            yield f"{trace_id} has {verdict_count} verdicts"
        else:
            yield None if any(read.is_finished for read in history.reads[trace_id]) else f"{trace_id} never finished its attachment"


def check_durability(history: History) -> Results:
    """An acknowledged trace is found by every read, and by the final list, until its retention ends."""
    retention = history.setup.get("retention", math.inf)
    listed_ids = {trace_id for entry in history.entries["final_list"] for trace_id, _ in entry["traces"]}
    for trace_id, time in history.acknowledgement_times.items():
        if any(time < start < time + retention for start, _ in history.not_found_times[trace_id]):
            yield f"{trace_id} was not found after its acknowledgement"
        else:
            yield None if trace_id in listed_ids or retention < math.inf else f"{trace_id} is not in the final list"


def check_retention(history: History) -> Results:
    """A trace is found until the retention after its verdict has passed, and is gone MAX_EXPIRY_DELAY later."""
    retention = history.setup["retention"]
    for trace_id in history.acknowledgement_times:
        if verdict_time := history.traces[trace_id].get("verdict_time"):
            expiry_time = parse_time(verdict_time) + retention
            if early_times := [end for _, end in history.not_found_times[trace_id] if end < expiry_time]:
                yield f"{trace_id} was not found {expiry_time - min(early_times):.1f} s before the end of its retention"
            elif any(read.start > expiry_time + MAX_EXPIRY_DELAY for read in history.reads[trace_id]):
                yield f"{trace_id} was still found {MAX_EXPIRY_DELAY} s after its retention"
            elif history.not_found_times[trace_id]:
                yield None


def check_repeated_keys(history: History) -> Results:
    """A key that is repeated after its trace has finished, and so has moved to the archive, still gives that trace."""
    for trace_id, trace in history.traces.items():
        key = trace["request"]["note"]
        archive_time = min((read.end for read in history.reads[trace_id] if read.is_finished), default=math.inf) + ARCHIVE_DELAY
        if any(attempt.start > archive_time and attempt.status == 200 for attempt in history.create_attempts[key]):
            yield None if history.ids_by_key[key] == {trace_id} else f"key {key} gave {sorted(history.ids_by_key[key])} after {trace_id} was archived"


def check_idempotency(history: History) -> Results:
    """One key gives one trace, and no two traces have one tag. The note of a trace is its key."""
    ids_by_key, ids_by_tag = collections.defaultdict(set), collections.defaultdict(set)
    for trace_id, trace in history.traces.items():
        ids_by_key[trace["request"]["note"]].add(trace_id)
        ids_by_tag[trace["tag"]].add(trace_id)
    for key, trace_ids in itertools.chain(ids_by_key.items(), history.ids_by_key.items(), ids_by_tag.items()):
        yield None if len(trace_ids) == 1 else f"key or tag {key} has the traces {sorted(trace_ids)}"


def check_immutability(history: History) -> Results:
    """All reads of a trace agree on its request, its verdict and its evidence."""
    for trace_id, reads in history.reads.items():
        changed = [name for name in ("identity_digest", "verdict_digest", "evidence_digest") if len({getattr(read, name) for read in reads} - {None}) > 1]
        yield f"reads of {trace_id} differ in {changed}" if changed else None


def check_read_order(history: History) -> Results:
    """A read shows all that any read showed which ended before it started."""
    for trace_id, reads in history.reads.items():
        for later in reads:
            violation = None
            for earlier in reads:
                if earlier.end < later.start and (
                        earlier.verdict_digest and not later.verdict_digest
                        or later.method == "GetTrace" and (earlier.late_record_count > later.late_record_count or earlier.is_finished > later.is_finished)):
                    violation = f"{trace_id}: {later} shows less than {earlier}"
            yield violation


def list_sequences(batch: Json) -> list[int]:
    return list(itertools.accumulate(batch.get("sequence_deltas", [])))


def expand_ranges(ranges: Iterable[Json]) -> set[int]:
    return {number for item in ranges for number in range(item.get("first", 0), item.get("first", 0) + item.get("count", 0))}


def check_late_records(history: History) -> Results:
    """A late record is attached once, is not also in the evidence, is counted, and is never removed."""
    for trace_id, trace in history.traces.items():
        if not trace.get("late_records"):
            continue
        late = [(item["switch_id"], item["batch"]["epoch"], sequence) for item in trace["late_records"] for sequence in list_sequences(item["batch"])]
        judged = {(epoch["switch_id"], epoch["epoch"], sequence)
                  for epoch in trace["evidence"].get("epochs", []) for sequence in expand_ranges(epoch.get("sequences", []))}
        reads = [read for read in history.reads[trace_id] if read.late_digests is not None]
        if len(late) != len(set(late)) or judged.intersection(late):
            yield f"{trace_id} has a record twice"
        elif len(late) != trace.get("late_record_count", 0):
            yield f"{trace_id} has {len(late)} late records, and late_record_count is {trace.get('late_record_count', 0)}"
        elif any(earlier.end < later.start and (set(earlier.late_digests or []) - set(later.late_digests or [])
                                                or earlier.is_finished and earlier.late_digests != later.late_digests)
                 for earlier in reads for later in reads):
            yield f"{trace_id} lost a late record, or gained one after attachment_finished"
        else:
            yield None


def check_refusals(history: History) -> Results:
    """A refusal has a retry delay. Its key has no trace if all attempts were refused, or if the last one declared the unanswered ones."""
    notes = {trace["request"]["note"] for trace in history.traces.values()}
    for key, attempts in history.create_attempts.items():
        refusals = [attempt for attempt in attempts if attempt.status == 429]
        if not all((refusal.retry_after or "").isdigit() for refusal in refusals):
            yield f"key {key} was refused without Retry-After"
        elif refusals == attempts or attempts[-1].status == 429 and attempts[-1].earlier_attempts == "some_unanswered":
            yield f"refused key {key} has a trace: {attempts}" if key in notes else None


def check_statuses(history: History) -> Results:
    """Valid requests get only the documented statuses."""
    for method, status in history.status_counts:
        yield None if status in EXPECTED_STATUSES else f"{method} returned {status}: {history.error_examples[method, status]}"


def check_watches(history: History) -> Results:
    """A stream ends without an error exactly after its one verdict, fails only as unavailable, and its progress has no conclusion."""
    for watch in history.entries["watch"]:
        trailer, has_verdicts = watch["trailer"], watch["has_verdicts"]
        is_end_wrong = trailer is not None and (trailer["error"]["code"] != "unavailable" if "error" in trailer else not any(has_verdicts))
        is_wrong = is_end_wrong or any(has_verdicts[:-1]) or CONCLUSION_FIELDS.intersection(watch["progress_fields"])
        yield f"the stream {watch} is wrong" if is_wrong else None


def has_leading_site(verdict: Json) -> bool:
    """Reports whether verdict has proven losses, and they are at least a tenth of every unproven group of packets that a switch has seen.

    Unverified marks on a link with a proven loss are no group of their own.
    """
    directions = verdict.get("directions", [])
    sites = [site for direction in directions for site in direction.get("loss_sites", [])]
    lost_count = sum(site.get("packet_count", 0) for site in sites)
    unproven_counts = [cause.get("packet_count", 0) for direction in directions for cause in direction.get("uncertainties", [])
                       if "last_seen_switch_id" in cause and not any(
                           (cause.get("reason"), site["kind"], site["switch_id"], site.get("previous_switch_id"))
                           == ("mark_unverified", "before_hop", cause.get("switch_id"), cause["last_seen_switch_id"])
                           for site in direction.get("loss_sites", []))]
    return bool(sites and 10 * lost_count >= max(unproven_counts, default=0))


def check_inconclusive_reasons(history: History) -> Results:
    """An inconclusive verdict has a reason, and lists sites only beside a far larger unproven group. Only a cancelled trace ends as cancelled."""
    for trace in history.list_decided_traces():
        verdict = trace["verdict"]
        has_site = has_leading_site(verdict)
        if (verdict["outcome"] == "inconclusive") != ("reason" in verdict) or (verdict["outcome"] in ("dropped", "denied")) != has_site:
            yield f"{trace['id']} has outcome {verdict['outcome']}, reason {verdict.get('reason')} and has_leading_site {has_site}"
        elif verdict["end_cause"] == "cancel_requested" and trace["id"] not in history.cancelled_ids:
            yield f"{trace['id']} ended as cancelled, and nobody cancelled it"
        else:
            yield None


def check_expectations(history: History) -> Results:
    """Each step of the operator's run had its expected result."""
    for entry in history.entries["expectation"]:
        yield None if entry["actual"] == entry["expected"] else f"{entry['step']}: got {entry['actual']!r}, expected {entry['expected']!r}"


def check_lab_health(history: History) -> Results:
    """Every fault was applied, no node crashed by itself or contained a panic, and no trace rule is left."""
    for entry in history.entries["fault"]:
        yield f"{entry['definition']} failed: {entry['output']}" if entry["exit_code"] else None
    for entry in history.entries["lab_exit"]:
        problems = [line for line in entry["log"].partition("Ctrl-C stops everything.\n")[2].splitlines() if not EXPECTED_LAB_MESSAGE.fullmatch(line)]
        yield f"the lab exited with {entry['exit_code']}: {problems}" if entry["exit_code"] or problems else None
        yield from (f"a node has panicked: {panic}" for panic in entry.get("panics", []))
    for entry in history.entries["final_status"]:
        rule_count = entry["status"]["switches"]["agents"]["trace_rule_count"]
        yield f"{rule_count} trace rules are left" if rule_count else None
