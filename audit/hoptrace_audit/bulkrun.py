"""Automation floods the cluster through CreateTraces and follows WatchVerdicts, beside interactive callers, while nodes fail."""

import concurrent.futures
import contextlib
import itertools
import json
import pathlib
import random
import threading
import time

from . import network
from .api import RETRY_DELAY, RETRYABLE_STATUSES, Client
from .faultrun import FAULT_FREE_DURATION, FLOW_COUNT, inject_faults
from .guards import TRACE_SERVICE, record_expectation
from .lab import Lab, wait_until
from .record import Json, RecordWriter
from .tunnelcapture import record_captures
from .workload import RESPONSE_LOSS_PROBABILITY, Workload, record_final_state

BATCH_CALLER, SUBMITTER_COUNT, INTERACTIVE_TRACES_PER_SECOND = "automation", 3, 2
MAX_RUNNING_TRACE_COUNT, SWITCH_MARKS_PER_SECOND = 400, 180
BULK_SIZES, MAX_SUBMISSION_INTERVAL = (1, 7, 40, 255), 3
STREAM_MESSAGE_COUNTS, STREAM_TIMEOUT = (1, 2, 5, 20), 30
STATUSES_BY_CODE = {"invalid_argument": 400, "already_exists": 409, "resource_exhausted": 429, "unavailable": 503}
FAULTS = [
    ("kill controller=leader duration=4s", 9), ("kill collector=busiest duration=5s", 9), ("pause controller=follower duration=8s", 10),
    ("empty_disk controller=follower duration=1s", 12), ("partition controller=leader duration=7s", 10),
    ("slow_disk controller=all delay=200ms duration=7s", 10), ("kill controller=all collector=all duration=2s", 12), ("restart controller=all", 10),
]


def attempt_bulk_submission(client: Client, bodies: list[Json], generator: random.Random) -> list[tuple[int, Json]]:
    """Sends bodies and one invalid request in one CreateTraces. Records each of bodies as a call of CreateTrace, and returns the results."""
    server, start, invalid_index = generator.choice(client.servers), time.time(), generator.randint(0, len(bodies))
    requests = [*bodies[:invalid_index], {"request": {**bodies[0]["request"], "vm": "vm-absent"}}, *bodies[invalid_index:]]
    status, _, body = client.post(server, TRACE_SERVICE + "CreateTraces", json.dumps({"requests": requests}).encode(), generator.choice([0.05, 6, 6]))
    results: list[tuple[int, Json]] = [(status, {"message": body.decode(errors="replace")})] * len(bodies)
    if status == 200:
        results = [(STATUSES_BY_CODE.get(result["error"]["code"], 500) if "error" in result else 200, result) for result in json.loads(body)["results"]]
        record_expectation(client.record, "the invalid request of a bulk submission fails", results.pop(invalid_index)[0] in (400, 429, 503), True)
        notes = [result["trace"]["request"]["note"] if "trace" in result else item["idempotency_key"] for item, (_, result) in zip(bodies, results)]
        record_expectation(client.record, "the order of the results", notes, [item["idempotency_key"] for item in bodies])
    for item, (status, result) in zip(bodies, results):
        client.record.append("call", method="CreateTrace", server=server, request=item, start=start, end=time.time(), status=status, response=result,
                             retry_after=str(result.get("error", {}).get("retry_after_seconds", "")))
    return results


def run_submitter(client: Client, requests: dict[str, Json], seed: int, stop: threading.Event) -> list[str]:
    """Retries each request that has no definite result, as docs/api.md says. Returns the IDs of the acknowledged traces."""
    generator, numbers, trace_ids = random.Random(seed), itertools.count(), []
    while not stop.wait(generator.uniform(0, MAX_SUBMISSION_INTERVAL)):
        keys = [f"{name}#{BATCH_CALLER}-{seed}-{next(numbers)}" for name in generator.choices(sorted(requests), k=generator.choice(BULK_SIZES))]
        bodies = [{"idempotency_key": key, "submission_id": str(generator.randrange(1, 2**63)), "earlier_attempts": "none_accepted",
                   "request": {**requests[key.partition("#")[0]], "note": key, "packet_cap": 30, "marks_per_second": 10, "window": "10s",
                               "deadline": "45s", "directions": "forward_only"}} for key in keys]
        while bodies:
            results = attempt_bulk_submission(client, bodies, generator)
            trace_ids += [result["trace"]["id"] for status, result in results if status == 200]
            is_response_lost = generator.random() < RESPONSE_LOSS_PROBABILITY
            bodies = [{**item, "earlier_attempts": "some_unanswered"} for item, (status, _) in zip(bodies, results)
                      if status in RETRYABLE_STATUSES or is_response_lost and status == 200]
            time.sleep(RETRY_DELAY)
    return trace_ids


