"""Concurrent users of the API: submitters, cancellers, readers, watchers and listers."""

import collections
import concurrent.futures
import dataclasses
import datetime
import itertools
import json
import random
import threading
import time
from collections.abc import Iterable
from typing import Self

from .api import Client
from .lab import Lab
from .network import ROUTER_COUNT
from .record import Json

SUBMITTER_COUNT = 64
READER_COUNT, WATCHER_COUNT = 4, 2
# A watcher abandons its stream after one of these numbers of messages.
WATCH_MESSAGE_COUNTS = (1, 3, 60, 60)
LISTING_PAGE_SIZE = 37
OUTCOMES = ("denied", "dropped", "no_loss", "inconclusive")
READ_INTERVAL = 0.04
RECENT_TRACE_COUNT = 150
DROP_PERIOD = 600
FINISH_TIMEOUT, RULE_RELEASE_TIMEOUT = 100, 20
RESPONSE_LOSS_PROBABILITY, CANCEL_PROBABILITY, PARALLEL_SUBMIT_PROBABILITY = 0.15, 0.05, 0.1


@dataclasses.dataclass(frozen=True)
class RequestMix:
    """The values that a request draws from. skew is the Zipf exponent of the choice of flow."""

    packet_caps: tuple[int, ...]
    mark_rates: tuple[int, ...]
    deadlines: tuple[int, ...]
    skew: float
    window: int = 10
    probe_probability: float = 0


UNIFORM_MIX = RequestMix(packet_caps=(1, 7, 20, 30, 30, 60, 100), mark_rates=(5, 10, 30, 30), deadlines=(20, 60, 60), skew=0)
SKEWED_MIX = RequestMix(packet_caps=(2, 24, 45, 90, 150, 300), mark_rates=(4, 15, 40, 200), deadlines=(14, 30, 75), skew=0.8)
LARGE_MIX = RequestMix(packet_caps=(1000, 16384, 16384), mark_rates=(1000,), deadlines=(180,), skew=0)
PROBE_MIX = RequestMix(packet_caps=(5, 40, 120), mark_rates=(10, 50), deadlines=(25, 45), skew=0.5, probe_probability=0.85)
SHORT_DEADLINE_MIX = RequestMix(packet_caps=(10, 40, 200), mark_rates=(10, 40), deadlines=(5, 7, 9), skew=0, window=4)
SMALL_CAP_MIX = RequestMix(packet_caps=(2, 4, 9, 18, 40, 90, 300), mark_rates=(1, 3, 10, 30), deadlines=(25, 60), skew=0.4, window=12)
RARE_LOSS_MIX = RequestMix(packet_caps=(20, 40), mark_rates=(2, 4), deadlines=(60,), skew=0)
PEAK_MIX = RequestMix(packet_caps=(300,), mark_rates=(1, 2), deadlines=(180,), skew=0.2, window=100)


@dataclasses.dataclass(frozen=True)
class Submission:
    """An acknowledged CreateTrace request. time precedes its first attempt."""

    time: float
    body: Json
    trace_id: str


