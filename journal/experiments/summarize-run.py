"""Print the main figures of a lab run in a few lines. Usage: summarize-run.py REPORT_JSON RUN_OUTPUT"""

import collections
import json
import pathlib
import re
import sys
from typing import Any

MAX_LENGTH = 1950
MEBIBYTE = 1 << 20


def format_values(values: dict[str, Any], keys: str) -> str:
    """Join the values of the space-separated keys with slashes. None is infinite."""
    return "/".join("inf" if values[key] is None else f"{values[key]:.5g}" for key in keys.split())


def count_misses(output: str) -> str:
    """Group the listed misses by cause, with the flow group and switch that are the most frequent."""
    causes: dict[str, list[tuple[str, str]]] = collections.defaultdict(list)
    for name, cause in re.findall(r"^\s*miss:?\s+(\S+) \(.*?\): (.*)$", output, re.MULTILINE):
        switch = re.search(r'(?:at \\?"|SwitchID:)([\w-]+)', cause)
        kind = re.sub(r' at \\?".*|\{.*\}|\d+', "", cause).removeprefix("inconclusive: ")
        if "omits" in kind:
            kind = "omits late site" if "none of the flow" in kind else "omits site"
        causes[kind[:28]].append((re.sub(r"[-/#\d]+$", "", name), switch[1] if switch else ""))
    parts = []
    for kind, misses in sorted(causes.items(), key=lambda item: -len(item[1])):
        modes = [collections.Counter(column).most_common(1)[0] for column in zip(*misses)]
        parts.append(f"{len(misses)} {kind} ({', '.join(f'{count} {value}' for value, count in modes)})")
    return "; ".join(parts)


def list_lines(report: dict[str, Any], output: str) -> list[str]:
    """Return the summary's lines, the most important first."""
    gates = {key: report[key] for key in list(report)[4:13] if report[key]}
    memory_keys = ["peak_rss_bytes", "collector_peak_rss_bytes", "controller_peak_rss_bytes", "agent_peak_buffer_bytes"]
    lines = [
        f"{report['scenario']} seed {report['seed']} gates {gates}",
        "traces/unacked/marking/misses " + format_values(report, "trace_count unacknowledged_count peak_marking_trace_count miss_count"),
        "conclusive/live " + format_values(report, "conclusive_share conclusive_share_of_live"),
        "wait50/99/all99 " + format_values(report, "wait_p50_s wait_p99_s all_wait_p99_s"),
        "loss50/99 " + format_values(report, "loss_wait_p50_s loss_wait_p99_s"),
        "excess99/other/affected/max " + format_values(report, "excess_p99_s unaffected_excess_p99_s affected_excess_p99_s affected_excess_max_s"),
        "ack99 " + format_values(report, "acknowledgement_p99_s"),
        "dead notice/wait " + format_values(report, "dead_switch_notice_s dead_switch_wait_p99_s"),
        "rate/cpu/coll/ctl/peak " + format_values(
            report, "sustained_traces_per_second cpu_seconds_per_trace collector_cpu_cores controller_cpu_cores peak_cpu_cores"),
        "MiB all/coll/ctl/agents " + "/".join(str(report[key] // MEBIBYTE) for key in memory_keys),
        "misses: " + count_misses(output),
    ]
    network_rows = re.findall(r"(\d+) lost in full sockets, (\S+) s of CPU; .* most (\S+), skipped (\d+)", output)
    lines += ["lab lost/cpu/lag/skipped " + "/".join(row) for row in network_rows]
    lines += [finding[:300] for finding in report["findings"][:2]]
    lines += [problem[:160] for problem in re.findall(r"^problem: .*", output, re.MULTILINE)[:1]]
    if report.get("targets"):
        lines.append("targets " + " ".join(("" if target["status"] == "met" else "!") + format_values(target, "value") for target in report["targets"]))
        lines += [f"{name} " + format_values(group, "conclusive_share_of_live wait_p50_s wait_p99_s") for name, group in report["groups"].items()]
    for phase in report["phases"]:
        lines.append(phase["name"][:5] + " " + "/".join("inf" if value is None else f"{value:.3g}" for value in list(phase.values())[1:]))
    for key in ["miss_count", "rss_bytes", "store_size_bytes"]:
        step = 1 if key == "miss_count" else 1 + len(report["timeline"]) // 8
        lines.append(f"timeline {key} " + ",".join(str(row[key] // (1 if key == "miss_count" else MEBIBYTE)) for row in report["timeline"][::step]))
    return lines


def main() -> None:
    report_path, output = pathlib.Path(sys.argv[1]), pathlib.Path(sys.argv[2]).read_text()
    if not report_path.exists():
        print(output[-MAX_LENGTH:])
        return
    print("\n".join(list_lines(json.loads(report_path.read_text()), output))[:MAX_LENGTH])


main()
