"""Prints the samples of each eBPF program in the perf files of linux-profile_test.go.txt, as a percentage of iperf3's other samples."""
import collections
import re
import subprocess
import sys

for path in sys.argv[1:]:
    output = subprocess.run(["perf", "script", "-i", path, "-F", "comm,ip,sym"], capture_output=True, text=True, check=True).stdout
    counts: collections.Counter[str] = collections.Counter()
    for sample in output.split("\n\n"):
        lines = sample.strip().split("\n")
        if lines[0].startswith(("iperf3", "perf-exec")):
            frames = [line.split()[1] for line in lines[1:9] if len(line.split()) > 1]
            program = next((frame.split("_ht_")[1] for frame in frames if "_ht_" in frame), "other")
            counts["dispatch" if frames and re.match("bpf_trace_run|__traceiter|__bpf_trace", frames[0]) else program] += 1
    other_count = counts.pop("other")
    shares = ", ".join(f"{name} {100 * count / other_count:.1f}" for name, count in counts.most_common(9))
    print(f"{path.split('/')[-1]}: {100 * sum(counts.values()) / other_count:.1f}: {shares}")
