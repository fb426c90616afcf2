"""Measures one tenant's delay and loss while another runs 500 probe traces at 1,000 marks a second on the same switches.

Usage: probe-delay.py HOPTRACE_LAB [control] [isolate]

A control run has no traces. A third tenant sends 500 packets a second in their place.
With isolate, the switches get three cores that the controller, the collector and the clients do not use.
"""

import collections
import http.client
import json
import os
import ssl
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

SCENARIO = """
cluster: {controller_count: 1, collector_count: 1}
flows:
  - {name: bystander, path: [host-1, router-1, host-2], traffic: {packets_per_second: 2000}}
  - {name: probed, path: [host-1, router-1, host-2], traffic: {pattern: idle}}
"""
CONTROL_FLOW = "  - {name: control, path: [host-1, router-1, host-2], traffic: {packets_per_second: 500}}\n"
IS_CONTROL = "control" in sys.argv[2:]
TRACE_COUNT = 500
CLIENT_COUNT = 50
PHASE_SECONDS = 10
MANTISSA_BITS = 5


@dataclass
class Reading:
    delay_counts: list[int]
    missing_count: int
    mark_count: int


def compute_quantile(counts: list[int], probability: float) -> float:
    """Returns milliseconds, as traffic.Stats.ComputeDelayQuantile does."""
    remaining = probability * sum(counts)
    for bucket, count in enumerate(counts):
        remaining -= count
        if count > 0 and remaining <= 0:
            shift = max((bucket >> MANTISSA_BITS) - 1, 0)
            return ((bucket - (shift << MANTISSA_BITS) + 1) << shift) / 1000
    return 0


def measure(binary: str, directory: Path) -> None:
    environment = {**os.environ, "HOPTRACE_LAB_DIRECTORY": str(directory)}

    def read_status() -> str:
        return subprocess.run([binary, "status"], env=environment, check=True, capture_output=True, text=True).stdout

    def read_counters() -> Reading:
        switches = json.loads(read_status())["switches"]
        guests = switches["guests"]
        return Reading(guests["delay_counts"], guests["sent_count"] - guests["received_count"], switches["agents"]["marked_packet_count"])

    def report_phase(name: str, before: Reading, seconds: float) -> Reading:
        time.sleep(max(seconds, 0))
        after = read_counters()
        counts = [new - old for new, old in zip(after.delay_counts, before.delay_counts, strict=True)]
        print(f"{name:7} p50 {compute_quantile(counts, 0.5):5.2f} p99 {compute_quantile(counts, 0.99):6.2f} max {compute_quantile(counts, 1):6.2f} ms,"
              f" {sum(counts)} packets, {after.missing_count} lost or in flight, {after.mark_count - before.mark_count} probes")
        return after

    server = next(line for line in (directory / "env.sh").read_text().splitlines() if "HOPTRACE_SERVER" in line).split("=")[1]
    context = ssl.create_default_context(cafile=directory / "authority/ca.pem")
    headers = {"Authorization": "Bearer " + (directory / "token").read_text().strip(), "Content-Type": "application/json"}

    def call_each(method: str, bodies: list[str]) -> list[bytes]:
        def call(share: list[str]) -> list[bytes]:
            connection, replies = http.client.HTTPSConnection(server, context=context), []
            for body in share:
                connection.request("POST", "/hoptrace.v1.TraceService/" + method, body, headers)
                replies.append(connection.getresponse().read())
            return replies

        with ThreadPoolExecutor(CLIENT_COUNT) as pool:
            return [reply for replies in pool.map(call, [bodies[index::CLIENT_COUNT] for index in range(CLIENT_COUNT)]) for reply in replies]

    request = json.loads(read_status())["requests"]["probed"] | {"probe": True, "packet_cap": 1000, "marks_per_second": 1000, "window": "15s"}
    reading = report_phase("before", read_counters(), PHASE_SECONDS)
    if IS_CONTROL:
        return
    start_time = time.monotonic()
    ids = [json.loads(reply)["trace"]["id"] for reply in call_each("CreateTrace", [json.dumps({"request": request})] * TRACE_COUNT)]
    reading = report_phase("probing", reading, start_time + PHASE_SECONDS - time.monotonic())
    report_phase("ending", reading, PHASE_SECONDS)
    replies = call_each("GetTrace", [json.dumps({"id": trace_id, "wait": "20s"}) for trace_id in ids])
    verdicts = [json.loads(reply)["trace"].get("verdict", {}) for reply in replies]
    print(dict(collections.Counter(f"{verdict.get('outcome')} {verdict.get('reason', '')}".strip() for verdict in verdicts)))


def isolate_switches(lab_id: int) -> None:
    cores = sorted(os.sched_getaffinity(0))
    child_ids = [int(child) for path in Path(f"/proc/{lab_id}/task").glob("*/children") for child in path.read_text().split()]
    for process_id in [os.getpid(), lab_id, *child_ids]:
        is_switch = Path(f"/proc/{process_id}/cmdline").read_text().split("\0")[1] == "switch"
        for thread in Path(f"/proc/{process_id}/task").iterdir():
            os.sched_setaffinity(int(thread.name), cores[-3:] if is_switch else cores[:-3])


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        scenario, directory = Path(name) / "probes.yaml", Path(name) / "work"
        scenario.write_text(SCENARIO + CONTROL_FLOW if IS_CONTROL else SCENARIO)
        with subprocess.Popen([sys.argv[1], "up", scenario, "--work-directory", directory], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as lab:
            try:
                while not (directory / "env.sh").exists() and lab.poll() is None:
                    time.sleep(0.5)
                if "isolate" in sys.argv[2:]:
                    isolate_switches(lab.pid)
                time.sleep(3)
                measure(sys.argv[1], directory)
            finally:
                lab.terminate()


if __name__ == "__main__":
    main()
