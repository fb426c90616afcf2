"""One cluster under load, with a schedule of faults of controllers, collectors and switches."""

import concurrent.futures
import dataclasses
import json
import pathlib
import time
from collections.abc import Callable, Sequence
from typing import TypeAlias

from . import network
from .capture import SWITCH_CLOCK_STEP
from .lab import Lab
from .record import Json, RecordWriter
from .trafficflows import generate_traffic_flows
from .tunnelcapture import record_captures
from .workload import (LARGE_MIX, PEAK_MIX, PROBE_MIX, RARE_LOSS_MIX, SHORT_DEADLINE_MIX, SKEWED_MIX, SMALL_CAP_MIX, UNIFORM_MIX, RequestMix, Workload,
                       record_final_state)

FLOW_COUNT, LARGE_PACKETS_PER_SECOND = 34, 200
IDLE_DURATION, FAULT_FREE_DURATION, MIGRATION_INTERVAL = 5, 20, 9

# Pairs of a fault and the seconds until the next one.
Schedule: TypeAlias = Sequence[tuple[str, float]]

# The two lists run at the same time.
CLUSTER_FAULTS = [
    ("kill collector=busiest duration=5s", 2), ("kill controller=leader duration=4s", 8),
    ("pause collector=busiest duration=18s", 2), ("pause controller=leader duration=15s", 19),
    ("partition controller=leader collector=busiest duration=7s", 10),
    ("partition controller=leader one_way=outgoing duration=6s", 9), ("partition controller=leader one_way=incoming duration=6s", 9),
    ("partition collector=random one_way=outgoing duration=6s", 3), ("partition collector=random one_way=incoming duration=6s", 7),
    ("lose_replies collector=busiest duration=4s", 5),
    ("old_disk controller=leader age=20s start=21s duration=1s", 3), ("empty_disk controller=follower duration=1s", 7),
    ("slow_disk controller=leader delay=300ms duration=7s", 20),
    ("full_disk controller=leader duration=5s", 10),
    ("step_clock collector=busiest offset=10m duration=8s", 2), ("step_clock controller=leader offset=-10m duration=6s", 7),
    ("step_clock controller=follower offset=10m duration=6s", 7),
    ("add_collector", 4), ("remove_collector collector=busiest", 3),
    ("restart controller=all collector=all", 20),
    ("kill controller=follower count=2 duration=5s", 11),
    ("kill controller=all collector=all duration=3s", 12),
    ("pause controller=all collector=all duration=5s", 9),
]
SWITCH_FAULTS = [
    ("restart switch=random count=4", 5), ("hold_records switch=router-1 delay={min:\t0s,max:\t3s} duration=26s", 8),
    ("reorder_records switch=all delay={min:\t0s,max:\t3s} duration=12s", 6), ("duplicate_records switch=all delay=2s duration=12s", 8),
    ("stop_agent switch=router-2 duration=6s", 8), ("restart switch=router-3", 2), ("restart switch=router-3", 6),
    ("lose_records switch=all probability=0.4 duration=10s", 5), ("lose_statuses switch=all probability=0.4 duration=10s", 5),
    ("lose_requests switch=all probability=0.4 duration=10s", 10),
    ("replay_requests switch=all delay=5s duration=12s", 0), ("replay_records switch=all delay=5s duration=12s", 0),
    ("replay_statuses switch=all delay=5s duration=12s", 6), ("restart switch=all", 14),
    ("slow_arming switch=random count=6 delay=8s duration=10s", 0), ("restart switch=router-4", 6),
    ("refuse_arming switch=router-5 duration=8s", 0), ("restart switch=router-5", 8), ("fill_rule_table switch=router-6 duration=8s", 9),
    ("partition switch=all peers=[collector-2] duration=8s", 9), ("partition switch=router-0 duration=24s", 6),
    ("partition switch=random count=5 one_way=outgoing duration=8s", 9),
    ("pause switch=router-7 duration=4s", 6), ("stall_datapath switch=router-4 duration=4s", 6), ("kill switch=router-6 duration=5s", 7),
    (f"step_clock switch=router-1 offset={SWITCH_CLOCK_STEP}s start=1s duration=5s", 8),
    ("limit_buffers switch=router-2 max_trace_record_count=25 duration=20s", 1), ("restart switch=router-2", 0),
    ("hold_records switch=all delay={min:\t0s,max:\t4s} duration=14s", 20), ("restart switch=router-2", 4),
]
# Restarts that keep the records, restarts that lose them, and takeovers under a wrong wall clock while traces wait for their deadline.
RESTART_FAULTS = [
    *[("restart switch=random role=hypervisor count=4", 3), ("restart switch=random role=router count=2", 3),
      ("hold_records switch=all duration=4s", 3), ("restart switch=random count=5", 5)] * 5,
    *[("restart switch=random role=hypervisor count=4 loses_records=true", 2), ("restart switch=random count=6", 1),
      ("hold_records switch=all duration=4s", 2), ("restart switch=random count=4 loses_records=true", 1), ("kill collector=busiest duration=2s", 1),
      ("restart switch=all", 1), ("restart switch=all", 4)] * 4,
    ("partition switch=router-0 duration=70s", 0), ("partition switch=router-1 duration=70s", 25),
    ("step_clock collector=all offset=10m duration=8s", 1), ("kill collector=all duration=1s", 30), ("kill collector=all duration=3s", 16),
]
BACKLOG_FAULTS = [("hold_records switch=all delay={min:\t0s,max:\t2s} duration=35s", 25), ("kill collector=busiest count=2 duration=20s", 12),
                  ("pause collector=all duration=3s", 13), ("kill collector=all controller=leader duration=2s", 10)]
