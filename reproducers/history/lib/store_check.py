#!/usr/bin/env python3
"""Checks records of store_load.py against the promises that a client can observe. Exits 1 if any check has a violation."""

import bisect
import collections
import datetime
import json
import math
import sys

INDETERMINATE_CODES = ("no_response", "unavailable")
examined_counts, violations = collections.Counter(), collections.defaultdict(list)


def check(name, holds, *detail):
    examined_counts[name] += 1
    if not holds:
        violations[name].append(detail)


def parse_time(text):
    return datetime.datetime.fromisoformat(text[:19] + "+00:00").timestamp() + float("0" + text[19:-1])


class History:
    def __init__(self, path):
        self.events = collections.defaultdict(list)
        with open(path) as lines:
            for event in map(json.loads, lines):
                self.events[event["kind"]].append(event)
        self.origin = self.events["setup"][0]["time"]
        self.traces = {trace["id"]: trace for trace in max(self.events["final"], key=lambda final: len(final["traces"]))["traces"]}
        self.observations = collections.defaultdict(list)
        for event in self.events["create"] + self.events["read"]:
            if event["trace"]:
                self.observations[event["trace"]["id"]].append((event["start"], event["end"], event["trace"]))
        for event in self.events["stream"]:
            for trace in event["traces"]:
                self.observations[trace["id"]].append((-math.inf, event["end"], trace))
        for event in self.events["watch"] + self.events["webhook"]:
            if event["trace"]:
                self.observations[event["trace"]["id"]].append((-math.inf, event.get("end", event.get("time")), event["trace"]))
        self.known_times = {trace_id: min(end for _, end, _ in seen) for trace_id, seen in self.observations.items()}
        self.decided_times = {trace_id: min([end for _, end, trace in seen if "verdict" in trace], default=math.inf) for trace_id, seen in self.observations.items()}

    def describe_faults(self, start, end, margin=6):
        return [f"{fault['start'] - self.origin:.1f}-{fault['end'] - self.origin:.1f} {fault['definition']}" for fault in self.events["fault"] if fault["start"] <= end and start <= fault["end"] + margin]


def check_submissions(history):
    ids_by_note, events_by_key = collections.defaultdict(set), collections.defaultdict(list)
    for trace in history.traces.values():
        ids_by_note[trace["note"]].add(trace["id"])
    for note, trace_ids in ids_by_note.items():
        check("one trace for a submission", len(trace_ids) == 1 and note != "conflict", note, trace_ids)
    for event in history.events["create"]:
        allowed = ("already_exists",) if event["note"] == "conflict" else ("ok", "resource_exhausted")
        check("codes of creations", event["code"] in allowed + INDETERMINATE_CODES, event)
        if event["trace"]:
            check("an acknowledged trace stays", ids_by_note[event["note"]] == {event["trace"]["id"]}, event)
        if event["code"] == "resource_exhausted" and (not event["key"] or event["earlier"] == "some_unanswered"):
            check("no trace after a final refusal", not ids_by_note[event["note"]], event)
        if event["key"] and event["note"] != "conflict":
            events_by_key[event["key"]].append(event)
    for events in events_by_key.values():
        accepted = [event for event in events if event["trace"]]
        check("at most one answer without is_repeated", sum(not event["is_repeated"] for event in accepted) <= 1, accepted)
        for event in events:
            if event["code"] == "resource_exhausted" and event["earlier"] != "none_accepted":
                check("a known key is not refused", not any(other["end"] < event["start"] for other in accepted), event)


