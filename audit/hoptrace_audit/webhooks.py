"""Receives webhooks on a loopback port, written from docs/webhooks.md. It records every request."""

import base64
import http.server
import json
import os
import pathlib
import random
import threading
import time

from .record import Json, RecordWriter

STALLED_NAME = "stalled"
# The status 0 closes the connection without an answer.
ANSWER_WEIGHTS = {200: 85, 204: 10, 0: 1, 429: 1, 503: 1}
SECRET_SIZE = 32


class WebhookReceiver(http.server.ThreadingHTTPServer):
    """Serves each of destinations at the path of its name. It answers STALLED_NAME never, and the others with 503 during an outage."""

    request_queue_size = 256

    def __init__(self, record: RecordWriter, directory: pathlib.Path, destinations: list[Json]) -> None:
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.record, self.path, self.outage_end = record, directory / "webhooks.yaml", 0.0
        self.accepted_ids: dict[str, set[str]] = {destination["name"]: set() for destination in destinations}
        for destination in destinations:
            secret = base64.b64encode(os.urandom(SECRET_SIZE)).decode()
            (directory / f"{destination['name']}.secret").write_text(secret + "\n")
            record.append("webhook", secret=secret, **destination)
        self.path.write_text(json.dumps({"webhooks": [
            {**destination, "url": f"http://127.0.0.1:{self.server_port}/{destination['name']}", "secret_file": f"{destination['name']}.secret"}
            for destination in destinations]}))
        threading.Thread(target=self.serve_forever, daemon=True).start()


class WebhookHandler(http.server.BaseHTTPRequestHandler):
    server: WebhookReceiver

    def do_POST(self) -> None:
        name, size = self.path.removeprefix("/"), int(self.headers["Content-Length"])
        if len(body := self.rfile.read(size)) < size:  # The controller was killed.
            return
        start, status = time.time(), random.choices(list(ANSWER_WEIGHTS), list(ANSWER_WEIGHTS.values()))[0]
        status = 0 if name == STALLED_NAME else 503 if start < self.server.outage_end else status
        self.server.record.append("webhook_request", name=name, time=start, status=status, body=body.decode(),
                                  **{header: self.headers.get(f"webhook-{header}", "") for header in ("id", "timestamp", "signature")})
        if name == STALLED_NAME:
            self.rfile.read()  # Returns when the controller closes the connection.
        elif status:
            self.send_response(status)
            self.end_headers()
        if status in (200, 204) and (trace := json.loads(body).get("trace")):
            self.server.accepted_ids[name].add(trace["id"])

    def log_message(self, format: str, *_: object) -> None:
        """The record has each request."""
