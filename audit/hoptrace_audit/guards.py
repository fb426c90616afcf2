"""Access control, malformed requests and admission, on a running Deployment."""

import contextlib
import gzip
import json
import math
import pathlib
import shutil
import socket
import ssl
import time
from collections.abc import Iterable

from .api import Client
from .deployment import Deployment
from .record import Json, RecordWriter

TRACE_SERVICE = "/hoptrace.v1.TraceService/"
# The client's preface, and an empty SETTINGS frame.
HTTP2_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\4\0\0\0\0\0"
COMMIT_PROTOCOL, AGENT_PROTOCOL = "hoptrace-commit/2", "hoptrace-agent/1"
IDLE_READ_TIMEOUT = 0.2
# The documented 1 s and 30 s, and 2 s for a busy machine.
REVOCATION_TIMEOUT, REQUEST_TIMEOUT = 3, 32
MAX_RUNNING_TRACE_COUNT, MAX_TENANT_TRACE_COUNT = 120, 40
ADMISSION_ARGUMENTS = [f"--max-running-traces={MAX_RUNNING_TRACE_COUNT}", f"--max-running-traces-per-tenant={MAX_TENANT_TRACE_COUNT}"]
LEAST_ROLES = {
    **{f"TraceService/{method}": "viewer" for method in ("GetTrace", "ListTraces", "ListIncidents", "GetStatus", "ListDrops")},
    "TraceService/CreateTraces": "tracer", "InventoryService/ListSwitchTenants": "viewer",
    "TraceService/CreateTrace": "tracer", "TraceService/CancelTrace": "tracer", "InventoryService/GetVM": "viewer",
    "InventoryService/UpdateInventory": "admin", **{f"AdminService/{method}": "admin" for method in ("ListMembers", "AddMember", "RemoveMember")},
    "EnrolmentService/CreateJoinTokens": "admin",
}
LEAST_STREAM_ROLES = {"TraceService/WatchTrace": "viewer", "InventoryService/ImportInventory": "admin", "InventoryService/ExportInventory": "admin",
                      "AdminService/Backup": "admin", "AdminService/Restore": "admin"}
INVALID_FIELDS: list[tuple[str, object]] = [
    ("vm", ""), ("vm", "vm-unknown"), ("vm", "v" * 5000), ("nic", "eth9"), ("flow", {}), ("packet_cap", 1001), ("packet_cap", -1),
    ("packet_cap", 2**32), ("marks_per_second", 1001), ("marks_per_second", 0.001), ("marks_per_second", -1), ("marks_per_second", "NaN"),
    ("marks_per_second", "Infinity"), ("window", "3601s"), ("window", "-1s"), ("window", "315576000000s"), ("deadline", "3901s"),
    ("deadline", "0.5s"), ("deadline", "-5s"), ("directions", 9), ("directions", "sideways"), ("note", "n" * 1025), ("packetcap", 5),
]
INVALID_FLOW_FIELDS = [("protocol", ""), ("protocol", "256"), ("protocol", "quic"), ("source_port", 65536), ("source_address", "10.0.0.256"),
                       ("destination_address", "10.0.0.0/33"), ("destination_address", "name.invalid")]
INVALID_BODIES = {"empty": b"", "truncated": b'{"request": {"vm":', "array": b"[]", "binary": bytes(range(256)),
                  "nested": b'{"request":' + b"[" * 30000, "invalid UTF-8": b'{"idempotency_key": "\xff"}'}


def record_expectation(record: RecordWriter, step: str, actual: object, expected: object) -> None:
    record.append("expectation", step=step, actual=actual, expected=expected)