def check_traces(history):
    for final in history.events["final"]:
        check("all controllers list the same traces", final["code"] == "ok" and {trace["id"]: trace.get("verdict") for trace in final["traces"]}
              == {trace_id: trace.get("verdict") for trace_id, trace in history.traces.items()}, final["server"], final["code"], final.get("message"))
        times = [parse_time(trace["submit_time"]) for trace in final["traces"]]
        check("newest first within a second", max((later - earlier for earlier, later in zip(times, times[1:])), default=0) < 1.3, final["server"])
    for trace_id, seen in history.observations.items():
        final = history.traces.get(trace_id, {})
        check("immutability", all(trace["request"] == final.get("request") and trace.get("verdict", final.get("verdict")) == final.get("verdict") for _, _, trace in seen), trace_id)
        for start, _, trace in seen:
            check("linearizable verdicts", "verdict" in trace or start <= history.decided_times[trace_id], trace_id)
            check("attachment does not go back", not any(end < start and other.get("is_finished") and not trace.get("is_finished") for _, end, other in seen), trace_id)
    for event in history.events["read"] + history.events["watch"] + history.events["other"] + history.events["incidents"]:
        check("codes of reads", event["code"] in ("ok",) + INDETERMINATE_CODES, event)
    for event in history.events["watch"]:
        check("WatchTrace ends with the verdict", event["code"] != "ok" or "verdict" in event["trace"], event)
    cancelled_ids = {event["id"] for event in history.events["read"] if event["method"] == "CancelTrace"}
    for trace in history.traces.values():
        check("a verdict with wording", "verdict" in trace and trace["has_wording"], trace)
        if "verdict" not in trace:
            continue
        start, end = parse_time(trace["submit_time"]), parse_time(trace["verdict_time"])
        due_time = start + float(trace["deadline"][:-1])
        faults = [fault for fault in history.events["fault"] if fault["start"] <= end and start <= fault["end"] + 6]
        check("by the deadline", end <= max([due_time + 2] + [max(due_time, fault["end"]) + 15 for fault in faults]), trace, history.describe_faults(start, end))
        check("cancelled only on request", trace["reason"] != "cancelled" or trace["id"] in cancelled_ids, trace)
        flow_name = trace["note"].split()[-1]
        expected = "inconclusive" if flow_name == "idle" else ["no_loss", "no_loss", "dropped", "denied", "dropped"][int(flow_name[5:]) % 5]
        check("the outcome is true", trace["outcome"] in (expected, "inconclusive"), trace)
        check("the reason has a cause", trace["reason"] in (None, "cancelled") or trace["reason"] == "no_traffic" and flow_name == "idle"
              or "competing" in trace["summary"] or trace["reason"] in ("tracer_unavailable", "sample_incomplete") and faults, trace, history.describe_faults(start, end))
    for listing in history.events["listing"]:
        filters, listed = listing["filters"], {trace["id"]: trace for trace in listing["traces"]}
        required_ids = {trace_id for trace_id, trace in history.traces.items() if history.known_times.get(trace_id, math.inf) < listing["start"] and filters.get("vm", trace["vm"]) == trace["vm"]
                        and ("outcome" not in filters or trace["outcome"] == filters["outcome"] and history.decided_times[trace_id] < listing["start"])
                        and not (filters.get("running_only") and parse_time(trace["verdict_time"]) < listing["end"])}
        check("lists skip and repeat nothing", required_ids <= set(listed) and len(listed) == len(listing["traces"]) and not listing["omitted"], filters, required_ids - set(listed))
        check("linearizable lists", all(trace["has_verdict"] or listing["start"] <= history.decided_times.get(trace_id, math.inf) for trace_id, trace in listed.items()), filters)
    lower_times, upper_times = collections.defaultdict(list), collections.defaultdict(list)
    for trace in history.traces.values():
        for site in trace["sites"]:
            bisect.insort(lower_times[site], history.decided_times.get(trace["id"], math.inf))
            bisect.insort(upper_times[site], parse_time(trace["verdict_time"]))
    for event in history.events["incidents"]:
        for site in lower_times if event["code"] == "ok" else []:
            bounds = bisect.bisect(lower_times[site], event["start"]), bisect.bisect(upper_times[site], event["end"])
            check("incidents count the verdicts", bounds[0] <= event["counts"].get(site, 0) <= bounds[1], event, site, bounds)


def check_feeds(history):
    for name in {event["name"] for event in history.events["stream"]}:
        events = [event for event in history.events["stream"] if event["name"] == name]
        expected_ids = {trace_id for trace_id, trace in history.traces.items() if events[0]["filters"].get("tenant", trace["tenant"]) == trace["tenant"]}
        received_ids = {trace["id"] for event in events for trace in event["traces"]}
        check("a stream skips nothing", received_ids == expected_ids, name, len(expected_ids - received_ids), len(received_ids - expected_ids))
        for event in events:
            check("codes and omissions of streams", event["code"] in (None,) + INDETERMINATE_CODES and not event["omitted"] and all("verdict" in trace for trace in event["traces"]), event)
            check("a message every 2 s", event["end"] - event["start"] < 2.2 or history.describe_faults(event["start"], event["end"]),
                  name, event["server"], event["start"] - history.origin, event["end"] - event["start"])
    for path, outcome in (("/all", None), ("/flaky", "denied")):
        events = [event for event in history.events["webhook"] if event["path"] == path]
        received_ids = {event["trace"]["id"] for event in events if event["trace"] and event["status"] == 200}
        expected_ids = {trace_id for trace_id, trace in history.traces.items() if outcome in (None, trace["outcome"])}
        check("a webhook gets every verdict", received_ids == expected_ids, path, len(expected_ids - received_ids), len(received_ids - expected_ids))
        check("signatures and IDs", all(event["is_signed"] and event["type"] != "verdicts_omitted" and (not event["trace"] or event["id"].endswith(event["trace"]["id"])) for event in events), path)
        ids_by_key = collections.defaultdict(set)
        for event in events:
            if event["incident"]:
                ids_by_key[event["incident"].get("key")].add(event["id"])
        check("an incident is sent under one ID", len(ids_by_key) >= 3 and all(len(ids) == 1 for ids in ids_by_key.values()), path, ids_by_key)


