"""Traces age, move to the archive and expire, while the controllers lose their disks one after another."""

import concurrent.futures
import itertools
import pathlib
import random
import threading
import time

from . import network
from .api import Client
from .faultrun import inject_faults
from .guards import record_expectation
from .lab import Lab
from .record import RecordWriter
from .workload import SHORT_DEADLINE_MIX, Workload, export_final_traces, record_final_state

FLOW_COUNT, TRACES_PER_SECOND, REVISITOR_COUNT, EXPORTER_COUNT = 11, 12, 3, 12
# All in seconds. A key is repeated only while its trace cannot expire before the last retry.
RETENTION, KEY_MARGIN, EXPORT_AGE, REVISIT_INTERVAL = 120, 15, 40, 0.05
FAULTS = [
    ("kill collector=busiest duration=2s", 35), ("empty_disk controller=controller-1 duration=1s", 14), ("empty_disk controller=controller-2 duration=1s", 14),
    ("empty_disk controller=controller-3 duration=1s", 14), ("old_disk controller=leader age=20s start=21s duration=1s", 32),
    ("kill controller=all duration=1s", 10), ("full_disk controller=follower duration=6s", 14), ("step_clock controller=leader offset=2h duration=20s", 24),
    ("pause controller=leader duration=7s", 10), ("partition controller=follower duration=8s", 12), ("empty_disk controller=leader", 30),
]


def revisit_traces(client: Client, workload: Workload, stop: threading.Event) -> None:
    """Reads traces of every age, most often those near their retention, and repeats their submissions."""
    while not stop.wait(REVISIT_INTERVAL):
        submissions, now = workload.submissions.copy(), time.time()
        near_retention = [submission for submission in submissions if abs(now - submission.time - RETENTION) < KEY_MARGIN]
        if submissions:
            submission = random.choice(random.choice([submissions, near_retention or submissions]))
            client.call(random.choice(client.servers), "GetTrace", {"id": submission.trace_id, "include_evidence": True})
            if now - submission.time < RETENTION - KEY_MARGIN:
                client.call(random.choice(client.servers), "CreateTrace", submission.body)


def export_traces_in_time(client: Client, workload: Workload, stop: threading.Event, first_index: int) -> None:
    """Reads the final state of one in EXPORTER_COUNT traces before it can expire."""
    for index in itertools.count(first_index, EXPORTER_COUNT):
        while index >= len(workload.submissions) or workload.submissions[index].time > time.time() - EXPORT_AGE:
            if stop.wait(REVISIT_INTERVAL):
                return
        export_final_traces(client, [workload.submissions[index].trace_id])


def run_archive(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int) -> None:
    flows = network.generate_flows(seed, FLOW_COUNT)
    record = RecordWriter(directory / "record.jsonl.gz")
    with Lab(binary_directory, directory, network.build_scenario(flows, [f"--retention={RETENTION}s"]), record, ["--seed", str(seed)]) as lab:
        status, stop = lab.get_status(), threading.Event()
        record.append("setup", run="archive", flows=flows, status=status, retention=RETENTION)
        with concurrent.futures.ThreadPoolExecutor(REVISITOR_COUNT + EXPORTER_COUNT) as executor:
            with Workload(lab.client, status["requests"], TRACES_PER_SECOND, seed, mix=SHORT_DEADLINE_MIX) as workload:
                futures = [executor.submit(revisit_traces, lab.client, workload, stop) for _ in range(REVISITOR_COUNT)]
                futures += [executor.submit(export_traces_in_time, lab.client, workload, stop, index) for index in range(EXPORTER_COUNT)]
                try:
                    inject_faults(lab, FAULTS)
                finally:
                    stop.set()
            for future in futures:
                future.result()
        record_final_state(lab, lab.client, workload.trace_ids)
        archive = lab.client.call_with_retries("GetStatus", {})[1]["archive"]
        is_intact = "trace_count" in archive and "lost_segment_count" not in archive
        record_expectation(record, f"the archive has traces and no lost segment: {archive}", is_intact, True)
    record.close()
