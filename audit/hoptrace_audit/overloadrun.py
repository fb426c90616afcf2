"""More submissions than the cluster admits, from clients that abandon slow attempts, while the store is slow or fails over."""

import concurrent.futures
import pathlib
import random
import threading
import time

from . import network
from .api import RETRYABLE_STATUSES, Client
from .faultrun import inject_faults
from .lab import Lab
from .record import Json, RecordWriter
from .workload import record_final_state

FLOW_COUNT, SUBMITTER_COUNT, MAX_RUNNING_TRACE_COUNT = 34, 160, 250
ATTEMPT_TIMEOUTS = (0.02, 0.1, 0.5, 6, 6)
MAX_SUBMISSION_INTERVAL = 2
FAULTS = [
    ("slow_disk controller=all delay=400ms start=8s duration=20s", 32), ("pause controller=leader duration=4s", 8),
    ("kill controller=leader duration=3s", 10), ("partition controller=leader one_way=incoming duration=5s", 8),
    ("slow_disk controller=leader delay=300ms duration=12s", 16),
]


def submit_trace(client: Client, key: str, request: Json, generator: random.Random) -> str | None:
    """Follows the retry rules of docs/api.md until the trace is acknowledged or refused. Returns its ID or None."""
    body = {"idempotency_key": key, "request": request, "submission_id": str(generator.randrange(1, 2**63)), "earlier_attempts": "none_accepted"}
    while True:
        # Most first attempts go to one controller, which fills its queue.
        server = client.servers[0] if body["earlier_attempts"] == "none_accepted" and generator.random() < 0.7 else generator.choice(client.servers)
        status, response = client.call(server, "CreateTrace", body, timeout=generator.choice(ATTEMPT_TIMEOUTS))
        if status not in RETRYABLE_STATUSES:
            return response["trace"]["id"] if status == 200 else None
        body["earlier_attempts"] = "some_unanswered"
        time.sleep(generator.choice(ATTEMPT_TIMEOUTS[:2]))


def run_submitter(client: Client, requests: dict[str, Json], seed: int, stop: threading.Event) -> list[str]:
    """Returns the IDs of the acknowledged traces."""
    generator = random.Random(seed)
    trace_ids: list[str | None] = []
    while not stop.wait(generator.uniform(0, MAX_SUBMISSION_INTERVAL)):
        name = generator.choice(sorted(requests))
        key = f"{name}#{seed}-{len(trace_ids)}"
        request = {**requests[name], "note": key, "packet_cap": 12, "marks_per_second": 3, "window": "10s", "deadline": "40s"}
        trace_ids.append(submit_trace(client, key, request, generator))
    return [trace_id for trace_id in trace_ids if trace_id]


def run_overload(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int) -> None:
    flows = network.generate_flows(seed, FLOW_COUNT)
    record = RecordWriter(directory / "record.jsonl.gz")
    scenario = network.build_scenario(flows, [f"--max-running-traces={MAX_RUNNING_TRACE_COUNT}"])
    with Lab(binary_directory, directory, scenario, record, ["--seed", str(seed)]) as lab:
        status, stop = lab.get_status(), threading.Event()
        record.append("setup", run="overload", flows=flows, status=status)
        with concurrent.futures.ThreadPoolExecutor(SUBMITTER_COUNT) as executor:
            futures = [executor.submit(run_submitter, lab.client, status["requests"], seed * SUBMITTER_COUNT + index, stop)
                       for index in range(SUBMITTER_COUNT)]
            try:
                inject_faults(lab, FAULTS)
            finally:
                stop.set()
        record_final_state(lab, lab.client, [trace_id for future in futures for trace_id in future.result()])
    record.close()
