#!/usr/bin/env python3
"""Checks hoptrace's promises from outside. See docs/promises.md. Exits 1 if a check fails."""

import argparse
import concurrent.futures
import pathlib
import random
import subprocess
import sys
import tempfile
import traceback
from typing import Any

from hoptrace_audit.archiverun import run_archive
from hoptrace_audit.bulkrun import run_bulk
from hoptrace_audit.faultrun import (ALL_FAULTS_PLAN, BACKLOG_PLAN, COMPACT_PLAN, HEALTH_PLAN, LATE_RECORD_PLAN, PEAK_PLAN, PROBE_PLAN, PROCESS_PLAN,
                                     RARE_LOSS_PLAN, RESTART_PLAN, SHORT_COMPACT_PLAN, SWITCH_CLOCK_PLAN, TICKET_PLAN, TRAFFIC_PLAN, run_faults)
from hoptrace_audit.hostrun import run_real_hosts
from hoptrace_audit.operatorrun import run_operator_tasks, run_wrong_clock
from hoptrace_audit.overloadrun import run_overload
from hoptrace_audit.report import check_record
from hoptrace_audit.soak import run_soak
from hoptrace_audit.supportrun import run_support
from hoptrace_audit.upgraderun import run_upgrade
from hoptrace_audit.zonerun import run_zone_loss

REPOSITORY = pathlib.Path(__file__).resolve().parent.parent
MAX_PARALLEL_RUN_COUNT = 4
RUNS: dict[str, tuple[Any, ...]] = {
    "traffic-ahead": (run_faults, TRAFFIC_PLAN, "ahead"), "traffic-per-trace": (run_faults, TRAFFIC_PLAN, "per-trace"),
    "health": (run_faults, HEALTH_PLAN, "ahead"), "archive": (run_archive,),
    "ahead": (run_faults, ALL_FAULTS_PLAN, "ahead"), "per-trace": (run_faults, ALL_FAULTS_PLAN, "per-trace"),
    "operator": (run_operator_tasks,), "wrong-clock": (run_wrong_clock,), "overload": (run_overload,),
    "processes": (run_faults, PROCESS_PLAN, "ahead"), "restarts-ahead": (run_faults, RESTART_PLAN, "ahead"),
    "restarts-per-trace": (run_faults, RESTART_PLAN, "per-trace"), "backlog": (run_faults, BACKLOG_PLAN, "ahead"),
    "tickets": (run_faults, TICKET_PLAN, "per-trace"), "probes": (run_faults, PROBE_PLAN, "ahead"),
    "late-records": (run_faults, LATE_RECORD_PLAN, "ahead"), "peak": (run_faults, PEAK_PLAN, "ahead"),
    "switch-clocks": (run_faults, SWITCH_CLOCK_PLAN, "ahead"), "compact-ahead": (run_faults, COMPACT_PLAN, "ahead"),
    "compact-per-trace": (run_faults, COMPACT_PLAN, "per-trace"), "rare-loss": (run_faults, RARE_LOSS_PLAN, "ahead"),
    "compact-short": (run_faults, SHORT_COMPACT_PLAN, "ahead"),
    "zone-loss": (run_zone_loss,), "bulk": (run_bulk,), "support": (run_support,), "real-hosts": (run_real_hosts,),
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    modes = parser.add_subparsers(dest="mode", required=True)
    modes.add_parser("check", help="check the records in a directory again").add_argument("output_directory", type=pathlib.Path)
    full, soak = modes.add_parser("full", help="all runs, four at a time"), modes.add_parser("soak", help="a long run under random faults in each arming mode")
    full.add_argument("--runs", nargs="*", choices=RUNS, default=list(RUNS))
    full.add_argument("--earlier-binary-directory", type=pathlib.Path, help="holds both programs of the last release; adds a run that upgrades from it")
    soak.add_argument("--duration", type=int, default=3600, help="seconds of load (default 3600)")
    for mode in (full, soak):
        mode.add_argument("--seed", type=int, default=random.randrange(2**31), help="fixes the flows and the requests (default: random)")
        mode.add_argument("--output-directory", type=pathlib.Path, help="a new directory for records and logs (default: a temporary one, which is kept)")
        mode.add_argument("--binary-directory", type=pathlib.Path, help="holds hoptrace and hoptrace-lab (default: build this checkout)")
    return parser.parse_args()


def execute_runs(arguments: argparse.Namespace, directory: pathlib.Path) -> bool:
    """Returns whether every run came to its end."""
    print(f"seed {arguments.seed}, output in {directory}", flush=True)
    binary_directory = (arguments.binary_directory or directory / "bin").resolve()
    if not arguments.binary_directory:
        subprocess.run(["go", "build", "-o", f"{binary_directory}/", "./cmd/hoptrace", "./cmd/hoptrace-lab"], cwd=REPOSITORY, check=True)
    runs: dict[str, tuple[Any, ...]]
    if arguments.mode == "soak":
        runs = {f"soak-{arming}": (run_soak, arguments.duration, arming) for arming in ("ahead", "per-trace")}
    else:
        runs = {name: RUNS[name] for name in arguments.runs}
        if arguments.earlier_binary_directory:
            runs["upgrade"] = run_upgrade, arguments.earlier_binary_directory.resolve()
    with concurrent.futures.ProcessPoolExecutor(MAX_PARALLEL_RUN_COUNT) as executor:
        futures = []
        for index, (name, (function, *options)) in enumerate(runs.items()):
            (directory / name).mkdir(parents=True)
            futures.append(executor.submit(function, binary_directory, directory / name, arguments.seed + index, *options))
    errors = [error for future in futures if (error := future.exception())]
    for error in errors:
        traceback.print_exception(error)
    return not errors


def main() -> int:
    arguments = parse_arguments()
    directory = (arguments.output_directory or pathlib.Path(tempfile.mkdtemp(prefix="audit-"))).resolve()
    results = [] if arguments.mode == "check" else [execute_runs(arguments, directory)]
    paths = sorted([*directory.rglob("record.jsonl.gz"), *directory.rglob("guards.jsonl.gz")])
    with concurrent.futures.ProcessPoolExecutor(MAX_PARALLEL_RUN_COUNT) as executor:
        for path, future in [(path, executor.submit(check_record, path)) for path in paths]:
            has_passed, report = (False, f"\n{path}\n{''.join(traceback.format_exception(future.exception()))}") if future.exception() else future.result()
            print(report, flush=True)
            results.append(has_passed)
    has_passed = all([paths, *results])
    print("\nPASS" if has_passed else "\nFAIL")
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