class Workload:
    """A context manager that submits traces_per_second traces of the flows in requests, and reads them."""

    def __init__(self, client: Client, requests: dict[str, Json], traces_per_second: float, seed: int, key_prefix: str = "",
                 mix: RequestMix = UNIFORM_MIX) -> None:
        self._key_prefix, self._mix = key_prefix, mix
        self.trace_ids: collections.deque[str] = collections.deque()
        self.submissions: list[Submission] = []
        self._client, self._requests, self._traces_per_second = client, requests, traces_per_second
        self._generator = random.Random(seed)
        self._recent_ids: collections.deque[str] = collections.deque(maxlen=RECENT_TRACE_COUNT)
        self._stop = threading.Event()
        self._executor = concurrent.futures.ThreadPoolExecutor(SUBMITTER_COUNT + READER_COUNT + WATCHER_COUNT + 3)
        self._futures: list[concurrent.futures.Future[None]] = []

    def __enter__(self) -> Self:
        loops = [self._run_arrivals, self._run_lister, self._run_health_poller] + [self._run_reader] * READER_COUNT + [self._run_watcher] * WATCHER_COUNT
        self._futures += [self._executor.submit(loop) for loop in loops]
        return self

    def __exit__(self, *_: object) -> None:
        self._stop.set()
        self._futures[0].result()
        self._executor.shutdown()
        for future in self._futures:
            future.result()

    def _run_arrivals(self) -> None:
        generator, mix = self._generator, self._mix
        names = generator.sample(sorted(self._requests), len(self._requests))
        weights = [(rank + 1) ** -mix.skew for rank in range(len(names))]
        for number in itertools.count():
            if self._stop.wait(generator.expovariate(self._traces_per_second)):
                return
            name = generator.choices(names, weights)[0]
            key = f"{name}#{self._key_prefix}{number}"
            request = {**self._requests[name], "note": key, "packet_cap": generator.choice(mix.packet_caps),
                       "marks_per_second": generator.choice(mix.mark_rates), "window": f"{mix.window}s",
                       "deadline": f"{generator.choice(mix.deadlines)}s",
                       "directions": generator.choice(["both_directions", "forward_only"])}
            if mix.probe_probability:
                request.update(probe=generator.random() < mix.probe_probability, directions="forward_only")
            cancel_delay = generator.uniform(0, 4) if generator.random() < CANCEL_PROBABILITY else None
            for _ in range(3 if generator.random() < PARALLEL_SUBMIT_PROBABILITY else 1):
                self._futures.append(self._executor.submit(self._submit_trace, key, request, cancel_delay))

    def _submit_trace(self, key: str, request: Json, cancel_delay: float | None) -> None:
        start, body = time.time(), {"idempotency_key": key, "request": request}
        status, response = self._client.call_with_retries("CreateTrace", body, response_loss_probability=RESPONSE_LOSS_PROBABILITY)
        if status != 200:
            return
        trace_id = response["trace"]["id"]
        self.trace_ids.append(trace_id)
        self.submissions.append(Submission(start, body, trace_id))
        self._recent_ids.append(trace_id)
        self._client.call(random.choice(self._client.servers), "GetTrace", {"id": trace_id})
        if cancel_delay is not None:
            time.sleep(cancel_delay)
            self._client.call_with_retries("CancelTrace", {"id": trace_id})

    def _run_reader(self) -> None:
        """Reads one trace from every controller in a row, which exposes a controller that lags."""
        while not self._stop.wait(READ_INTERVAL * len(self._client.servers)):
            if self._recent_ids:
                request = {"id": random.choice(self._recent_ids), "include_evidence": random.random() < 0.2}
                if random.random() < 0.3:
                    request.update(id=self._recent_ids[-1], wait="1s")
                for server in random.sample(self._client.servers, len(self._client.servers)):
                    self._client.call(server, "GetTrace", request, timeout=2)

    def _run_watcher(self) -> None:
        while not self._stop.wait(0.5):
            if self._recent_ids:
                self._client.watch_trace(random.choice(self._client.servers), self._recent_ids[-1], random.choice(WATCH_MESSAGE_COUNTS))

    def _run_health_poller(self) -> None:
        while not self._stop.wait(1):
            start, server = time.time(), random.choice(self._client.servers)
            status, response = self._client.call(server, random.choice(["GetStatus", "ListIncidents"]), {}, timeout=2)
            if status == 200:
                self._client.record.append("health", server=server, start=start, end=time.time(), switches=response.get("unreachable_switches", []))

    def _run_lister(self) -> None:
        vms = [request["vm"] for request in self._requests.values() if "vm" in request]
        while not self._stop.wait(1):
            filters: Json = random.choice([{}, {"running_only": True}, {"outcome": "dropped"}, {"switch_id": "router-1"}, {"vm": random.choice(vms)}])
            self._client.call(random.choice(self._client.servers), "ListTraces", {"page_size": 10, **filters}, timeout=2)
            vm = random.choice(vms)
            record_listing(self._client, random.choice(self._client.servers), random.choice([
                {"vm": vm}, {"running_only": True}, {"vm": vm, "running_only": True}, {"vm": vm, "outcome": random.choice(OUTCOMES)},
                {"switch_id": f"router-{random.randrange(ROUTER_COUNT)}", "outcome": "dropped"}]))


