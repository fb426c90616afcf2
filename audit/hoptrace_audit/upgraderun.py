"""Upgrades a running cluster of the last release node by node, as CHANGELOG.md says, and rolls one controller back. The switches keep their old agents."""

import json
import os
import pathlib
import shutil
import subprocess
import time
from collections.abc import Iterable

from . import network
from .guards import record_expectation
from .history import NEW_VERDICT_FIELDS
from .lab import COMMAND_TIMEOUT, Lab
from .record import Json, RecordWriter
from .tunnelcapture import record_captures
from .workload import Workload, export_final_traces, list_all_traces, record_final_state

FLOW_COUNT, TRACES_PER_SECOND, LOAD_DURATION, EXPORT_COUNT = 17, 6, 40, 120
# Seconds of load between two steps of the upgrade.
STEP_INTERVAL = 8
VERDICT_EXIT_CODES = (0, 3, 4, 5)


def run_command(binary: pathlib.Path, lab: Lab, *arguments: str | pathlib.Path) -> subprocess.CompletedProcess[str]:
    environment = {"HOPTRACE_SERVER": ",".join(lab.client.servers), "HOPTRACE_TOKEN": lab.client.token,
                   "HOPTRACE_CA_FILE": str(lab.directory / "authority/ca.pem")}
    return subprocess.run([binary, *arguments], capture_output=True, text=True, check=False, timeout=COMMAND_TIMEOUT, env={**os.environ, **environment})


def export_traces(binary: pathlib.Path, lab: Lab, trace_ids: Iterable[str]) -> dict[str, Json]:
    return {trace_id: json.loads(run_command(binary, lab, "get", trace_id, "-o", "json").stdout) for trace_id in trace_ids}


def remove_defaults(value: object) -> object:
    """Returns None for a zero value, at any depth. The command line prints those of every field that its release knows."""
    if isinstance(value, dict):
        return {name: reduced for name, item in value.items() if (reduced := remove_defaults(item)) is not None} or None
    if isinstance(value, list):
        return [remove_defaults(item) for item in value] or None
    return None if value in (None, 0, "", "0") or str(value).endswith(("_unspecified", "marks_unchecked")) else value


def compare_exports(record: RecordWriter, lab: Lab, binary: pathlib.Path, old_exports: dict[str, Json]) -> None:
    """An export of the old release passes verify as it is. The new release exports the same trace."""
    path = lab.directory / "export.json"
    for trace_id, new_export in export_traces(binary, lab, old_exports).items():
        old_export = old_exports[trace_id]
        changed_fields = sorted(name for name in {*old_export, *new_export} - set(NEW_VERDICT_FIELDS)
                                if remove_defaults(old_export.get(name)) != remove_defaults(new_export.get(name)))
        record_expectation(record, f"the changed fields of {trace_id}", changed_fields, [])
        for release, export in {"old": old_export, "new": new_export}.items():
            path.write_text(json.dumps(export))
            result = run_command(binary, lab, "verify", path)
            record_expectation(record, f"verify of the {release} export of {trace_id}: {result.stderr}", result.returncode, 0)


def exercise_commands(record: RecordWriter, lab: Lab, binary: pathlib.Path, request: Json, trace_id: str) -> None:
    """Runs the commands of the last release's manual. trace_id is that of request."""
    flow, batch_path = request["flow"], lab.directory / "batch.csv"
    note = f"{request['note']}-{binary.parent.name}"
    source, destination = (f"[{address}]" if ":" in address else address for address in (flow["source_address"], flow["destination_address"]))
    text = f"{flow['protocol']} {source}:{flow['source_port']} -> {destination}:{flow['destination_port']}"
    batch_path.write_text(f"vm,nic,flow,probe,note\n{request['vm']},{request['nic']},{text},,{note}-batch\n")
    commands: list[list[str | pathlib.Path]] = [
        ["trace", "--vm", request["vm"], "--nic", request["nic"], "--flow", text, "--packet-cap", "20", "--note", f"{note}-trace"],
        ["rerun", trace_id, "--packet-cap", "20", "--note", f"{note}-rerun"], ["batch", batch_path, "--packet-cap", "20"],
        ["watch", trace_id], ["cancel", trace_id], ["get", trace_id, "--evidence"], ["get", trace_id, "-o", "markdown"], ["status"],
        ["list", "--outcome", "dropped", "--since", "1h", "--limit", "0"], ["list", "--switch", "router-1", "-o", "json"], ["incidents", "--period", "24h"],
        ["inventory", "get", request["vm"]], ["member", "list"], ["parse-flow", text], ["backup", lab.directory / "later.backup"]]
    for command in commands:
        result = run_command(binary, lab, *command)
        record_expectation(record, f"{binary} {command[0]} works: {result.stderr}", result.returncode in VERDICT_EXIT_CODES, True)


def run_upgrade(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int, earlier_directory: pathlib.Path) -> None:
    flows = network.generate_flows(seed, FLOW_COUNT)
    record = RecordWriter(directory / "record.jsonl.gz")
    old_binary, new_binary, installed_binary = earlier_directory / "hoptrace", binary_directory / "hoptrace", directory / "hoptrace"
    shutil.copy(old_binary, installed_binary)
    with Lab(earlier_directory, directory, network.build_scenario(flows), record,
             ["--seed", str(seed), "--hoptrace-binary", installed_binary, "--capture"]) as lab:
        status = lab.get_status()
        record.append("setup", run="upgrade", flows=flows, status=status)
        with Workload(lab.client, status["requests"], TRACES_PER_SECOND, seed) as workload:
            time.sleep(LOAD_DURATION)
            old_submissions = workload.submissions[:EXPORT_COUNT]
            old_ids = [submission.trace_id for submission in old_submissions]
            export_final_traces(lab.client, old_ids)
            old_exports = export_traces(old_binary, lab, old_ids)
            run_command(old_binary, lab, "backup", lab.directory / "earlier.backup").check_returncode()
            steps = [("controller-1", new_binary), ("controller-2", new_binary), ("controller-1", old_binary), ("controller-3", new_binary),
                     ("controller-1", new_binary), *((f"collector-{number + 1}", new_binary) for number in range(network.COLLECTOR_COUNT))]
            for node, binary in steps:
                installed_binary.unlink()
                shutil.copy(binary, installed_binary)
                lab.inject_fault(f"restart {node.partition('-')[0]}={node}")
                time.sleep(STEP_INTERVAL)
            time.sleep(LOAD_DURATION)
        for submission in old_submissions:
            lab.client.call_with_retries("CreateTrace", submission.body)
        compare_exports(record, lab, new_binary, old_exports)
        for binary in (old_binary, new_binary):
            exercise_commands(record, lab, binary, old_submissions[0].body["request"], old_ids[0])
        record_final_state(lab, lab.client, [trace["id"] for trace in list_all_traces(lab.client)])
    record_captures(record, lab.directory, status, flows)
    record.close()