PROCESS_FAULTS = [("kill_process switch=router-1 duration=2s", 14), ("hold_records switch=all duration=5s", 4), ("kill_process switch=random duration=1s", 12),
                  ("pause_process switch=random duration=2s", 6), ("kill collector=busiest duration=2s", 0), ("kill_process switch=all duration=1s", 14)] * 2
# With five controllers, two fail at a time.
TICKET_FAULTS = [
    ("kill controller=leader duration=9s", 2), ("kill controller=leader collector=busiest duration=5s", 12),
    ("restart switch=random role=gateway", 3), ("partition controller=random count=2 duration=7s", 3),
    ("restart switch=random role=hypervisor count=6", 8), ("pause controller=leader duration=8s", 1),
    ("empty_disk controller=follower duration=1s", 4), ("hold_records switch=all delay={min:\t0s,max:\t2s} duration=6s", 10),
    ("restart switch=all loses_records=true", 4), ("kill controller=all collector=all duration=2s", 10),
    ("stop_agent switch=random role=gateway duration=3s", 8),
]
PROBE_FAULTS = [("restart switch=random count=8", 4), ("kill collector=busiest controller=leader duration=3s", 6), ("hold_records switch=all duration=4s", 5),
                ("restart switch=all loses_records=true", 4), ("replay_requests switch=all delay=3s duration=8s", 2), ("restart switch=all", 8),
                ("stop_agent switch=random count=4 duration=12s", 2)]
# Each hold ends before the attachment period of any trace that it affects.
LATE_RECORD_FAULTS = [
    ("hold_records switch=all delay={min:\t0s,max:\t2s} duration=9s", 7), ("kill collector=busiest duration=2s", 9),
    ("hold_records switch=random count=12 duration=10s", 8), ("pause collector=busiest duration=3s", 2), ("kill controller=leader duration=2s", 8),
] * 2
SWITCH_CLOCK_FAULTS = [(f"step_clock switch=all offset={offset} duration=7s", 9) for offset in ("1h", "3s", "-1h", "30s", "-2s")]
PEAK_FAULTS = [("hold_records switch=all delay={min:\t0s,max:\t2s} start=45s duration=15s", 55), ("kill collector=busiest controller=leader duration=5s", 10),
               ("restart switch=random count=4", 5)]
TRAFFIC_FAULTS = [
    ("kill collector=busiest start=25s duration=3s", 32), ("kill controller=leader duration=3s", 6), ("restart switch=random role=router count=2", 8),
    ("pause collector=all duration=6s", 10), ("restart switch=random role=hypervisor count=4", 6), ("hold_records switch=all duration=5s", 8),
    ("restart switch=random count=4 loses_records=true", 6), ("stop_agent switch=random role=router duration=4s", 8), ("kill collector=all duration=8s", 14),
]
SHORT_COMPACT_FAULTS = [("hold_records switch=all delay={min:\t0s,max:\t2s} duration=6s", 8), ("restart switch=random role=router count=2", 5),
                        ("kill collector=busiest duration=3s", 5), ("restart switch=random count=4 loses_records=true", 4)]
RARE_LOSS_FAULTS = [("restart switch=random role=router count=3", 9), ("hold_records switch=all duration=5s", 9),
                    ("kill collector=busiest controller=leader duration=3s", 9), ("restart switch=random count=4 loses_records=true", 9)] * 2
# A router dies for longer than --switch-down-after, and others only seem to.
HEALTH_FAULTS = [
    ("kill switch=router-2 duration=75s", 10), ("partition switch=router-5 peers=[collector-1] duration=40s", 30),
    ("kill collector=busiest duration=3s", 20), ("partition switch=router-6 duration=35s", 20), ("pause collector=all duration=25s", 32),
    ("stall_datapath switch=random role=hypervisor count=3 duration=15s", 20),
]


@dataclasses.dataclass(frozen=True)
class FaultPlan:
    """run selects the checks. The schedules run at the same time."""

    run: str
    schedules: tuple[Schedule, ...]
    mix: RequestMix
    traces_per_second: int
    generate_flows: Callable[[int, int], list[Json]] = network.generate_flows
    has_capture: bool = False
    # It replaces the rate of every flow.
    packets_per_second: int | None = None
    flow_count: int = FLOW_COUNT
    controller_count: int = 3
    switch_down_after: int = 60


