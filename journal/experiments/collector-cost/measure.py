#!/usr/bin/env python3
"""Prints each collector's cost for a trace in the steady state of a shortened scenario.

usage: [SCALE=1] [SEED=7] [WINDOW=25] [PROFILE=1] [UNSCORED=1] measure.py LAB SCENARIO OUTPUT_DIRECTORY TRACES_PER_SECOND HOPTRACE...

Each HOPTRACE runs one collector of the same cluster, so that variants share the traffic and the machine. Their metrics
are read 38 s after the first trace, and WINDOW seconds later.
"""
import collections
import concurrent.futures
import json
import os
import pathlib
import re
import shutil
import signal
import subprocess
import sys
import time
import urllib.request

lab, scenario, output, rate = sys.argv[1:5]
programs = [os.path.abspath(path) for path in sys.argv[5:]]
collector_count, window = len(programs), int(os.environ.get("WINDOW", "25"))
directory = pathlib.Path(output).resolve()
shutil.rmtree(directory, ignore_errors=True)
directory.mkdir(parents=True)
text = pathlib.Path(scenario).read_text()
text = re.sub(r"collector_count: \d+", f"collector_count: {collector_count}", text)
text = re.sub(r"duration: 220s, per_second: \d+", f"duration: {40 + window}s, per_second: {rate}", text)
(directory / "scenario.yaml").write_text(text)
wrapper = directory / "hoptrace"
cases = "".join(
    f'"collector collector-{index + 1}") echo "$@" >> {directory}/commands; exec {path} "$@" --pprof;;\n' for index, path in enumerate(programs))
wrapper.write_text(f'#!/bin/sh\ncase "$1 $3" in\n{cases}esac\nexec {programs[0]} "$@"\n')
wrapper.chmod(0o755)
process = subprocess.Popen(
    [lab, "run", directory / "scenario.yaml", "--seed", os.environ.get("SEED", "7"), "--scale", os.environ.get("SCALE", "1"),
     "--hoptrace-binary", wrapper, "--report", directory / "report.json"],
    stdout=(directory / "output").open("w"), stderr=subprocess.STDOUT)


def fetch(address: str, path: str) -> bytes:
    return bytes(urllib.request.urlopen(f"http://{address}{path}", timeout=window + 30).read())


def find_address(index: int) -> str:
    return str(re.findall(rf"--name collector-{index + 1} --metrics-address (\S+)", (directory / "commands").read_text())[0])


def read_metrics(index: int) -> dict[str, float]:
    sums: dict[str, float] = collections.defaultdict(float)
    for name, value in re.findall(r"^(\w+)(?:{.*})? (\S+)$", fetch(find_address(index), "/metrics").decode(), re.M):
        sums[name.removeprefix("hoptrace_collector_")] += float(value)
    return sums


def measure_collector(index: int) -> list[float]:
    before = read_metrics(index)
    if "PROFILE" in os.environ:
        (directory / f"{index}.cpu").write_bytes(fetch(find_address(index), f"/debug/pprof/profile?seconds={window}"))
    else:
        time.sleep(window)
    after = read_metrics(index)
    if "PROFILE" in os.environ:
        (directory / f"{index}.heap").write_bytes(fetch(find_address(index), "/debug/pprof/heap?gc=1"))
    count = after["verdicts_total"] - before["verdicts_total"]
    return [scale * (after[name] - before[name]) / count for name, scale in [
        ("process_cpu_seconds_total", 1e3), ("agent_dials_total", 1), ("sent_messages_total", 1), ("received_messages_total", 1),
        ("go_memstats_alloc_bytes_total", 1 / 1024)]] + [count, after["agent_connections"], after["process_resident_memory_bytes"] / 2**20]


while process.poll() is None:
    time.sleep(0.5)
    try:
        if read_metrics(0)["running_traces"] > 0:
            break
    except (OSError, IndexError):
        pass
time.sleep(38)
with concurrent.futures.ThreadPoolExecutor(collector_count) as executor:
    rows = list(executor.map(measure_collector, range(collector_count)))
print("ms dials sent received KiB traces connections MiB")
for path in dict.fromkeys(programs):
    own_rows = [row for row, program in zip(rows, programs) if program == path]
    print(os.path.basename(path), *(f"{sum(column) / len(column):.4g}" for column in zip(*own_rows)), flush=True)
if "UNSCORED" in os.environ:
    process.send_signal(signal.SIGINT)
    process.wait()
    sys.exit()
process.wait()
report = json.loads((directory / "report.json").read_text())
keys = ["conclusive_share", "wait_p50_s", "wait_p99_s", "loss_wait_p50_s", "loss_wait_p99_s", "excess_p99_s"]
print("exit", process.returncode, *(f"{key}={report[key]}" for key in keys))
