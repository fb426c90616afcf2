#!/usr/bin/env python3
"""Usage: drain.py NAME LAB_BINARY HOPTRACE_BINARY RUN_ARGUMENT...

Runs a backlog scenario, and prints its score, the counters of each second of the drain, and the excess by kind of trace.
The lab needs trace-times.patch. COLLECTOR_CPUS and CONTROLLER_CPUS list a taskset argument for each node, separated by spaces.
PROFILE=1 writes profiles of the drain.
"""
import collections, json, os, re, subprocess, sys, threading, time, urllib.request

name, lab_binary, binary = sys.argv[1], sys.argv[2], os.path.abspath(sys.argv[3])
with open(f"{name}.sh", "w") as wrapper:
    wrapper.write(f'''#!/bin/bash
case $1 in collector) cpus=($COLLECTOR_CPUS);; controller) cpus=($CONTROLLER_CPUS);; *) exec {binary} "$@";; esac
[ -z "$cpus" ] && exec {binary} "$@" --pprof
exec taskset -c ${{cpus[${{3//[^0-9]/}} % ${{#cpus[@]}}]}} {binary} "$@" --pprof
''')
os.chmod(f"{name}.sh", 0o755)
with open(f"{name}.log", "w") as log:
    lab = subprocess.Popen([lab_binary, "run", *sys.argv[4:], "--report", f"{name}.json", "--hoptrace-binary", os.path.abspath(f"{name}.sh")],
                           stdout=log, stderr=log, env={**os.environ, "TRACE_TIMES": f"{name}.times"})


def download(address, path, output_path):
    open(output_path, "wb").write(urllib.request.urlopen(f"http://{address}/debug/pprof/{path}").read())


def read_cpu_seconds(process_id):
    fields = open(f"/proc/{process_id}/stat").read().split()
    return (int(fields[13]) + int(fields[14])) / 100


samples, is_profiling = [], False
while lab.poll() is None:
    totals, addresses, sample_time = collections.Counter(), {}, time.time()
    for process_id in [lab.pid] + subprocess.run(["pgrep", "-P", str(lab.pid)], capture_output=True, text=True).stdout.split():
        try:
            arguments = open(f"/proc/{process_id}/cmdline").read().split("\0")
            role = arguments[1]
            totals[role if role in ("collector", "controller", "run") else "switches"] += read_cpu_seconds(process_id)
            addresses[role] = arguments[arguments.index("--metrics-address") + 1]
            if role == "collector":
                page = urllib.request.urlopen(f"http://{addresses[role]}/metrics", timeout=3).read().decode()
                for key, value in re.findall(r"^(?:hoptrace_collector_)?(\w+)(?:\{.*\})? (\S+)$", page, re.M):
                    totals[key] += float(value)
        except (OSError, ValueError, IndexError):
            pass  # A switch process, or a node that is starting or has exited.
    samples.append((sample_time, totals))
    if os.environ.get("PROFILE") and not is_profiling and "records held" in open(f"{name}.log").read():
        is_profiling = True
        for role in ("collector", "controller"):
            threading.Thread(target=download, args=(addresses[role], "profile?seconds=7", f"{name}.{role}.cpu")).start()
            for delay in (0, 3.5, 8):
                threading.Timer(delay, download, (addresses[role], "heap", f"{name}.{role}.heap{delay}")).start()
    time.sleep(max(0, 1 - (time.time() - sample_time)))


def compute_quantile(values, share):
    return sorted(values)[min(len(values) - 1, int(len(values) * share))]


hold, *traces = [json.loads(line) for line in open(f"{name}.times")]
if "release" in hold:
    release, clock_offset = hold["release"], min(trace["created"] - trace["submit"] for trace in traces)
    print("s, cores of collectors controllers switches, per s: million records, verdicts; MiB")
    for (start, before), (end, after) in zip(samples, samples[1:]):
        if -1 < end - clock_offset - release < 9:
            rates = {key: (after[key] - before[key]) / (end - start) for key in ("collector", "controller", "switches", "records_total", "verdicts_total")}
            print(f"{end - clock_offset - release:.1f} {rates['collector']:.1f} {rates['controller']:.1f} {rates['switches']:.1f}",
                  f"{rates['records_total'] / 1e6:.1f} {rates['verdicts_total']:.0f} {after['process_resident_memory_bytes'] / 2**20:.0f}")
    groups = collections.defaultdict(list)
    for trace in traces:
        phase = ("before" if trace["submit"] + trace["wait"] < release else "after" if trace["submit"] > release else
                 "held" if trace["submit"] + trace["reference"] < release + 6 else "marking")
        groups[phase + (" total loss" if trace["total_loss"] else "")].append(trace)
    print("traces, count, p50 and p99 of: excess; its part until the last record left its switch; from then to sealing; from then to the client")
    for phase, group in sorted(groups.items()):
        excesses = [max(0, trace["wait"] - trace["reference"]) for trace in group]
        commit_times = [trace["submit"] + trace["wait"] + clock_offset - trace["sealed"] for trace in group]
        handover_delays = [trace["handover"] - trace["submit"] - trace["reference"] for trace in group]
        sealing_times = [trace["sealed"] - clock_offset - trace["handover"] for trace in group]
        print(phase, len(group), *(f"{compute_quantile(values, share):.2f}" for values in (excesses, handover_delays, sealing_times, commit_times) for share in (0.5, 0.99)))
report = json.load(open(f"{name}.json"))
print(*re.findall(r"\d+ records held|lagged .*|(?<=^gates            ).*", open(f"{name}.log").read(), re.M), sep="; ")
print("million records received", round(max(totals["records_total"] for _, totals in samples) / 1e6, 1))
print("wrong {wrong_verdict_count} misses {miss_count} affected {affected_excess_p99_s} others {unaffected_excess_p99_s}".format(**report),
      "acknowledgement {acknowledgement_p99_s} cores {collector_cpu_cores:.2f} {controller_cpu_cores:.2f}".format(**report),
      "MiB", *(report[key] >> 20 for key in ("collector_peak_rss_bytes", "controller_peak_rss_bytes", "agent_peak_buffer_bytes")))
