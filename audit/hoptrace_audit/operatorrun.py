"""An operator's tasks under load: backup, restore into a new cluster, and replacing controllers."""

import json
import pathlib
import shutil
import time

from . import guards, network
from .api import Client
from .collectorguards import exercise_commits, exercise_store_access
from .deployment import Deployment
from .guards import record_expectation
from .lab import Lab, wait_until
from .record import Json, RecordWriter
from .tenantguards import exercise_tenant_limits
from .workload import Workload, list_all_traces, record_final_state

FLOW_COUNT, GUARD_FLOW_COUNT, TRACES_PER_SECOND = 11, 5, 4
SILENT_FLOW_INDEX = 1
LOAD_DURATION, MAX_CLEANUP_INTERVAL = 15, 90
EXPORT_COUNT, IMPORT_SWITCH_COUNT = 8, 20000
EXIT_CODES = {"no_loss": 0, "denied": 3, "dropped": 4, "inconclusive": 5}
CONTROLLERS, NEW_CONTROLLER, COLLECTORS = ["ctl-1", "ctl-2", "ctl-3"], "ctl-4", ["col-1", "col-2"]


def take_backup(lab: Lab, deployment: Deployment, requests: dict[str, Json], seed: int) -> tuple[list[Json], list[Json]]:
    """Backs up the lab's cluster under load. Returns the traces from before the backup, and all traces."""
    with Workload(lab.client, requests, TRACES_PER_SECOND, seed):
        time.sleep(LOAD_DURATION)
        earlier_traces = list_all_traces(lab.client)
        deployment.run_command("backup", deployment.directory / "backup", client=lab.client).check_returncode()
        time.sleep(3)
    return earlier_traces, list_all_traces(lab.client)


def restore_backup(record: RecordWriter, deployment: Deployment, client: Client, earlier_traces: list[Json]) -> None:
    backup = deployment.directory / "backup"
    content, damaged = backup.read_bytes(), backup.with_name("damaged")
    middle = len(content) // 2
    for name, damaged_content in {"truncated": content[:middle], "corrupt": content[:middle] + bytes([content[middle] ^ 1]) + content[middle + 1:]}.items():
        damaged.write_bytes(damaged_content)
        record_expectation(record, f"restoring a {name} backup fails", deployment.run_command("restore", damaged, client=client).returncode != 0, True)
    deployment.run_command("restore", backup, client=client).check_returncode()
    record_expectation(record, "a second restore fails", deployment.run_command("restore", backup, client=client).returncode != 0, True)
    end_causes = set()
    for earlier in earlier_traces:
        trace = client.call_with_retries("GetTrace", {"id": earlier["id"], "wait": "30s", "include_evidence": True}, timeout=35)[1].get("trace", {})
        record_expectation(record, f"{earlier['id']} has a verdict after the restore", "verdict" in trace, True)
        if "verdict" in earlier:
            record_expectation(record, f"the verdict of {earlier['id']} after the restore", trace.get("verdict"), earlier["verdict"])
        else:
            end_causes.add(trace.get("verdict", {}).get("end_cause"))
    record_expectation(record, "running traces end with restored_from_backup", "restored_from_backup" in end_causes, True)


