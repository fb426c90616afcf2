"""One of three zones loses power under load, with the leader of the store and a collector."""

import concurrent.futures
import pathlib
import time

from . import network
from .faultrun import FAULT_FREE_DURATION, IDLE_DURATION
from .lab import Lab
from .record import RecordWriter
from .tunnelcapture import record_captures
from .workload import RequestMix, Workload, record_final_state

ZONE_COUNT, LOST_ZONE = 3, "zone-0"
FLOW_COUNT, TRACES_PER_SECOND, OUTAGE_DURATION, RECOVERY_DURATION = 66, 8, 85, 20
SWITCH_DOWN_AFTER = 30
# The deadline exceeds the outage, so a trace that needs the zone ends during it only if the zone is down.
MIX = RequestMix(packet_caps=(20, 30, 60), mark_rates=(10, 30), deadlines=(120,), skew=0)


def get_zone(switch_id: str) -> str:
    return f"zone-{int(switch_id.rpartition('-')[2]) % ZONE_COUNT}"


def run_zone_loss(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int) -> None:
    flows = network.generate_flows(seed, FLOW_COUNT, network.FAULT_TEMPLATES[:network.LOSS_TEMPLATE_COUNT])
    for flow in flows:
        flow["traffic"]["packets_per_second"] = network.PACKETS_PER_SECOND // 2
    record = RecordWriter(directory / "record.jsonl.gz")
    scenario = network.build_scenario(flows, [f"--switch-down-after={SWITCH_DOWN_AFTER}s"])
    with Lab(binary_directory, directory, scenario, record, ["--seed", str(seed), "--capture"]) as lab:
        status = lab.get_status()
        switches = [{"id": switch_id, "agent_address": addresses["agent"], "zone": get_zone(switch_id)}
                    for switch_id, addresses in status["switch_addresses"].items()]
        lost_switch_ids = [switch["id"] for switch in switches if switch["zone"] == LOST_ZONE]
        record.append("setup", run="zone", flows=flows, status=status, lost_zone=LOST_ZONE, lost_switch_ids=lost_switch_ids,
                      switch_down_after=SWITCH_DOWN_AFTER)
        lab.client.update_inventory({"switches": switches})
        time.sleep(IDLE_DURATION)
        with Workload(lab.client, status["requests"], TRACES_PER_SECOND, seed, mix=MIX) as workload:
            time.sleep(FAULT_FREE_DURATION)
            targets = ["controller=leader collector=busiest", *(f"switch={switch_id}" for switch_id in lost_switch_ids)]
            with concurrent.futures.ThreadPoolExecutor(len(targets)) as executor:
                list(executor.map(lab.inject_fault, [f"power_loss {target} duration={OUTAGE_DURATION}s" for target in targets]))
            time.sleep(OUTAGE_DURATION + RECOVERY_DURATION)
        record_final_state(lab, lab.client, workload.trace_ids)
        _, response = lab.client.call_with_retries("ListIncidents", {"limit": 1000, "group_by_cause": True})
        record.append("incident_groups", causes=[incident["common_cause"] for incident in response.get("incidents", []) if "common_cause" in incident])
    record_captures(record, lab.directory, status, flows)
    record.close()
