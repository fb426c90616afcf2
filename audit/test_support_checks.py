"""The checks of webhooks, vague traces, drop histories, the customer's line and limited tokens."""

import base64
import hmac
import json
from typing import Any

from histories import FLOW, CheckTestCase, build_fault, build_site_verdict, build_trace, encode_bitmap, format_time
from hoptrace_audit import checks_support, checks_webhooks
from hoptrace_audit.record import Json

SECRET = b"secret"
TRACES = [*build_trace(name="a", tenant="x"), *build_trace({"outcome": "denied"}, name="b", tenant="y")]
VERDICTS: dict[str, Json] = {"a": TRACES[2]["response"]["trace"], "b": TRACES[5]["response"]["trace"]}


def build_webhook(name: str = "hook", **filters: Any) -> Json:
    return {"kind": "webhook", "name": name, "secret": base64.b64encode(SECRET).decode(), **filters}


def build_request(event: Json, event_id: str = "1", secret: bytes = SECRET, **fields: Any) -> Json:
    body = json.dumps(event)
    signature = base64.b64encode(hmac.digest(secret, f"{event_id}.6.{body}".encode(), "sha256")).decode()
    return {"kind": "webhook_request", "name": "hook", "time": 6.5, "status": 200, "body": body, "id": event_id, "timestamp": "6",
            "signature": f"v1,{signature}", **fields}


def build_delivery(trace_id: str, changes: Json | None = None, **fields: Any) -> Json:
    return build_request({"type": "verdict", "trace": {**VERDICTS[trace_id], **(changes or {})}}, fields.pop("event_id", trace_id), **fields)


class WebhookChecksTest(CheckTestCase):
    def test_signatures(self) -> None:
        first = [build_webhook(), build_delivery("a")]
        self.assert_results(checks_webhooks.check_webhook_signatures, {"repeated": [*first, build_delivery("a"), build_delivery("b")]}, {
            "another secret": [*first, build_delivery("b", secret=b"other")], "an old time": [*first, build_delivery("b", time=60)],
            "a new ID": [*first, build_delivery("a", event_id="c")], "a shared ID": [*first, build_delivery("b", event_id="a")]})

    def test_verdicts(self) -> None:
        first, second = [*TRACES, build_delivery("a")], build_delivery("b")
        self.assert_results(checks_webhooks.check_webhook_verdicts, {
            "retried": [build_webhook(), *first, build_delivery("b", status=503), second], "a tenant": [build_webhook(tenants=["x"]), *first],
            "an outcome": [build_webhook(outcomes=["no_loss"]), *first],
        }, {
            "skipped": [build_webhook(), *first], "not retried": [build_webhook(), *first, build_delivery("b", status=503)],
            "another tenant": [build_webhook(tenants=["x"]), *first, second], "another outcome": [build_webhook(outcomes=["no_loss"]), *first, second],
            "changed": [build_webhook(), *first, build_delivery("b", {"summary": "other"})],
            "evidence": [build_webhook(), *first, build_delivery("b", {"evidence": {}})],
            "an omission": [build_webhook(), *first, second, build_request({"type": "verdicts_omitted"})]})

    def test_incidents(self) -> None:
        def build_entries(switch_id: str, trace_count: int) -> list[Json]:
            return [build_webhook(), {"kind": "grouped_incidents", "incidents": [{"site": {"switch_id": "host-1"}, "trace_count": 9}]},
                    build_request({"type": "incident", "incident": {"site": {"switch_id": switch_id}, "trace_count": trace_count}})]

        self.assert_results(checks_webhooks.check_webhook_incidents, {"sent": build_entries("host-1", 3)},
                            {"too early": build_entries("host-1", 2), "not sent": build_entries("host-2", 3)})

    def test_stalled_webhook(self) -> None:
        request = build_delivery("a", name="stalled", status=0)
        self.assert_results(checks_webhooks.check_stalled_webhook, {"retried": [*TRACES, request, request]},
                            {"not retried": [*TRACES, request], "delayed": [*build_trace(verdict_time=15), request, request]})


