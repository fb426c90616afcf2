#!/usr/bin/env python3
"""Usage: lab-cpu.py LAB_BINARY SCENARIO SCALE

Prints the CPU time of the switch processes from 36 s to 50 s of a run, and then the run's output. SCENARIO is peak.yaml with 50 s
of arrivals and an attachment period of 5 s. The count of datagrams is the machine's, so nothing else may send UDP.
"""
import os
import re
import subprocess
import sys
import time
from pathlib import Path


def read_counters(process_ids: list[str], read_time: float) -> list[float]:
    """Returns the user seconds, system seconds, sent datagrams and resident pages at read_time."""
    time.sleep(max(read_time - time.time(), 0))
    stats = [Path(f"/proc/{process_id}/stat").read_text().rsplit(")", 1)[1].split() for process_id in process_ids]
    user_ticks, system_ticks, page_count = (sum(int(fields[index]) for fields in stats) for index in (11, 12, 21))
    udp = [line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Udp:")][1]
    return [user_ticks / os.sysconf("SC_CLK_TCK"), system_ticks / os.sysconf("SC_CLK_TCK"), int(udp[4]), page_count]


binary, scenario, scale = sys.argv[1:]
with subprocess.Popen([binary, "run", scenario, "--scale", scale, "--seed", "1"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as lab:
    assert lab.stdout is not None
    progress = next(match for line in lab.stdout if (match := re.match(r"\s*([0-9.]+)s  \d+ of", line)))
    start_time = time.time() - float(progress[1])
    switch_process_ids = subprocess.check_output(["pgrep", "-P", str(lab.pid), "-f", " switch "], text=True).split()
    before, after = (read_counters(switch_process_ids, start_time + offset) for offset in (36, 50))
    user_cores, system_cores, datagram_rate = ((after[index] - before[index]) / 14 for index in range(3))
    print(f"{user_cores + system_cores:.2f} cores ({system_cores:.2f} in the kernel), {datagram_rate:.0f} datagrams/s, "
          f"{(user_cores + system_cores) / datagram_rate * 1e6:.1f} µs each, {after[3] * os.sysconf('SC_PAGE_SIZE') / 2**20:.0f} MiB", flush=True)
    print(lab.stdout.read())