def exercise_roles(record: RecordWriter, deployment: Deployment, client: Client) -> None:
    """Calls every method with every kind of token. No admitted call has the fields that would change anything."""
    server, roles = client.servers[0], list(deployment.tokens)
    revoked_token = deployment.create_token("former", "admin")
    time.sleep(2)
    status = client.post(server, TRACE_SERVICE + "GetStatus", b"{}", headers={"Authorization": f"Bearer {revoked_token}"})[0]
    record_expectation(record, "a new token", status, 200)
    deployment.run_command("token", "revoke", "--token-file", deployment.directory / "tokens", "--name", "former").check_returncode()
    time.sleep(2)
    callers = {"no token": None, "an empty token": "Bearer ", "a wrong token": f"Bearer {client.token[:-2]}", "a revoked token": f"Bearer {revoked_token}",
               **{role: f"Bearer {token}" for role, token in deployment.tokens.items()}}
    for method, least_role in (LEAST_ROLES | LEAST_STREAM_ROLES).items():
        for caller, authorization in callers.items():
            expected = "unauthenticated" if caller not in roles else "permission_denied" if roles.index(caller) < roles.index(least_role) else "admitted"
            headers, body = {"Authorization": authorization}, b"{}"
            if method in LEAST_STREAM_ROLES:
                if expected == "admitted" and least_role == "admin":  # An empty import would replace the inventory.
                    continue
                headers["Content-Type"], body = "application/connect+json", b"\0\0\0\0\2{}"
            status, _, response = client.post(server, f"/hoptrace.v1.{method}", body, headers=headers)
            codes = [code for code in ("unauthenticated", "permission_denied") if f'"{code}"'.encode() in response]
            record_expectation(record, f"{method} with {caller}", codes[0] if codes else "admitted" if status else "no response", expected)


def connect_listener(address: str, certificate_directory: pathlib.Path | None,
                     protocols: Iterable[str] = ()) -> ssl.SSLSocket:
    """Returns a TLS connection with that client certificate, or with none. By default it offers the protocols of its role."""
    is_collector = certificate_directory is not None and "collector" in certificate_directory.name
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.set_alpn_protocols(protocols or ([COMMIT_PROTOCOL, AGENT_PROTOCOL] if is_collector else ["h2", "http/1.1", AGENT_PROTOCOL]))
    if certificate_directory:
        context.load_cert_chain(certificate_directory / "node.pem", certificate_directory / "node-key.pem")
    host, port = address.split(":")
    return context.wrap_socket(socket.create_connection((host, int(port)), timeout=5))


def is_connection_open(connection: ssl.SSLSocket) -> bool:
    """Reads without sending anything, until the connection ends or IDLE_READ_TIMEOUT has passed."""
    connection.settimeout(IDLE_READ_TIMEOUT)
    deadline = time.monotonic() + IDLE_READ_TIMEOUT
    try:
        while connection.recv(4096):
            if time.monotonic() > deadline:
                return True
    except OSError as error:
        return isinstance(error, TimeoutError)
    return False


def probe_listener(address: str, certificate_directory: pathlib.Path | None) -> bool:
    """Returns whether the server keeps a TLS connection with that client certificate, or with none, open."""
    try:
        with connect_listener(address, certificate_directory) as connection:
            connection.settimeout(2)
            try:
                return bool(connection.recv(1))
            except TimeoutError:
                return True
    except OSError:
        return False


def exercise_revocation(record: RecordWriter, deployment: Deployment, controller: str, collector: str) -> None:
    """Revokes spare keys, and gives the new ca.pem to one controller and one collector."""
    store, service = deployment.get_address(controller, "store"), deployment.get_address(collector, "service")
    keys = {store: deployment.issue_certificate("collector", "revoked-collector"), service: deployment.issue_certificate("controller", "revoked-controller")}
    for address, directory in keys.items():
        record_expectation(record, f"{directory.name} is accepted before its revocation", probe_listener(address, directory), True)
    with contextlib.ExitStack() as stack:
        connections = {}
        for (address, directory), role in zip(keys.items(), ("collector", "controller")):
            for key_directory in (directory, deployment.issue_certificate(role, f"spare-{role}")):
                connection = connections[key_directory] = stack.enter_context(connect_listener(address, key_directory))
                connection.sendall(HTTP2_PREFACE if role == "controller" else b"")
                record_expectation(record, f"the connection of {key_directory.name} is open at first", is_connection_open(connection), True)
        for directory in keys.values():
            deployment.run_command("certs", "revoke", "--ca-directory", deployment.authority, directory).check_returncode()
        for name in (controller, collector):
            shutil.copy(deployment.authority / "ca.pem", deployment.directory / name / "ca.pem")
        time.sleep(REVOCATION_TIMEOUT)
        for directory, connection in connections.items():
            record_expectation(record, f"the idle connection of {directory.name} is open", is_connection_open(connection), directory not in keys.values())
    for (address, directory), role in zip(keys.items(), ("collector", "controller")):
        record_expectation(record, f"{directory.name} is accepted", probe_listener(address, directory), False)
        record_expectation(record, f"another {role} is accepted", probe_listener(address, deployment.issue_certificate(role, f"spare-{role}")), True)
        record_expectation(record, f"{directory.name} is renewed",
                           deployment.run_command("certs", "renew", "--ca-directory", deployment.authority, directory).returncode == 0, False)