class VerdictStream:
    """Follows WatchVerdicts across random controllers. It discards some messages, as a client does that fails before it has processed them."""

    def __init__(self, client: Client, filters: Json) -> None:
        self._client, self._filters, self._resume_token = client, filters, ""
        self.trace_ids: set[str] = set()
        self._scope = {**filters, "token_tenants": client.tenants} if client.tenants else filters
        client.record.append("verdict_stream", filters=self._scope)
        wait_until(lambda: self._read_messages(1), STREAM_TIMEOUT, "the first message of WatchVerdicts")

    def follow_verdicts(self, stop: threading.Event) -> None:
        while not stop.wait(RETRY_DELAY):
            self._read_messages(random.choice(STREAM_MESSAGE_COUNTS))

    def _read_messages(self, max_message_count: int) -> bool:
        """Reports whether a message was processed."""
        server, start, request = random.choice(self._client.servers), time.time(), {**self._filters, "resume_token": self._resume_token}
        messages, trailer = self._client.read_stream(server, "WatchVerdicts", request, max_message_count)
        messages = messages[:len(messages) - (random.random() < RESPONSE_LOSS_PROBABILITY)]
        traces = [trace for message in messages for trace in message.get("traces", [])]
        self._resume_token = messages[-1]["resume_token"] if messages else self._resume_token
        self.trace_ids.update(trace["id"] for trace in traces)
        self._client.record.append(self._client.call_kind, method="WatchVerdicts", server=server, request=request, start=start, end=time.time(),
                                   status=200, response={"traces": traces})
        self._client.record.append("verdict_messages", filters=self._scope, trailer=trailer, ids=[trace["id"] for trace in traces],
                                   omitted_count=sum(int(message.get("omitted_trace_count", 0)) for message in messages))
        return bool(messages)


def run_bulk(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int) -> None:
    # The budget of a switch that the inventory does not list holds only after the first marks.
    flows = [{**flow, "unlisted": False} for flow in network.generate_flows(seed, FLOW_COUNT)]
    record = RecordWriter(directory / "record.jsonl.gz")
    scenario = network.build_scenario(flows, [f"--max-running-traces={MAX_RUNNING_TRACE_COUNT}", f"--max-switch-marks-per-second={SWITCH_MARKS_PER_SECOND}"])
    scenario["clients"] = {"callers": [{"name": BATCH_CALLER, "class": "batch"}]}
    with Lab(binary_directory, directory, scenario, record, ["--seed", str(seed), "--capture"]) as lab:
        status, stop_submitters, stop_streams = lab.get_status(), threading.Event(), threading.Event()
        record.append("setup", run="bulk", flows=flows, status=status, batch_caller=BATCH_CALLER, switch_marks_per_second=SWITCH_MARKS_PER_SECOND)
        batch_token = (lab.directory / f"caller-token-{BATCH_CALLER}").read_text().strip()
        batch_client = Client(lab.client.servers, lab.directory / "authority/ca.pem", batch_token, record)
        streams = [VerdictStream(lab.client, {}), VerdictStream(batch_client, {"own_only": True}), VerdictStream(lab.client, {"tenant": flows[1]["name"]})]
        with concurrent.futures.ThreadPoolExecutor(SUBMITTER_COUNT + len(streams)) as executor:
            followers = [executor.submit(stream.follow_verdicts, stop_streams) for stream in streams]
            submitters = [executor.submit(run_submitter, batch_client, status["requests"], seed * SUBMITTER_COUNT + index, stop_submitters)
                          for index in range(SUBMITTER_COUNT)]
            try:
                with Workload(lab.client, status["requests"], INTERACTIVE_TRACES_PER_SECOND, seed) as workload:
                    time.sleep(2 * FAULT_FREE_DURATION)
                    inject_faults(lab, FAULTS)
                    stop_submitters.set()
                trace_ids = [*workload.trace_ids, *(trace_id for submitter in submitters for trace_id in submitter.result())]
                record_final_state(lab, lab.client, trace_ids)
                with contextlib.suppress(TimeoutError):  # check_verdict_streams reports the missing traces.
                    wait_until(lambda: streams[0].trace_ids.issuperset(trace_ids), STREAM_TIMEOUT, "the last verdict of the stream")
            finally:
                stop_submitters.set()
                stop_streams.set()
        for follower in followers:
            follower.result()
    record_captures(record, lab.directory, status, flows)
    record.close()