def replace_controllers(record: RecordWriter, deployment: Deployment, client: Client) -> None:
    """Replaces the machine of ctl-2 at its address and ctl-1 by ctl-4 at another, then leaves those two as the quorum."""
    deployment.kill_node("ctl-2")
    shutil.rmtree(deployment.directory / "ctl-2.data")
    deployment.start_controller("ctl-2", CONTROLLERS, *guards.ADMISSION_ARGUMENTS)
    deployment.wait_until_ready("ctl-2")
    deployment.kill_node("ctl-1")
    time.sleep(8)
    result = deployment.run_command("member", "remove", "ctl-3", client=client)
    record_expectation(record, f"a removal that breaks the quorum is refused: {result.stderr}", result.returncode != 0, True)
    for arguments in (["remove", "ctl-1"], ["add", NEW_CONTROLLER, deployment.get_address(NEW_CONTROLLER, "peer")]):
        result = deployment.run_command("member", *arguments, client=client)
        record_expectation(record, f"member {arguments[0]}: {result.stderr}", result.returncode, 0)
    members = [*CONTROLLERS[1:], NEW_CONTROLLER]
    deployment.start_controller(NEW_CONTROLLER, members, *guards.ADMISSION_ARGUMENTS)
    deployment.wait_until_ready(NEW_CONTROLLER)
    client.servers[0] = deployment.get_address(NEW_CONTROLLER, "service")

    def list_voters() -> list[str]:
        listed = client.call_with_retries("ListMembers", {}, service="AdminService")[1]["members"]
        return sorted(member.get("name", "") for member in listed if not member.get("learner"))

    wait_until(lambda: list_voters() == members, 60, f"the promotion of {NEW_CONTROLLER}")
    for name in COLLECTORS:
        deployment.kill_node(name)
        deployment.start_collector(name, members)
        deployment.wait_until_ready(name)
    deployment.kill_node("ctl-3")


def exercise_command_line(record: RecordWriter, deployment: Deployment, client: Client) -> None:
    """Checks the exit code and the export of recent traces, and that an invalid import changes nothing."""
    path = deployment.directory / "export.json"
    for outcome, exit_code in EXIT_CODES.items():
        for trace in client.call_with_retries("ListTraces", {"outcome": outcome, "page_size": EXPORT_COUNT})[1].get("traces", []):
            record_expectation(record, f"the exit code of {outcome}", deployment.run_command("watch", trace["id"], client=client).returncode, exit_code)
            path.write_text(deployment.run_command("get", trace["id"], "-o", "json", client=client).stdout)
            record_expectation(record, f"verify accepts {trace['id']}", deployment.run_command("verify", path).returncode, 0)

    def get_inventory_counts() -> list[str]:
        status = client.call_with_retries("GetStatus", {})[1]
        return [status["switch_count"], status["vm_count"]]

    earlier_counts, path = get_inventory_counts(), deployment.directory / "inventory.jsonl"
    entries: list[Json] = [{"kind": "switch", "id": f"switch-{number}", "agent_address": "127.0.0.1:1"} for number in range(IMPORT_SWITCH_COUNT)]
    entries.append({"kind": "nic", "vm": "vm", "name": "eth0", "switch_id": "absent", "network_id": "absent", "addresses": ["10.0.0.1"]})
    path.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
    record_expectation(record, "an import with a dangling reference", deployment.run_command("inventory", "import", path, client=client).returncode, 2)
    record_expectation(record, "the inventory after a failed import", get_inventory_counts(), earlier_counts)


def verify_altered_export(record: RecordWriter, deployment: Deployment, client: Client) -> None:
    trace = client.call_with_retries("ListTraces", {"outcome": "dropped"})[1]["traces"][0]
    export = json.loads(deployment.run_command("get", trace["id"], "-o", "json", client=client).stdout)
    path = deployment.directory / "export.json"
    path.write_text(json.dumps(export))
    record_expectation(record, "verify accepts the unaltered export", deployment.run_command("verify", path).returncode, 0)
    export["verdict"]["directions"][0]["loss_sites"][0]["switch_id"] = "router-other"
    path.write_text(json.dumps(export))
    record_expectation(record, "verify refuses another hop", deployment.run_command("verify", path).returncode, 6)


def run_wrong_clock(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int) -> None:
    """Restarts a controller with its wall clock more than the retention ahead, and keeps it so for a cleanup pass."""
    flows = network.generate_flows(seed, FLOW_COUNT)
    record = RecordWriter(directory / "record.jsonl.gz")
    with Lab(binary_directory, directory, network.build_scenario(flows), record, ["--seed", str(seed)]) as lab:
        status = lab.get_status()
        record.append("setup", run="wrong_clock", flows=flows, status=status)
        with Workload(lab.client, status["requests"], TRACES_PER_SECOND, seed) as workload:
            time.sleep(LOAD_DURATION)
        time.sleep(MAX_CLEANUP_INTERVAL - LOAD_DURATION)
        lab.inject_fault("step_clock controller=controller-2 offset=745h")
        lab.inject_fault("restart controller=controller-2")
        time.sleep(MAX_CLEANUP_INTERVAL + 10)
        record_final_state(lab, lab.client, workload.trace_ids)
    record.close()