def exercise_stalled_request(record: RecordWriter, client: Client) -> None:
    with connect_listener(client.servers[0], None, ["http/1.1"]) as connection:
        connection.sendall(f"POST {TRACE_SERVICE}CreateTrace HTTP/1.1\r\nHost: {client.servers[0]}\r\nAuthorization: Bearer {client.token}\r\n"
                           "Content-Type: application/json\r\nContent-Length: 100\r\n\r\n{".encode())
        connection.settimeout(REQUEST_TIMEOUT)
        try:
            status_line = connection.recv(4096).partition(b"\r")[0].decode()
        except TimeoutError:
            status_line = None
        record_expectation(record, "the response to a request whose body stalls", status_line, "HTTP/1.1 504 Gateway Timeout")


def exercise_listeners(record: RecordWriter, deployment: Deployment, controller: str, collector: str, agent_address: str) -> None:
    other_authority = deployment.directory / "other-authority"
    deployment.run_command("certs", "init", "--ca-directory", other_authority).check_returncode()
    certificates = {"no certificate": None, "another authority": deployment.issue_certificate("collector", "foreign-collector", other_authority),
                    **{role: deployment.issue_certificate(role, f"spare-{role}") for role in ("controller", "collector", "agent")}}
    listeners = {"store": (deployment.get_address(controller, "store"), ("controller", "collector")),
                 "peer": (deployment.get_address(controller, "peer"), ("controller",)),
                 "collector": (deployment.get_address(collector, "service"), ("controller",)), "agent": (agent_address, ("collector",))}
    for listener, (address, allowed_roles) in listeners.items():
        for caller, directory in certificates.items():
            record_expectation(record, f"the {listener} listener accepts {caller}", probe_listener(address, directory), caller in allowed_roles)
    for name, kinds in {controller: ("service", "store", "peer", "metrics"), collector: ("service", "metrics")}.items():
        record_expectation(record, f"the ports of {name}", deployment.list_listening_ports(name),
                           [int(deployment.get_address(name, kind).split(":")[1]) for kind in kinds])


def exercise_invalid_requests(record: RecordWriter, client: Client, request: Json) -> None:
    def send(method: str, body: bytes, **headers: str) -> tuple[int, bool, str]:
        status, response_headers, response = client.post(client.servers[0], TRACE_SERVICE + method, body, headers=headers)
        return status, "Retry-After" in response_headers, response.decode(errors="replace")

    requests = [(field, value, {**request, field: value}) for field, value in INVALID_FIELDS]
    requests += [(field, value, {**request, "flow": {**request["flow"], field: value}}) for field, value in INVALID_FLOW_FIELDS]
    for field, value, invalid_request in requests:
        status, _, message = send("CreateTrace", json.dumps({"request": invalid_request}).encode())
        names_field = field.replace("_", "") in message.lower().replace("_", "")
        record_expectation(record, f"{field}={str(value)[:20]} gives 400 and names the field: {message[:200]}", [status, names_field], [400, True])
    for name, body in INVALID_BODIES.items():
        record_expectation(record, f"the {name} body", send("CreateTrace", body)[0], 400)
    for method, fields, expected in [
            ("CreateTrace", {"request": request, "idempotency_key": "k" * 257}, 400), ("GetTrace", {"id": "zzzzzzzzzzz"}, 404),
            ("GetTrace", {"id": ""}, 400), ("GetTrace", {"id": "zzzzzzzzzzz", "wait": "soon"}, 400), ("CancelTrace", {"id": "zzzzzzzzzzz"}, 404),
            ("ListTraces", {"page_size": -1}, 400), ("ListTraces", {"page_token": "!"}, 400), ("ListIncidents", {"period": "-1s"}, 400)]:
        record_expectation(record, f"{method} {str(fields)[-60:]}", send(method, json.dumps(fields).encode())[0], expected)
    padded = json.dumps({"request": request}).encode() + b" " * 2**16
    record_expectation(record, "a message over 64 KiB", list(send("CreateTrace", padded)[:2]), [429, False])
    record_expectation(record, "a compressed message over 64 KiB",
                       list(send("CreateTrace", gzip.compress(padded + b" " * 2**24), **{"Content-Encoding": "gzip"})[:2]), [429, False])
    record_expectation(record, "no invalid request created a trace", client.call_with_retries("ListTraces", {"vm": request["vm"]})[1], {})