def check_inventory(history):
    writes_by_vm = collections.defaultdict(dict)
    for write in history.events["register_write"]:
        writes_by_vm[write["vm"]][write["value"]] = write
        check("codes of updates", write["code"] in ("ok", "aborted", "resource_exhausted") + INDETERMINATE_CODES, write)
    for vm, writes in writes_by_vm.items():
        reads = [read for read in history.events["register_read"] if read["vm"] == vm and read["code"] not in INDETERMINATE_CODES]
        writes[0] = {"value": 0, "expected": None, "start": 0, "end": 0, "code": "ok"}
        # For each applied value, the time by which it was applied, and the latest time after which it was still current.
        applied_times = {value: write["end"] for value, write in writes.items() if write["code"] == "ok"}
        current_times = {value: write["start"] for value, write in writes.items()}
        for read in reads:
            check("updates are atomic", len(set(read["values"])) == 1, read)
            for value in read["values"][:1]:
                check("a refused update is never read", writes[value]["code"] not in ("aborted", "resource_exhausted"), read, writes[value])
                applied_times[value], current_times[value] = min(applied_times.get(value, math.inf), read["end"]), max(current_times[value], read["start"])
        ordered = sorted(applied_times, key=applied_times.get)
        for index, value in enumerate(ordered):
            for later in ordered[index + 1:index + 50]:
                check("linearizable inventory", not (applied_times[value] < current_times[later] and applied_times[later] < current_times[value]), writes[value], writes[later])
        successors = collections.defaultdict(list)
        for value in ordered:
            successors[writes[value]["expected"]].append(writes[value])
        for write in writes.values():
            if write["expected"] is not None:
                check("one update for an expected value", len(successors[write["expected"]]) <= 1, successors[write["expected"]])
                check("an abort has a cause", write["code"] != "aborted" or any(other["start"] < write["end"] for other in successors[write["expected"]]), write)
    setup = history.events["setup"][0]
    for export in history.events["export"]:
        check("an export is one version", export["live_count"] == 2 * setup["register_count"] and export["imported_value_count"] <= 1 and export["imported_count"] in (0, setup["imported_count"]), export)


def print_gaps(history, label, times, min_gap):
    times = sorted(times)
    for earlier, later in zip(times, times[1:]):
        if later - earlier > min_gap and earlier < history.origin + history.events["setup"][0]["arguments"]["duration"]:
            print(f"  {label}: none for {later - earlier:.1f} s from {earlier - history.origin:.1f};", history.describe_faults(earlier, later, 3))


def main():
    for path in sys.argv[1:]:
        history = History(path)
        for check_part in (check_submissions, check_traces, check_feeds, check_inventory):
            check_part(history)
        check("clients and nodes run", not history.events["client_error"] and not history.events["status"][0]["crashes"], history.events["client_error"][:1], history.events["status"][0]["crashes"][:2])
        print(f"{path}: {len(history.traces)} traces;", {kind: len(events) for kind, events in history.events.items()})
        print(" ", dict(collections.Counter(f"{trace['outcome']}/{trace['reason']}" for trace in history.traces.values())), dict(collections.Counter(event["code"] for event in history.events["create"])))
        print_gaps(history, "acknowledgements", [event["end"] for event in history.events["create"] if event["trace"] and not event["is_repeated"]], 5.5)
        print_gaps(history, "verdicts", [parse_time(trace["verdict_time"]) for trace in history.traces.values() if "verdict" in trace], 6)
        print_gaps(history, "updates", [event["end"] for event in history.events["register_write"] if event["code"] == "ok"], 6)
        print_gaps(history, "webhook events", [event["time"] for event in history.events["webhook"] if event["path"] == "/all" and event["trace"]], 11)
    print(f"{sum(examined_counts.values())} examined by {len(examined_counts)} checks")
    for name, details in sorted(violations.items()):
        print(f"FAIL {name}: {len(details)} of {examined_counts[name]}")
        for detail in details[:3]:
            print("      ", str(detail)[:900])
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
