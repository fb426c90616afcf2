"""A JSON client for the controllers, written from docs/api.md. It records every attempt."""

import collections
import contextlib
import http.client
import json
import pathlib
import random
import ssl
import struct
import threading
import time
from collections.abc import Mapping, Sequence
from typing import Any

from .record import Json, RecordWriter

ENVELOPE, END_OF_STREAM_FLAG = struct.Struct(">BI"), 2
RETRY_DELAY, IDLE_CONNECTION_TIMEOUT = 0.2, 5
RETRYABLE_STATUSES = (0, 503)


class Client:
    """A status of 0 stands for a call without a response, which may have taken effect.

    tenants are those to which token is limited. Such a client gets redacted traces, so its calls are recorded as tenant_call.
    """

    def __init__(self, servers: list[str], ca_file: pathlib.Path, token: str, record: RecordWriter, tenants: Sequence[str] = ()) -> None:
        self.servers, self.token, self.tenants = servers, token, tenants
        self.call_kind = "tenant_call" if tenants else "call"
        self.tls_context = ssl.create_default_context(cafile=ca_file)
        self.record = record
        self._lock = threading.Lock()
        # By server: the time of the last use, and the connection.
        self._idle_connections: dict[str, collections.deque[tuple[float, http.client.HTTPSConnection]]] = collections.defaultdict(collections.deque)

    def call(self, server: str, method: str, request: Json, timeout: float = 3.0, service: str = "TraceService",
             discard_response: bool = False) -> tuple[int, Json]:
        """Makes one attempt. With discard_response the caller sees status 0, and the record has the real response."""
        start = time.time()
        status, headers, body = self.post(server, f"/hoptrace.v1.{service}/{method}", json.dumps(request).encode(), timeout)
        try:
            response = json.loads(body)
        except ValueError:
            response = {"message": body.decode(errors="replace")}
        self.record.append(self.call_kind, method=method, server=server, request=request, start=start, end=time.time(),
                           status=status, response=response, retry_after=headers.get("Retry-After"))
        return (0, {}) if discard_response else (status, response)

    def call_with_retries(self, method: str, request: Json, retry_timeout: float = 120.0, response_loss_probability: float = 0.0,
                          **options: Any) -> tuple[int, Json]:
        """Repeats the same request on random controllers until one gives a definite response."""
        deadline = time.monotonic() + retry_timeout
        while True:
            status, response = self.call(random.choice(self.servers), method, request,
                                         discard_response=random.random() < response_loss_probability, **options)
            if status not in RETRYABLE_STATUSES or time.monotonic() > deadline:
                return status, response
            time.sleep(RETRY_DELAY)

    def update_inventory(self, entries: Json) -> None:
        status, response = self.call_with_retries("UpdateInventory", {"put": entries}, service="InventoryService")
        if status != 200:
            raise RuntimeError(f"UpdateInventory returned status {status}: {response}")

    def read_stream(self, server: str, method: str, request: Json, max_message_count: int, timeout: float = 6.0) -> tuple[list[Json], Json | None]:
        """Reads a stream of the Connect protocol, and abandons it after max_message_count messages. Returns them, and its trailer or None."""
        trailer, body = None, json.dumps(request).encode()
        messages: list[Json] = []
        with contextlib.closing(http.client.HTTPSConnection(server, context=self.tls_context, timeout=timeout)) as connection:
            with contextlib.suppress(OSError, http.client.HTTPException):
                connection.request("POST", f"/hoptrace.v1.TraceService/{method}", ENVELOPE.pack(0, len(body)) + body,
                                   {"Authorization": f"Bearer {self.token}", "Content-Type": "application/connect+json"})
                response = connection.getresponse()
                while trailer is None and len(messages) < max_message_count and len(header := response.read(ENVELOPE.size)) == ENVELOPE.size:
                    flags, size = ENVELOPE.unpack(header)
                    if len(payload := response.read(size)) < size:
                        break
                    if flags & END_OF_STREAM_FLAG:
                        trailer = json.loads(payload)
                    else:
                        messages.append(json.loads(payload))
        return messages, trailer

    def watch_trace(self, server: str, trace_id: str, max_message_count: int) -> None:
        start, request = time.time(), {"id": trace_id}
        messages, trailer = self.read_stream(server, "WatchTrace", request, max_message_count)
        if messages:
            self.record.append("call", method="WatchTrace", server=server, request=request, start=start, end=time.time(), status=200,
                               response={"trace": messages[-1]["trace"]})
        self.record.append("watch", id=trace_id, trailer=trailer, has_verdicts=["verdict" in message["trace"] for message in messages],
                           progress_fields=sorted({field for message in messages for direction in message.get("progress", {}).get("directions", [])
                                                   for field in direction}))

    def post(self, server: str, path: str, body: bytes, timeout: float = 10.0,
             headers: Mapping[str, str | None] | None = None) -> tuple[int, Mapping[str, str], bytes]:
        """Returns the status, the headers and the body. A header whose value is None is not sent."""
        connection = self._take_connection(server)
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})}
        try:
            connection.request("POST", path, body, {name: value for name, value in headers.items() if value is not None})
            response = connection.getresponse()
            result = response.status, dict(response.headers), response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return 0, {}, repr(error).encode()
        with self._lock:
            self._idle_connections[server].append((time.monotonic(), connection))
        return result

    def _take_connection(self, server: str) -> http.client.HTTPSConnection:
        """Closes the connections that a burst left idle, which would count as a controller's own descriptors and goroutines."""
        with self._lock:
            idle = self._idle_connections[server]
            while idle and idle[0][0] < time.monotonic() - IDLE_CONNECTION_TIMEOUT:
                idle.popleft()[1].close()
            return idle.pop()[1] if idle else http.client.HTTPSConnection(server, context=self.tls_context)