def list_admitted_counts(tenant_count: int) -> list[int]:
    """Returns how many traces one caller gets of each tenant in turn: with n traces under a limit L, it leaves sqrt(n * L) / 16 slots free."""
    tenant_share, total_share = (next(count for count in range(limit + 1) if limit - count <= math.sqrt(count * limit) / 16)
                                 for limit in (MAX_TENANT_TRACE_COUNT, MAX_RUNNING_TRACE_COUNT))
    return [max(0, min(tenant_share, total_share - index * tenant_share)) for index in range(tenant_count)]


def exercise_admission(record: RecordWriter, admin: Client, tracer: Client, requests: dict[str, Json]) -> None:
    """Fills the limits through one controller with traces that run until they are cancelled. Each request has its own tenant."""
    server, acknowledged, accepted_counts = admin.servers[0], [], []
    for name, request in requests.items():
        accepted_counts.append(0)
        for number in range(MAX_TENANT_TRACE_COUNT + 3):
            key = f"{name}#admission-{number}"
            body: Json = {"idempotency_key": key, "request": {**request, "note": key, "marks_per_second": 0.01, "window": "200s"}}
            status, response = admin.call(server, "CreateTrace", body, timeout=20)
            if status == 200:
                acknowledged.append((body, response["trace"]["id"]))
                accepted_counts[-1] += 1
    record_expectation(record, "the traces that each tenant got", accepted_counts, list_admitted_counts(len(requests)))
    status, headers, _ = admin.post(server, TRACE_SERVICE + "CreateTrace", json.dumps(body).encode())
    record_expectation(record, "a refusal has Retry-After", [status, headers.get("Retry-After", "").isdigit()], [429, True])
    body, trace_id = acknowledged[0]
    for other_server in admin.servers:
        record_expectation(record, "a retry at the limit", admin.call(other_server, "CreateTrace", body)[1].get("trace", {}).get("id"), trace_id)
    other_body: Json = {**body, "request": {**body["request"], "packet_cap": 5}}
    record_expectation(record, "a key with another request", admin.call(server, "CreateTrace", other_body)[0], 409)
    # It is not recorded as a call, because the checks expect one trace for each key.
    other_body = {**body, "request": {**body["request"], "note": f"{body['request']['note']}-other"}}
    other_id = json.loads(tracer.post(server, TRACE_SERVICE + "CreateTrace", json.dumps(other_body).encode())[2]).get("trace", {}).get("id")
    record_expectation(record, "another caller gets a free slot, and a new trace for the same key", other_id not in (None, trace_id), True)
    acknowledged += [(other_body, other_id)] if other_id else []
    for _, trace_id in acknowledged:
        admin.call_with_retries("CancelTrace", {"id": trace_id})
    responses = [admin.call_with_retries("GetTrace", {"id": trace_id, "wait": "20s"}, timeout=25)[1] for _, trace_id in acknowledged]
    record_expectation(record, "every cancelled trace has a verdict", all("verdict" in response["trace"] for response in responses), True)