def run_operator_tasks(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int) -> None:
    """Writes guards.jsonl.gz for the guards, and record.jsonl.gz for the restored cluster."""
    flows = network.generate_flows(seed, FLOW_COUNT + GUARD_FLOW_COUNT, network.FAULT_TEMPLATES[:FLOW_COUNT])
    original_record, guard_record, record = (RecordWriter(directory / f"{name}.jsonl.gz") for name in ("original", "guards", "record"))
    with (Lab(binary_directory, directory, network.build_scenario(flows), original_record, ["--seed", str(seed)]) as lab,
          Deployment(binary_directory, directory / "deployment", lab.directory / "authority", lab.client.servers[0].split(":")[0]) as deployment):
        status = lab.get_status()
        record.append("setup", run="recovery", flows=flows, status=status)
        guard_record.append("setup", run="guards", flows=flows, status=status)
        requests = [(flow["name"], status["requests"][flow["name"]]) for flow in flows]
        load_requests, guard_requests = dict(requests[:FLOW_COUNT]), dict(requests[FLOW_COUNT:])
        earlier_traces, old_traces = take_backup(lab, deployment, load_requests, seed)
        lab.record = record
        lab.inject_fault("kill controller=all collector=all")

        for name in CONTROLLERS:
            deployment.start_controller(name, CONTROLLERS, *guards.ADMISSION_ARGUMENTS)
        deployment.initialize_cluster(CONTROLLERS[0])
        for name in COLLECTORS:
            deployment.start_collector(name, CONTROLLERS)
        deployment.wait_until_ready(*CONTROLLERS, *COLLECTORS)
        client = deployment.create_client(CONTROLLERS, "admin", record)
        restore_backup(record, deployment, client, earlier_traces)

        admin, tracer = (deployment.create_client(CONTROLLERS, role, guard_record) for role in ("admin", "tracer"))
        wait_until(lambda: not admin.call_with_retries("ListTraces", {"running_only": True})[1], 60, "the end of the restored traces")
        guards.exercise_roles(guard_record, deployment, admin)
        guards.exercise_listeners(guard_record, deployment, CONTROLLERS[0], COLLECTORS[0], status["switch_addresses"][flows[0]["path"][0]["switch"]]["agent"])
        guards.exercise_revocation(guard_record, deployment, CONTROLLERS[0], COLLECTORS[0])
        guards.exercise_stalled_request(guard_record, admin)
        guards.exercise_invalid_requests(guard_record, admin, requests[-1][1])
        guards.exercise_admission(guard_record, admin, tracer, guard_requests)
        exercise_tenant_limits(guard_record, deployment, admin, *list(guard_requests.items())[1:3])
        exercise_store_access(guard_record, deployment, CONTROLLERS[0])
        exercise_commits(guard_record, lab, deployment, CONTROLLERS[0], admin, *requests[SILENT_FLOW_INDEX])
        record.append("earlier_traces", ids=[trace["id"] for trace in list_all_traces(admin)])

        with Workload(client, load_requests, TRACES_PER_SECOND, seed + 1, key_prefix="restored-") as workload:
            time.sleep(5)
            replace_controllers(record, deployment, client)
            time.sleep(LOAD_DURATION)
        new_tags = {trace["tag"] for trace in list_all_traces(client) if trace["id"] in workload.trace_ids}
        record_expectation(record, "new traces reuse no tag", sorted(new_tags & {trace["tag"] for trace in old_traces}), [])
        exercise_command_line(record, deployment, client)
        verify_altered_export(record, deployment, client)
        record_final_state(lab, client, [trace["id"] for trace in list_all_traces(client)])
    for writer in (original_record, guard_record, record):
        writer.close()
