"""What a token that is limited to one tenant can see and do, and when a token expires."""

import json
import time

from .api import ENVELOPE, Client
from .checks_list import list_sites
from .deployment import Deployment
from .guards import TRACE_SERVICE, record_expectation
from .record import Json, RecordWriter

TOKEN_VALIDITY = 6


def exercise_tenant_limits(record: RecordWriter, deployment: Deployment, admin: Client, own: tuple[str, Json], other: tuple[str, Json]) -> None:
    """own and other are the names and requests of flows of two tenants. The other tenant's flow must lose packets."""
    server = admin.servers[0]

    def create_trace(name: str, request: Json) -> Json:
        key = f"{name}#tenant"
        body = {"idempotency_key": key, "request": {**request, "note": key, "packet_cap": 20}}
        trace_id = admin.call_with_retries("CreateTrace", body)[1]["trace"]["id"]
        return dict(admin.call_with_retries("GetTrace", {"id": trace_id, "wait": "60s"}, timeout=65)[1]["trace"])

    def call(token: str, method: str, request: Json, service: str = "TraceService") -> tuple[int, str]:
        status, _, body = admin.post(server, f"/hoptrace.v1.{service}/{method}", json.dumps(request).encode(), headers={"Authorization": f"Bearer {token}"})
        return status, body.decode()

    own_trace, other_trace = create_trace(*own), create_trace(*other)
    token = deployment.create_token("portal", "tracer", "--tenant", own_trace["tenant"])
    expiring_token = deployment.create_token("visitor", "viewer", "--validity", f"{TOKEN_VALIDITY}s")
    time.sleep(2)
    record_expectation(record, "a token before its expiry", call(expiring_token, "GetStatus", {})[0], 200)
    for method in ("GetTrace", "CancelTrace"):
        record_expectation(record, f"{method} of the own and of another tenant's trace",
                           [call(token, method, {"id": trace["id"]})[0] for trace in (own_trace, other_trace)], [200, 404])
    envelope = json.dumps({"id": other_trace["id"]}).encode()
    stream = admin.post(server, TRACE_SERVICE + "WatchTrace", ENVELOPE.pack(0, len(envelope)) + envelope,
                        headers={"Authorization": f"Bearer {token}", "Content-Type": "application/connect+json"})[2]
    record_expectation(record, "a watch of another tenant's trace", [b'"not_found"' in stream, b'"verdict"' in stream], [True, False])
    for method in ("GetVM", "CreateTrace"):
        responses = [call(token, method, {"vm": vm}, "InventoryService") if method == "GetVM" else call(token, method, {"request": {**other[1], "vm": vm}})
                     for vm in (other[1]["vm"], "vm-absent")]
        record_expectation(record, f"{method} of another tenant's VM is that of an absent one",
                           [responses[0][0], responses[0][1].replace(other[1]["vm"], "vm-absent")], list(responses[1]))
    by_address = {"request": {"tenant": other_trace["tenant"], "flow": other[1]["flow"]}}
    record_expectation(record, "a trace by another tenant's address", call(token, "CreateTrace", by_address)[0], 400)
    incidents = admin.call_with_retries("ListIncidents", {"limit": 1000})[1]["incidents"]
    queries: list[Json] = [
        {}, {"tenant": other_trace["tenant"]}, {"vm": other[1]["vm"]}, {"note": "tenant"}, {"outcome": other_trace["verdict"]["outcome"]},
        {"switch_id": list_sites(other_trace)[0]["switch_id"]}, *({"incident_key": incident["key"]} for incident in incidents)]
    own_traces = json.loads(call(token, "ListTraces", {"page_size": 1000})[1])["traces"]
    for query in queries:
        traces = json.loads(call(token, "ListTraces", {**query, "page_size": 1000})[1]).get("traces", [])
        record_expectation(record, f"other tenants in the list {query}", sorted({trace["tenant"] for trace in traces} - {own_trace["tenant"]}), [])
    own_incidents = json.loads(call(token, "ListIncidents", {"limit": 1000})[1]).get("incidents", [])
    record_expectation(record, "the packets in a tenant's incidents", sum(incident.get("site", {}).get("packet_count", 0) for incident in own_incidents),
                       sum(site.get("packet_count", 0) + site.get("unmarked_packet_count", 0) for trace in own_traces for site in list_sites(trace)))
    time.sleep(TOKEN_VALIDITY)
    record_expectation(record, "a token after its expiry", call(expiring_token, "GetStatus", {})[0], 401)
