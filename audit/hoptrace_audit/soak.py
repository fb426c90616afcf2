"""A long run under random faults, which samples the resources of every process."""

import json
import pathlib
import random
import re
import threading
import time

from . import network
from .lab import Lab, fetch_text
from .record import Json, RecordWriter
from .workload import SKEWED_MIX, Workload, export_final_traces, record_final_state

FLOW_COUNT, VARIED_FLOW_COUNT, TRACES_PER_SECOND = 34, 26, 5
RETENTION = 300
SAMPLE_INTERVAL = 10
EXPORT_DELAY = 100
METRICS = {"resident_bytes": "process_resident_memory_bytes", "heap_bytes": "go_memstats_heap_inuse_bytes",
           "goroutine_count": "go_goroutines", "descriptor_count": "process_open_fds", "start_time": "process_start_time_seconds",
           "store_bytes": "etcd_mvcc_db_total_size_in_bytes", "store_used_bytes": "etcd_mvcc_db_total_size_in_use_in_bytes",
           "key_count": "etcd_debugging_mvcc_keys_total", "watcher_count": "etcd_debugging_mvcc_watcher_total",
           "agent_connection_count": "hoptrace_collector_agent_connections"}

# controller-1 and collector-1 are never restarted, so that a leak in them accumulates.
FAULTS = [
    "kill controller=controller-2 duration=4s", "kill controller=controller-3 duration=4s", "kill collector=collector-2 duration=6s",
    "restart collector=collector-3", "restart controller=controller-2", "empty_disk controller=controller-3 duration=2s",
    "pause controller=leader duration=8s", "pause collector=random duration=10s", "pause collector=all duration=5s",
    "partition controller=leader duration=6s", "partition controller=leader one_way=outgoing duration=6s",
    "partition collector=random one_way=incoming duration=6s", "partition switch=all peers=[collector-1] duration=6s",
    "lose_replies collector=random duration=3s", "slow_disk controller=leader delay=150ms duration=6s",
    "full_disk controller=controller-2 duration=4s", "step_clock collector=random offset=2m duration=8s",
    "restart switch=random count=3", "stop_agent switch=random duration=5s", "hold_records switch=random count=4 delay=2s duration=10s",
    "reorder_records switch=all delay={min:\t0s,max:\t2s} duration=8s", "lose_records switch=all probability=0.3 duration=8s",
    "lose_requests switch=all probability=0.3 duration=8s", "replay_records switch=all delay=4s probability=0.3 duration=8s",
    "refuse_arming switch=random duration=8s", "restart switch=random count=3 loses_records=true", "restart switch=all",
    "restart switch=random role=hypervisor count=8", "restart switch=random role=hypervisor count=8 loses_records=true",
    "kill switch=random duration=4s", "stop_agent switch=busiest duration=3s loses_records=true", "pause switch=random duration=3s",
    "hold_records switch=all delay={min:\t0s,max:\t3s} duration=18s", "fill_rule_table switch=busiest duration=6s",
    "kill collector=collector-3 controller=controller-3 duration=3s",
]


def take_sample(lab: Lab) -> Json:
    status = lab.get_status()
    nodes = {}
    for name, address in status["metrics_addresses"].items():
        text = fetch_text(address, "/metrics")
        nodes[name] = {key: float(match[1]) for key, metric in METRICS.items() if (match := re.search(rf"^{metric} (\S+)$", text, re.M))}
    agents = status["switches"]["agents"]
    nodes["switches"] = {key: agents[key] for key in ("trace_rule_count", "trace_count", "session_count", "buffer_bytes")}
    nodes["switches"]["record_file_bytes"] = sum(path.stat().st_size for path in lab.directory.glob("data/switches-*/*.records"))
    for children in pathlib.Path(f"/proc/{lab.process.pid}/task").glob("*/children"):
        try:
            for process_id in children.read_text().split():
                process = pathlib.Path("/proc", process_id)
                if name := re.search(r"\0(switches-\d+)\0", (process / "cmdline").read_text()):
                    # VmRSS would include the lab's memory-mapped ledger, which grows with every marked packet.
                    nodes[name[1]] = {"anonymous_bytes": 1024 * int(re.findall(r"RssAnon:\s*(\d+)", (process / "status").read_text())[0]),
                                      "descriptor_count": len(list((process / "fd").iterdir()))}
        except OSError:  # The thread or the process has ended.
            continue
    return {"time": time.time(), "nodes": nodes}


def run_soak(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int, duration: float, arming: str) -> None:
    """Writes record.jsonl.gz to directory, and the samples also to samples.jsonl, which can be read during the run."""
    flows = network.generate_flows(seed, FLOW_COUNT)
    flows += [{**flow, "name": f"varied-{flow['name']}"} for flow in network.generate_varied_flows(seed + 1, VARIED_FLOW_COUNT)]
    record = RecordWriter(directory / "record.jsonl.gz")
    scenario = network.build_scenario(flows, [f"--retention={RETENTION}s", "--store-history=1m"])
    stop = threading.Event()
    generator = random.Random(seed)

    def write_samples() -> None:
        with (directory / "samples.jsonl").open("w") as file:
            while not stop.wait(SAMPLE_INTERVAL):
                sample = take_sample(lab)
                record.append("sample", **sample)
                print(json.dumps(sample), file=file, flush=True)

    with Lab(binary_directory, directory, scenario, record, ["--seed", str(seed), "--arming", arming]) as lab:
        status = lab.get_status()
        record.append("setup", run="soak", flows=flows, status=status, retention=RETENTION, duration=duration)
        sampler = threading.Thread(target=write_samples, daemon=True)
        sampler.start()
        end_time = time.monotonic() + duration
        with Workload(lab.client, status["requests"], TRACES_PER_SECOND, seed, mix=SKEWED_MIX) as workload:
            while time.monotonic() < end_time:
                lab.inject_fault(generator.choice(FAULTS))
                time.sleep(generator.uniform(8, 20))
                export_count = len(workload.trace_ids) - EXPORT_DELAY * TRACES_PER_SECOND
                export_final_traces(lab.client, [workload.trace_ids.popleft() for _ in range(export_count)])
        record_final_state(lab, lab.client, workload.trace_ids)
        time.sleep(3 * SAMPLE_INTERVAL)
        stop.set()
        sampler.join()
    record.close()