def record_listing(client: Client, server: str, filters: Json, timeout: float = 2) -> None:
    """Reads every page of one list from server, and records only its IDs. It records nothing if a call fails."""
    start, trace_ids, page_token = time.time(), [], ""
    while True:
        request = {**filters, "page_size": LISTING_PAGE_SIZE, "page_token": page_token}
        status, _, body = client.post(server, "/hoptrace.v1.TraceService/ListTraces", json.dumps(request).encode(), timeout)
        if status != 200:
            return
        response = json.loads(body)
        trace_ids += [trace["id"] for trace in response.get("traces", [])]
        if not (page_token := response.get("next_page_token")):
            client.record.append("listing", server=server, filters=filters, start=start, end=time.time(), ids=trace_ids)
            return


def record_drops(client: Client, request: Json) -> Json:
    """Records and returns the drop history of the last DROP_PERIOD, which is empty if the call fails."""
    start = time.time()
    request = {**request, "since": datetime.datetime.fromtimestamp(start - DROP_PERIOD, datetime.UTC).isoformat()}
    status, response = client.call(random.choice(client.servers), "ListDrops", request, timeout=8)
    response = response if status == 200 else {}
    client.record.append("drops", request=request, start=start, end=time.time(), response=response)
    return response


def export_final_traces(client: Client, trace_ids: Iterable[str]) -> None:
    """Reads each trace with its evidence until its attachment has finished, for at most FINISH_TIMEOUT in all."""
    deadline = time.monotonic() + FINISH_TIMEOUT
    for trace_id in dict.fromkeys(trace_ids):
        while True:
            status, response = client.call_with_retries("GetTrace", {"id": trace_id, "include_evidence": True},
                                                        retry_timeout=deadline - time.monotonic())
            if status != 200 or response["trace"].get("attachment_finished") or time.monotonic() > deadline:
                break
            time.sleep(1)


def list_all_traces(client: Client) -> list[Json]:
    traces, page_token = [], ""
    while True:
        status, response = client.call_with_retries("ListTraces", {"page_size": 200, "page_token": page_token}, timeout=20)
        if status != 200:
            raise RuntimeError(f"ListTraces returned status {status}: {response}")
        traces += response.get("traces", [])
        if not (page_token := response.get("next_page_token", "")):
            return traces


def record_final_lists(client: Client, trace_ids: Iterable[str]) -> None:
    """Waits for trace_ids to finish, then records the list of all traces and the incidents."""
    export_final_traces(client, trace_ids)
    client.record.append("final_list", traces=[[trace["id"], trace["request"].get("note")] for trace in list_all_traces(client)])
    for server in client.servers:
        for filters in [{"outcome": outcome} for outcome in OUTCOMES] + [{"switch_id": f"router-{number}"} for number in range(ROUTER_COUNT)]:
            record_listing(client, server, filters, timeout=20)
        status, response = client.call(server, "ListIncidents", {"limit": 1000}, timeout=20)
        if status == 200:
            client.record.append("final_incidents", server=server, incidents=response.get("incidents", []))


def record_final_state(lab: Lab, client: Client, trace_ids: Iterable[str]) -> None:
    """Records the final lists, and what is left at the lab's switches."""
    record_final_lists(client, trace_ids)
    deadline = time.monotonic() + RULE_RELEASE_TIMEOUT
    while (switches := lab.get_status()["switches"])["agents"]["trace_rule_count"] and time.monotonic() < deadline:
        time.sleep(1)
    lab.record.append("final_status", status={"switches": switches})
