"""Prints a simulation script of 60 traces with the mix of `peak`, or of `incident`: wait-scripts.py SEED peak|incident."""

import random
import sys

REPLY_BIT = 2**31
# Each entry has a weight and its faults: on a link or not, the probability, and the logged reason.
FAULT_MIX: list[tuple[int, list[tuple[bool, float, str]]]] = [
    (40, []), (16, [(False, 1, "no_route")]), (4, [(False, 0.3, "rate_limit")]), (5, [(False, 1, "")]), (5, [(True, 1, "")]),
    (8, [(False, 0.15, "")]), (8, [(True, 0.3, "")]), (4, [(True, 0.02, "")]), (10, [(False, 0.2, ""), (True, 0.25, "")]),
]


def print_gateway_faults(generator: random.Random, flow_ids: list[int]) -> None:
    flows, probability = ",".join(map(str, flow_ids)), generator.choice([0.1, 0.2, 0.3, 0.35, 0.5, 0.6])
    print(f"network-fault kind=exhaust_queue switch_id=nat id=queue flows={flows} queue=receive probability={probability}")
    for kind in ("lose_requests", "lose_statuses", "lose_records"):
        print(f"tracer-fault kind={kind} switches=nat id={kind} probability=0.05")
    for index in range(30):
        start = 5 + 2 * index + generator.random()
        print(f"tracer-fault kind=partition switches=nat id=stall-{index} start={start:.3f}s end={start + generator.uniform(0.1, 1):.3f}s")


def print_script(seed: int, is_incident: bool) -> None:
    generator = random.Random(seed)
    print(f"settings seed={seed} arm_ahead link_delay=500us agent_delay=1ms store_delay=15ms", end=" ")
    print("arming_delay.p50=1.5s arming_delay.p99=5s record_delay.p50=200ms record_delay.p99=2s")
    gateway_flow_ids: list[int] = []
    for flow_id in range(1, 61):
        path = [f"s{flow_id}-{index}" for index in range(generator.choice([4, 4, 5, 5, 6, 7, 8]))]
        has_replies, has_gateway, has_bursts = (is_incident and generator.random() < share for share in (0.5, 0.35, 0.1))
        if has_gateway:
            path[2] = "nat"
            gateway_flow_ids += [flow_id, flow_id + REPLY_BIT] if has_replies else [flow_id]
        traffic = "pattern=burst burst_size=3 packets_per_second=36" if has_bursts else "packets_per_second=12"
        print(f"flow id={flow_id} {traffic}", "reply" if has_replies else "")
        for switch_id in path:
            print(f"  stage switch_ids={switch_id}")
        print(f"trace tag={flow_id} flow_id={flow_id} submit_time={generator.uniform(6, 11):.3f}s packet_cap=300 window=1m deadline=5m", end=" ")
        print("trace_replies" if has_replies else "")
        faults = generator.choices([entry[1] for entry in FAULT_MIX], [entry[0] for entry in FAULT_MIX])[0]
        for index, (is_on_link, probability, reason) in enumerate(faults):
            switch_id = generator.choice(path[:-1] if is_on_link else path)
            print(f"network-fault kind=drop switch_id={switch_id} id=loss-{flow_id}-{index} flows={flow_id} probability={probability}", end=" ")
            print("on_link" if is_on_link else "", f"reason={reason}" if reason else "")
    if gateway_flow_ids:
        print_gateway_faults(generator, gateway_flow_ids)


if __name__ == "__main__":
    print_script(int(sys.argv[1]), sys.argv[2] == "incident")