ALL_FAULTS_PLAN = FaultPlan("faults", (CLUSTER_FAULTS, SWITCH_FAULTS), UNIFORM_MIX, 10, has_capture=True)
RESTART_PLAN = FaultPlan("restarts", (RESTART_FAULTS,), SKEWED_MIX, 8, network.generate_varied_flows, has_capture=True)
BACKLOG_PLAN = FaultPlan("backlog", (BACKLOG_FAULTS,), LARGE_MIX, 4, packets_per_second=LARGE_PACKETS_PER_SECOND)
PROCESS_PLAN = FaultPlan("processes", (PROCESS_FAULTS,), SKEWED_MIX, 8, network.generate_varied_flows)
TICKET_PLAN = FaultPlan("tickets", (TICKET_FAULTS,), SKEWED_MIX, 10, network.generate_ticket_flows, has_capture=True, flow_count=48, controller_count=5)
PROBE_PLAN = FaultPlan("probes", (PROBE_FAULTS,), PROBE_MIX, 10, network.generate_idle_flows, has_capture=True)
LATE_RECORD_PLAN = FaultPlan("late_records", (LATE_RECORD_FAULTS,), SHORT_DEADLINE_MIX, 8, has_capture=True)
SWITCH_CLOCK_PLAN = FaultPlan("switch_clocks", (SWITCH_CLOCK_FAULTS,), UNIFORM_MIX, 10, network.generate_link_flows)
TRAFFIC_PLAN = FaultPlan("traffic", (TRAFFIC_FAULTS,), SMALL_CAP_MIX, 12, generate_traffic_flows, has_capture=True, flow_count=54)
COMPACT_PLAN = FaultPlan("compact", (TRAFFIC_FAULTS,), UNIFORM_MIX, 8, network.generate_compact_flows, has_capture=True, flow_count=48)
SHORT_COMPACT_PLAN = FaultPlan("short_compact", (SHORT_COMPACT_FAULTS,), UNIFORM_MIX, 4, network.generate_compact_flows, has_capture=True,
                               flow_count=network.LOSS_TEMPLATE_COUNT)
RARE_LOSS_PLAN = FaultPlan("rare_loss", (RARE_LOSS_FAULTS,), RARE_LOSS_MIX, 3, network.generate_rare_loss_flows, has_capture=True,
                           packets_per_second=LARGE_PACKETS_PER_SECOND, flow_count=12)
HEALTH_PLAN = FaultPlan("health", (HEALTH_FAULTS,), SKEWED_MIX, 6, network.generate_varied_flows, has_capture=True, switch_down_after=20)
PEAK_PLAN = FaultPlan("peak", (PEAK_FAULTS,), PEAK_MIX, 130, flow_count=204)


def inject_faults(lab: Lab, schedule: Schedule) -> None:
    for definition, interval in schedule:
        lab.inject_fault(definition)
        time.sleep(interval)


def list_migrations(flows: list[Json]) -> Schedule:
    """Returns a schedule that moves each migrating VM. Every second one leaves the inventory stale."""
    return [(f"migrate --flow={flow['name']} hop=first to={flow['later_first_hop']} stale_inventory={json.dumps(index % 2 == 1)}", MIGRATION_INTERVAL)
            for index, flow in enumerate(flow for flow in flows if "later_first_hop" in flow)]


def run_faults(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int, plan: FaultPlan, arming: str) -> None:
    flows = plan.generate_flows(seed, plan.flow_count)
    for flow in flows:
        flow["traffic"]["packets_per_second"] = plan.packets_per_second or flow["traffic"].get("packets_per_second", network.PACKETS_PER_SECOND)
    record = RecordWriter(directory / "record.jsonl.gz")
    arguments = [f"--max-packet-cap={max(plan.mix.packet_caps)}", f"--switch-down-after={plan.switch_down_after}s"]
    scenario = network.build_scenario(flows, arguments, plan.controller_count)
    with Lab(binary_directory, directory, scenario, record, ["--seed", str(seed), "--arming", arming, *["--capture"] * plan.has_capture]) as lab:
        status = lab.get_status()
        record.append("setup", run=plan.run, flows=flows, status=status, switch_down_after=plan.switch_down_after)
        time.sleep(IDLE_DURATION)
        with Workload(lab.client, status["requests"], plan.traces_per_second, seed, mix=plan.mix) as workload:
            time.sleep(FAULT_FREE_DURATION)
            with concurrent.futures.ThreadPoolExecutor() as executor:
                list(executor.map(lambda schedule: inject_faults(lab, schedule), [*plan.schedules, list_migrations(flows)]))
        record_final_state(lab, lab.client, workload.trace_ids)
    if plan.has_capture:
        record_captures(record, lab.directory, status, flows)
    record.close()
