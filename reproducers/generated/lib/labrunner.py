"""Runs a Workload on the lab, and returns the verdicts with the guests' own account of their packets."""

import dataclasses
import http.client
import json
import time
from typing import Any

import labcluster
import labmodel as model
import labnetwork
import marks
from labnetwork import JSONObject
from launcher import HarnessError, call_procedure

# A packet that is still under way when the flows stop arrives within DRAIN_TIME seconds.
DRAIN_TIME, VERDICT_TIMEOUT = 1.5, 120


@dataclasses.dataclass(frozen=True)
class Observation:
    """replies has the finished Trace message by the name of the trace. guest_packets has the GuestPacket values by flow ID."""

    replies: dict[str, JSONObject]
    guest_packets: dict[int, list[labcluster.GuestPacket]]
    logged_errors: list[str]


def call_trace_service(lab: labcluster.LabCluster, method: str, request: JSONObject) -> Any:
    connection = http.client.HTTPSConnection(lab.lab_servers[0], context=lab.tls_context, timeout=VERDICT_TIMEOUT + 10)
    status, reply = call_procedure(connection, lab.lab_token, f"TraceService/{method}", request)
    connection.close()
    if status != 200:
        raise HarnessError(f"{method} of {request} returned {status}: {reply}")
    return reply


def build_request(trace: model.Trace) -> JSONObject:
    connection = trace.connection
    flow = {"protocol": connection.protocol, "source_address": connection.client.address, "destination_address": connection.destination_address, "destination_port": connection.destination_port}
    if trace.scope == "connection":
        flow["source_port"] = connection.source_port
    request: JSONObject = {"vm": trace.vm.name, "note": trace.name, **trace.limits}
    if trace.scope not in ("vm", "server"):
        request["flow"] = flow
    if trace.min_size:
        request["filter"] = {"min_size": trace.min_size}
    return request


def install_network(lab: labcluster.LabCluster, workload: model.Workload) -> None:
    """Replaces the lab's inventory, which has the default source."""
    agent_addresses = {switch: addresses["agent"] for switch, addresses in lab.lab_status["switch_addresses"].items()}
    (lab.directory / "inventory.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in labnetwork.build_inventory(workload, agent_addresses)))
    lab.run_program([lab.binary_directory / "hoptrace", "inventory", "import", "inventory.jsonl", "--allow-removal"])
    marks.update_switches(lab, {"apply_tables": labnetwork.build_tables(workload)})


def run_traces(lab: labcluster.LabCluster, workload: model.Workload) -> dict[str, JSONObject]:
    """Sends the traffic of workload until every trace has its verdict."""
    connections = [connection for case in workload.cases for connection in case.connections]
    lab_time = lab.get_lab_status()["switches"]["time"] / 1e9
    start_time, trace_ids, replies = time.time(), {}, {}
    marks.update_switches(lab, {"network_faults": labnetwork.build_faults(workload), "start_flows": [labnetwork.build_flow(connection, lab_time) for connection in connections]})
    for fault in workload.tracer_faults:
        lab.inject_fault(f"{fault.definition} start={fault.start_time}s")
    for trace in sorted((trace for case in workload.cases for trace in case.traces), key=lambda trace: trace.submit_time):
        labcluster.sleep_until(start_time + trace.submit_time)
        trace_ids[trace.name] = call_trace_service(lab, "CreateTrace", {"request": build_request(trace)})["trace"]["id"]
    for name, trace_id in trace_ids.items():
        replies[name] = call_trace_service(lab, "GetTrace", {"id": trace_id, "wait": f"{VERDICT_TIMEOUT}s", "include_evidence": True})["trace"]
    marks.update_switches(lab, {"stop_flows": [connection.flow_id for connection in connections]})
    return replies


def is_product_error(log_line: str) -> bool:
    return log_line.startswith("panic:") or ('"level":"ERROR"' in log_line and '"component":"etcd"' not in log_line)


def run_workload(workload: model.Workload) -> Observation:
    """With HOPTRACE_KEEP_DIRECTORY=1, traces.json in the kept directory has each trace with its evidence."""
    with labcluster.LabCluster(**labnetwork.build_scenario(workload)) as lab:
        install_network(lab, workload)
        replies = run_traces(lab, workload)
        (lab.directory / "traces.json").write_text(json.dumps(replies))
        time.sleep(DRAIN_TIME)
        lab.load_guest_packets()
        lines = [line for path in lab.lab_directory.glob("logs/*.log") for line in path.read_text(errors="replace").splitlines()]
        return Observation(replies, lab.guest_packets or {}, [line for line in lines if is_product_error(line)])
