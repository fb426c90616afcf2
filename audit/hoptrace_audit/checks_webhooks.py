"""Checks of the requests that the webhooks' destinations got."""

import base64
import collections
import hmac
import json
import math
from collections.abc import Iterator

from .checks_verdict import ARMING_ALLOWANCE
from .history import VERDICT_FIELDS, History, Results, parse_duration, parse_time
from .record import Json
from .webhooks import STALLED_NAME

# In seconds. A paused controller can send a request that it signed before its pause.
MAX_TIMESTAMP_AGE = 15
REQUEST_TIMEOUT = 10
MIN_TRACE_COUNT = 3


def list_events(history: History, name: str, accepted_only: bool = False) -> Iterator[Json]:
    return (json.loads(request["body"]) for request in history.entries["webhook_request"]
            if request["name"] == name and (200 <= request["status"] < 300 or not accepted_only))


def check_webhook_signatures(history: History) -> Results:
    """Each request is signed as Standard Webhooks says, with its destination's secret and a current time. One verdict has one webhook-id."""
    secrets = {webhook["name"]: base64.b64decode(webhook["secret"]) for webhook in history.entries["webhook"]}
    pairs = set()
    for request in history.entries["webhook_request"]:
        digest = hmac.digest(secrets[request["name"]], f"{request['id']}.{request['timestamp']}.{request['body']}".encode(), "sha256")
        is_valid = f"v1,{base64.b64encode(digest).decode()}" in request["signature"].split()
        yield (None if is_valid and 0 <= request["time"] - int(request["timestamp"]) <= MAX_TIMESTAMP_AGE
               else f"{request['id']} to {request['name']} at {request['time']:.0f} has {request['timestamp']} and {request['signature']}")
        if trace := json.loads(request["body"]).get("trace"):
            pairs.add((request["id"], trace["id"]))
    yield None if len(pairs) == len(dict(pairs)) == len({trace_id for _, trace_id in pairs}) else "webhook-id and trace ID do not map one to one"


def check_webhook_verdicts(history: History) -> Results:
    """A destination accepts each matching verdict at least once, and gets no other and no omission. The verdict is that of the API, without evidence."""
    for webhook in history.entries["webhook"]:
        name, tenants, outcomes = webhook["name"], webhook.get("tenants"), webhook.get("outcomes")
        expected_ids = {trace["id"] for trace in history.list_decided_traces()
                        if (not tenants or trace["tenant"] in tenants) and (not outcomes or trace["verdict"]["outcome"] in outcomes)}
        for event in list_events(history, name):
            if event["type"] == "verdict":
                trace = event["trace"]
                is_right = trace["id"] in expected_ids and "evidence" not in trace and (
                    trace.get("is_redacted") or all(trace.get(field) == history.traces[trace["id"]].get(field) for field in VERDICT_FIELDS))
                yield None if is_right else f"{name} got {trace['id']}, which does not match it or differs from the API's"
            elif event["type"] not in webhook.get("events", ["incident"]):
                yield f"{name} got {event}"
        if name != STALLED_NAME:
            accepted_ids = {event["trace"]["id"] for event in list_events(history, name, accepted_only=True) if "trace" in event}
            yield from (None if trace_id in accepted_ids else f"{name} never accepted {trace_id}" for trace_id in expected_ids)


def identify_incident(incident: Json) -> str:
    site, unproven = incident.get("site", {}), incident.get("unproven", {})
    return str(incident.get("common_cause") or [site.get("kind"), site.get("switch_id"), site.get("drop", {}).get("reason"),
                                                unproven.get("reason"), unproven.get("switch_id")])


def check_webhook_incidents(history: History) -> Results:
    """A destination without filters has accepted each incident that has MIN_TRACE_COUNT traces in the end, and none with fewer."""
    for webhook in history.entries["webhook"]:
        if not {"tenants", "events"} & set(webhook) and webhook["name"] != STALLED_NAME:
            sent_counts = {identify_incident(incident): incident.get("trace_count", 0) + incident.get("running_trace_count", 0)
                           for event in list_events(history, webhook["name"], accepted_only=True) if (incident := event.get("incident"))}
            sent_counts |= {identity: 0 for entry in history.entries["grouped_incidents"] for incident in entry["incidents"]
                            if incident.get("trace_count", 0) >= MIN_TRACE_COUNT and (identity := identify_incident(incident)) not in sent_counts}
            for identity, count in sent_counts.items():
                yield None if count >= MIN_TRACE_COUNT else f"{webhook['name']} got the incident {identity} with {count or 'no'} traces"


def check_stalled_webhook(history: History) -> Results:
    """A destination that never answers is retried. Meanwhile, until the first fault, most traces take less than one request's timeout."""
    attempt_counts = collections.Counter(event["trace"]["id"] for event in list_events(history, STALLED_NAME) if "trace" in event)
    yield None if max(attempt_counts.values(), default=0) > 1 else f"{STALLED_NAME} got no verdict twice"
    first_fault_time = min((fault.start for fault in history.faults), default=math.inf)
    delays = sorted(history.get_first_verdict_read_time(trace["id"]) - history.acknowledgement_times[trace["id"]]
                    for trace in history.list_decided_traces() if trace["id"] in history.acknowledgement_times
                    and parse_time(trace["submit_time"]) + parse_duration(trace["request"]["window"]) + ARMING_ALLOWANCE < first_fault_time)
    median = delays[len(delays) // 2] if delays else math.inf
    yield None if median < REQUEST_TIMEOUT else f"the median time from an acknowledgement to a read of the verdict is {median:.1f} s"