class SupportChecksTest(CheckTestCase):
    def test_customer_lines(self) -> None:
        def build_entries(line: str, outcome: str = "inconclusive") -> list[Json]:
            return build_trace({"outcome": outcome}, lead={"customer": line})

        self.assert_results(checks_support.check_customer_lines, {"no loss": build_entries("We found no loss.", "no_loss")}, {
            "absent": build_trace(), "a switch": build_entries("See router-1."), "a rule": build_entries("See sg-audit."),
            "an all-clear": build_entries("We found no loss."), "an unproven loss": build_entries("We confirmed packet loss."),
        }, flows=[{**FLOW, "faults": [{"rule_group": "sg-audit"}]}])

    def test_vague_traces(self) -> None:
        flow: Json = {"source_address": "10.0.0.1", "destination_address": "10.0.0.2", "destination_port": 443}

        def build_entries(*protocols: str, tenant: str = "flow", first_hop_fault: str = "restart switch=host-1") -> list[Json]:
            """Of two lost packets, one lacks the record of its first hop."""
            verdict = build_site_verdict("at_hop", "host-1", "router-1")
            verdict["directions"][0]["lost_flows"] = [{"flow": {**flow, "protocol": protocol}, "lost_count": 1} for protocol in protocols]
            verdict["directions"][0]["packet_groups"] = [{"fate": "lost", "packet_ids": encode_bitmap([0, 1])}]
            trails = [{"packet_ids": encode_bitmap([index]), "steps": [{"event_index": index, "first_time": 0}]} for index in (0, 1)]
            calls = build_trace(verdict, tenant=tenant, evidence={"trails": trails, "events": [{}, {"hop_index": 1}], "epochs": [{}]})
            calls[0]["response"]["trace"]["request"]["nic"] = "eth0"
            return [*calls, build_fault(first_hop_fault, 1)]

        self.assert_results(checks_support.check_vague_traces, {"the lossy flow": build_entries("udp")}, {
            "a healthy flow": build_entries("tcp"), "no flow": build_entries(), "another tenant": build_entries("udp", tenant="other"),
            "a healthy first hop without a record": build_entries("udp", first_hop_fault="restart switch=router-3"),
        }, flows=[{**FLOW, "lossy_protocols": ["udp"]}], status={"requests": {"flow": {"vm": "vm-1", "nic": "eth0", "flow": flow}}})

    def test_drop_histories(self) -> None:
        def build_entries(count: int, gap_end: float, port: str = "vm-2/eth0", start: float = 0) -> list[Json]:
            """The guests lose one packet a second from time 10 on, and the history is read at time 50."""
            drops = {"switch_id": "host-2", "port": port, "start_time": format_time(start), "end_time": format_time(60),
                     "series": [{"minute_indexes": [0], "packet_counts": [str(count)]}],
                     "gaps": [{"start_time": format_time(start), "end_time": format_time(gap_end)}]}
            return [{"kind": "guest_packets", "flow": "flow", "direction": "forward", "all_lost_times": list(range(10, 50))},
                    {"kind": "drops", "request": {"since": format_time(0)}, "start": 50, "end": 50.1, "response": {"histories": [drops]}}]

        setup: Json = {"flows": [{**FLOW, "faults": [{"kind": "acl_deny", "hop": 3, "direction": "forward"}]}], "start_time": 5,
                       "ports": {"flow": ["vm-2/eth0"]}}
        restart = build_fault("restart switch=host-2", 30)
        self.assert_results(checks_support.check_drop_counts, {"exact": build_entries(40, 5), "after a gap": build_entries(19, 30)}, {
            "too few": build_entries(39, 5), "too many": build_entries(41, 5), "another port": build_entries(40, 5, "vm-3/eth0")}, **setup)
        self.assert_results(checks_support.check_drop_gaps, {"the start": build_entries(40, 5), "a restart": [restart, *build_entries(19, 30)]}, {
            "before the start": build_entries(40, 1), "before a restart": [restart, *build_entries(19, 5)],
            "a shorter period": build_entries(19, 30, start=20)}, **setup)

    def test_tenant_views(self) -> None:
        def build_entries(vm: str, message: str) -> list[Json]:
            return [{"kind": "tenant_call", "method": "ListDrops", "request": {"vm": vm}, "response": {"message": message}}]

        self.assert_results(checks_support.check_tenant_views, {"its own": build_entries("vm-10", "vm-10/eth0"), "asked for": build_entries("vm-1", "vm-1")}, {
            "a port": build_entries("vm-10", "vm-1/eth0"), "a webhook": [build_webhook(tenants=["x"]), build_delivery("a")]}, foreign_names=["vm-1"])
