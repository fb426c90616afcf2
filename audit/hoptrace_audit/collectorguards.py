"""What a collector's certificate can do at a controller's store address. The messages are those of proto/hoptrace/v1/commit.proto."""

import collections
import io
import pathlib
import struct
import subprocess
import time
from typing import Any, TypeAlias

from .api import Client
from .deployment import Deployment
from .guards import connect_listener, record_expectation
from .lab import Lab
from .record import Json, RecordWriter

VARINT, FIXED64, BYTES = 0, 1, 2
NO_LOSS, SAMPLE_COMPLETE = 3, 1
TRACE_COUNT, SESSION_TIMEOUT, HOLD_DURATION = 24, 12, 18
# The values of a message, by field number.
Fields: TypeAlias = dict[int, list[Any]]


def encode_varint(value: int) -> bytes:
    return bytes([value]) if value < 0x80 else bytes([value & 0x7F | 0x80]) + encode_varint(value >> 7)


def encode_field(number: int, value: int | bytes, wire_type: int = VARINT) -> bytes:
    if isinstance(value, bytes):
        return encode_varint(number << 3 | BYTES) + encode_varint(len(value)) + value
    return encode_varint(number << 3 | wire_type) + (struct.pack("<Q", value) if wire_type == FIXED64 else encode_varint(value))


def read_varint(stream: io.BufferedIOBase) -> int:
    if not (data := stream.read(1)):
        raise EOFError("the stream ended in a varint")
    return data[0] if data[0] < 0x80 else data[0] & 0x7F | read_varint(stream) << 7


def decode_message(data: bytes) -> Fields:
    stream = io.BytesIO(data)
    fields: Fields = collections.defaultdict(list)
    while stream.tell() < len(data):
        number, wire_type = divmod(read_varint(stream), 8)
        fields[number].append(read_varint(stream) if wire_type == VARINT else int.from_bytes(stream.read(8), "little") if wire_type == FIXED64
                              else stream.read(read_varint(stream)))
    return fields


def call_etcd(deployment: Deployment, address: str, certificate_directory: pathlib.Path, method: str, message: bytes) -> bool:
    """Returns whether the gRPC call of etcd's key-value service succeeded."""
    result = subprocess.run(
        ["curl", "--silent", "--http2", "--noproxy", "*", "--max-time", "5", "--dump-header", "-", "--output", "/dev/null", "--data-binary", "@-",
         "--cacert", deployment.authority / "ca.pem", "--cert", certificate_directory / "node.pem", "--key", certificate_directory / "node-key.pem",
         "--header", "Content-Type: application/grpc", "--header", "TE: trailers", f"https://{address}/etcdserverpb.KV/{method}"],
        input=struct.pack(">BI", 0, len(message)) + message, capture_output=True, check=False)
    return b"grpc-status: 0" in result.stdout


def exercise_store_access(record: RecordWriter, deployment: Deployment, controller: str) -> None:
    """A controller's certificate is the control, which shows that the calls are well formed."""
    key = encode_field(1, b"audit")
    for role in ("collector", "controller"):
        directory = deployment.issue_certificate(role, f"spare-{role}")
        for method, message in {"Put": key + encode_field(2, b"value"), "Range": key, "DeleteRange": key}.items():
            has_succeeded = call_etcd(deployment, deployment.get_address(controller, "store"), directory, method, message)
            record_expectation(record, f"etcd's {method} with a {role}'s certificate", has_succeeded, role == "controller")


def propose_updates(deployment: Deployment, controller: str, update: bytes) -> tuple[set[str], set[str]]:
    """Joins as a collector for SESSION_TIMEOUT, and proposes update, a TraceUpdate, once for each trace that it is given.

    Returns the tags of those traces, and those whose commit was refused.
    """
    proposed_tags: set[str] = set()
    refused_tags: set[str] = set()
    directory = deployment.issue_certificate("collector", "spare-collector")
    with connect_listener(deployment.get_address(controller, "store"), directory) as connection, connection.makefile("rb") as stream:
        status = encode_field(1, encode_field(2, deployment.get_address("spare-collector", "service").encode()))
        report, deadline = status + encode_field(2, b""), time.monotonic() + SESSION_TIMEOUT
        while time.monotonic() < deadline:
            connection.sendall(encode_varint(len(report)) + report)
            message, report = decode_message(stream.read(read_varint(stream))), status
            refused_tags.update(str(decode_message(refusal)[1][0]) for refusal in message[5])
            for assignment in map(decode_message, message[3]):
                if str(tag := assignment[1][0]) not in proposed_tags:
                    proposed_tags.add(str(tag))
                    header = encode_field(1, tag, FIXED64) + encode_field(2, assignment[2][0]) + encode_field(3, tag, FIXED64)
                    report += encode_field(3, header + encode_field(4, update))
    return proposed_tags, refused_tags


def exercise_commits(record: RecordWriter, lab: Lab, deployment: Deployment, controller: str, client: Client, name: str, request: Json) -> None:
    """Proposes no_loss for decided and for running traces of the flow name, which loses every packet, and then a grant above the cap."""
    def create_traces(label: str, **limits: object) -> list[Json]:
        keys = [f"{name}#commit-{label}-{number}" for number in range(TRACE_COUNT)]
        return [client.call_with_retries("CreateTrace", {"idempotency_key": key, "request": {**request, "note": key, **limits}})[1]["trace"] for key in keys]

    def wait_for_verdicts(traces: list[Json]) -> list[Json]:
        return [client.call_with_retries("GetTrace", {"id": trace["id"], "wait": "40s", "include_evidence": True}, timeout=45)[1]["trace"] for trace in traces]

    verdict = encode_field(2, encode_field(1, NO_LOSS) + encode_field(5, SAMPLE_COMPLETE))
    # Missing records keep the attachment open, so the decided traces still have a collector.
    lab.inject_fault(f"hold_records switch=all duration={HOLD_DURATION}s")
    decided = wait_for_verdicts(create_traces("decided", packet_cap=2, window="2s", deadline="6s"))
    proposed_tags, _ = propose_updates(deployment, controller, verdict)
    record_expectation(record, "the spare collector was given decided traces", any(trace["tag"] in proposed_tags for trace in decided), True)
    record_expectation(record, "the verdicts after a proposal of no_loss", [trace["verdict"] for trace in wait_for_verdicts(decided)],
                       [trace["verdict"] for trace in decided])
    oversized_grant = encode_field(1, encode_field(2, encode_field(3, encode_field(2, 1000))))
    for label, update in {"verdict": verdict, "grant": oversized_grant}.items():
        running = create_traces(label, packet_cap=20, marks_per_second=0.5, window="14s", deadline="30s")
        proposed_tags, refused_tags = propose_updates(deployment, controller, update)
        record_expectation(record, f"a false {label} was refused for a running trace", any(trace["tag"] in refused_tags for trace in running), True)
        record_expectation(record, f"the traces that took a false {label}", [
            trace["id"] for trace in wait_for_verdicts(running) if trace["verdict"]["outcome"] == "no_loss"
            or sum(grant["packet_ids"].get("count", 0) for grant in trace["evidence"].get("grants", [])) > trace["request"]["packet_cap"]], [])
