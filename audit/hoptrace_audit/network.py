"""Generates flows whose paths and faults are known, and the scenario that holds them."""

import random
from collections.abc import Iterable

from .record import Json

HOST_COUNT, ROUTER_COUNT, NAT_COUNT, LOAD_BALANCER_COUNT, BRANCH_COUNT, GATEWAY_COUNT = 24, 8, 2, 2, 3, 2
COLLECTOR_COUNT = 3
PACKETS_PER_SECOND = 40
ATTACHMENT_PERIOD = 15
COMPACT_PACKET_SIZE = 1280

# Each flow takes the next entry. The last six lose no packet, and can look like loss.
FAULT_TEMPLATES: list[list[Json]] = [
    [],
    [{"kind": "silent_drop"}],
    [{"kind": "link_drop"}],
    [{"kind": "acl_deny", "rule_id": "120", "rule_group": "sg-audit"}],
    [],
    [{"kind": "silent_drop", "probability": 0.3}],
    [{"kind": "link_drop", "probability": 0.3}],
    [{"kind": "logged_drop", "reason": "no_route", "probability": 0.5}],
    [{"kind": "exhaust_queue", "queue": "transmit", "probability": 0.4}],
    [{"kind": "exhaust_queue", "queue": "receive", "probability": 0.4}],
    [{"kind": "silent_drop", "probability": 0.2}, {"kind": "link_drop", "probability": 0.3}],
    [{"kind": "strip_mark", "on_link": True}],
    [{"kind": "corrupt_mark", "on_link": True, "probability": 0.3}],
    [{"kind": "duplicate", "probability": 0.3}],
    [{"kind": "fragment"}],
    [{"kind": "hop_delay", "delay": "1500ms", "probability": 0.3}],
    [{"kind": "link_delay", "delay": "600ms", "probability": 0.5}],
]
LOSS_TEMPLATE_COUNT = 11
TICKET_VARIANTS = ("from-outside", "to-outside", "inbound", "wildcard", "icmp", "small-mtu", "plain-vxlan", "migrating")


def generate_path(generator: random.Random) -> list[Json]:
    hosts = [{"switch": f"host-{number}", "role": "hypervisor"} for number in generator.sample(range(HOST_COUNT), 2)]
    middle = [{"switch": f"router-{number}", "role": "router"} for number in generator.sample(range(ROUTER_COUNT), generator.randint(2, 4))]
    if generator.random() < 0.4:
        middle.insert(1, {"switch": f"nat-{generator.randrange(NAT_COUNT)}", "role": "nat", "link": "vxlan_gpe"})
    if generator.random() < 0.4:
        middle.insert(len(middle) - 1, {"switch": f"lb-{generator.randrange(LOAD_BALANCER_COUNT)}", "role": "load_balancer", "link": "geneve"})
    return [hosts[0], *middle, hosts[1]]


def generate_flows(seed: int, flow_count: int, templates: list[list[Json]] = FAULT_TEMPLATES) -> list[Json]:
    """Returns flow groups. A fault's hop is an index into the path, and is the first or the last only for a denial or by its template."""
    generator = random.Random(seed)
    flows = []
    for index in range(flow_count):
        path = generate_path(generator)
        template = templates[index % len(templates)]
        hop_indexes = generator.sample(range(1, len(path) - 1), len(template))
        faults = [{"direction": "forward", **fault,
                   "hop": generator.choice([0, len(path) - 1]) if fault["kind"] == "acl_deny" else fault.get("hop", hop_index) % len(path)}
                  for fault, hop_index in zip(template, hop_indexes)]
        faults += [{"kind": "swap_ids", "hop": hop_index} for hop_index, hop in enumerate(path) if hop["role"] in ("nat", "load_balancer")]
        flows.append({
            "name": f"flow-{index}", "path": path, "faults": faults, "protocol": generator.choice(["tcp", "udp"]),
            "ip_version": generator.choice([4, 4, 6]), "unlisted": generator.random() < 0.25,
            "traffic": {"packets_per_second": PACKETS_PER_SECOND, "pattern": generator.choice(["steady", "poisson"]),
                        "replies": generator.random() < 0.4},
        })
    return flows


# The templates of generate_varied_flows. A fault's direction defaults to forward.
VARIED_FAULT_TEMPLATES: list[list[Json]] = [
    [],
    [{"kind": "silent_drop", "probability": 0.02}],
    [{"kind": "silent_drop", "direction": "reply"}],
    [{"kind": "link_drop", "probability": 0.03}],
    [{"kind": "link_drop", "direction": "reply", "probability": 0.3}],
    [{"kind": "link_drop"}],
    [{"kind": "strip_mark", "on_link": True, "direction": "reply"}],
    [],
    [{"kind": "link_drop", "direction": "reply"}],
    [{"kind": "logged_drop", "reason": "rate_limit", "probability": 0.2}, {"kind": "silent_drop", "direction": "reply", "probability": 0.2}],
    [{"kind": "strip_mark", "on_link": True}],
    [{"kind": "acl_deny", "rule_id": "7", "rule_group": "sg-audit", "direction": "reply"}],
    [{"kind": "fragment"}, {"kind": "duplicate", "probability": 0.2}],
]


def generate_varied_flows(seed: int, flow_count: int) -> list[Json]:
    """Returns flows with replies, rare losses, reply faults, bursts and, for a forward fault or none, two ECMP branches."""
    generator = random.Random(seed)
    flows = generate_flows(seed, flow_count, VARIED_FAULT_TEMPLATES)
    for index, flow in enumerate(flows):
        flow["traffic"].update(replies=True, pattern=generator.choice(["steady", "poisson", "burst"]), sizes=[96, 128, 400])
        if all(fault["direction"] == "forward" for fault in flow["faults"] if "direction" in fault) and generator.random() < 0.4:
            hop = flow["path"][1]
            if hop["role"] == "router":
                hop["switches"] = [hop.pop("switch"), f"branch-{index % BRANCH_COUNT}"]
                flow["traffic"]["source_port_count"] = 8
    return flows


def generate_link_flows(seed: int, flow_count: int) -> list[Json]:
    """Returns flows whose verdict rests on counters or on the transit time of a link."""
    return generate_flows(seed, flow_count, [[{"kind": "strip_mark", "on_link": True}], [{"kind": "link_drop"}], [{"kind": "strip_mark", "on_link": True}],
                                             [{"kind": "link_delay", "delay": "600ms", "probability": 0.5}], [{"kind": "link_drop", "probability": 0.3}]])


# Faults that resemble or remove the compact mark, or give two packets one fingerprint, beside a loss or none.
RETRANSMISSION: Json = {"kind": "retransmit", "hop": 0, "probability": 0.1, "delay": {"min": "5ms", "max": "200ms"}}
COMPACT_FAULT_TEMPLATES: list[list[Json]] = [
    *(template for template in FAULT_TEMPLATES if not any(fault["kind"] == "corrupt_mark" for fault in template)),
    [{"kind": "reset_ttl"}], [{"kind": "reset_ttl", "probability": 0.3}], [{"kind": "false_mark", "probability": 0.3}],
    [{"kind": "false_mark", "probability": 0.3}, {"kind": "link_drop", "probability": 0.3}],
    [RETRANSMISSION], [RETRANSMISSION, {"kind": "link_drop", "probability": 0.3}], [RETRANSMISSION, {"kind": "silent_drop", "probability": 0.3}],
    [{"kind": "link_drop", "probability": 0.02}],
]


def generate_compact_flows(seed: int, flow_count: int) -> list[Json]:
    """Returns flows on plain VXLAN, on Geneve without space for the 16-byte mark, and on Geneve that changes to VXLAN at the second hop."""
    generator = random.Random(seed)
    flows = generate_flows(seed, flow_count, COMPACT_FAULT_TEMPLATES)
    for flow in flows:
        overlay = generator.choice(["vxlan", "full-mtu", "mixed"])
        flow["traffic"]["sizes"] = [COMPACT_PACKET_SIZE]
        for hop_index, hop in enumerate(flow["path"][:-1]):
            hop.update({"link": "geneve", "mtu": COMPACT_PACKET_SIZE} if overlay == "full-mtu" else
                       {"link": "geneve" if overlay == "mixed" and hop_index == 0 else "vxlan"})
    return flows


def generate_rare_loss_flows(seed: int, flow_count: int) -> list[Json]:
    """Returns flows whose loss a small sample usually misses, and flows whose late packets resemble such a loss."""
    return generate_flows(seed, flow_count, [
        [{"kind": "link_drop", "probability": 0.01}], [{"kind": "logged_drop", "reason": "rate_limit", "probability": 0.01}],
        [{"kind": "silent_drop", "probability": 0.01}], [{"kind": "link_delay", "delay": "900ms", "probability": 0.02}],
        [{"kind": "link_drop", "probability": 0.005}, {"kind": "hop_delay", "delay": "1500ms", "probability": 0.01}], []])


def generate_idle_flows(seed: int, flow_count: int) -> list[Json]:
    flows = generate_flows(seed, flow_count)
    for flow in flows:
        flow.update(traffic={"pattern": "idle"}, trace={"probe": True})
    return flows


def remove_translation(path: list[Json]) -> None:
    """Makes each middle hop a router, as an inbound trace needs."""
    path[1:-1] = [hop if hop["role"] == "router" else {"switch": f"edge-{hop['switch']}", "role": "router"} for hop in path[1:-1]]


def generate_ticket_flows(seed: int, flow_count: int) -> list[Json]:
    """Returns flows from and to the outside, inbound traces, wildcards, ICMP, small MTUs, plain VXLAN and VMs that migrate."""
    generator = random.Random(seed)
    flows = generate_flows(seed, flow_count, FAULT_TEMPLATES[:LOSS_TEMPLATE_COUNT])
    for index, flow in enumerate(flows):
        variant, path = TICKET_VARIANTS[index % len(TICKET_VARIANTS)], flow["path"]
        flow["name"] = f"{variant}-{index}"
        if variant in ("from-outside", "inbound"):
            remove_translation(path)
            flow["trace"] = {"vm": "destination"}
        if variant in ("from-outside", "to-outside"):
            hop_index = 0 if variant == "from-outside" else len(path) - 1
            path[hop_index] = {"switch": f"gateway-{generator.randrange(GATEWAY_COUNT)}", "role": "gateway"}
            for hop in path:
                hop.update({"switch": f"edge-{hop['switch']}", "role": "router"} if hop["role"] == "load_balancer" else {})
        elif variant == "wildcard":
            flow["trace"] = {"wildcards": generator.sample(["source_port", "destination_port", "destination_address"], 2)}
        elif variant == "icmp":
            flow["protocol"] = "icmp"
        elif variant == "small-mtu":
            flow["traffic"]["sizes"] = [128, 900]
            flow["faults"].append({"kind": "logged_drop", "reason": "mtu_exceeded", "mtu": 600, "hop": 1, "direction": "forward", "probability": 0.9})
        elif variant == "plain-vxlan":
            path[-2]["link"] = "vxlan"
        elif variant == "migrating":  # The old host would discard the replies that are in flight.
            flow["traffic"]["replies"] = False
            flow["later_first_hop"] = generator.choice([other["path"][0]["switch"] for other in flows[:index]
                                                        if other["path"][0]["role"] == "hypervisor" and other["path"][0] not in path])
    return flows


SUPPORT_VARIANTS = ("whole-nic", "private-address", "public-address", "vm-and-address")
# The last stands for the NIC's rules, which deny UDP and allow TCP.
SUPPORT_FAULT_TEMPLATES: list[list[Json]] = [
    [], [{"kind": "acl_deny", "rule_id": "120", "rule_group": "sg-audit"}], [{"kind": "exhaust_queue", "queue": "vm_nic", "probability": 0.4, "hop": -1}],
    [{"kind": "logged_drop", "reason": "no_route", "probability": 0.5}], [{"kind": "link_drop"}], [{"kind": "silent_drop", "probability": 0.3}],
    [{"kind": "acl_deny", "rule_id": "deny-udp", "probability": 0.5, "is_nic_rule": True}],
]


def generate_support_flows(seed: int, flow_count: int) -> list[Json]:
    """Returns flows of two connections, TCP and UDP, each with the variant of a ticket that has no five-tuple."""
    flows = generate_flows(seed, flow_count, SUPPORT_FAULT_TEMPLATES)
    for index, flow in enumerate(flows):
        variant, path = SUPPORT_VARIANTS[index % len(SUPPORT_VARIANTS)], flow["path"]
        flow.update(name=f"{variant}-{index}", variant=variant, trace={"wildcards": ["protocol"]}, lossy_protocols=["tcp", "udp"])
        flow["traffic"]["source_port_count"] = 2
        if variant == "public-address":
            remove_translation(path)
            path[0] = {"switch": f"gateway-{index % GATEWAY_COUNT}", "role": "gateway"}
        for fault in flow["faults"]:
            if fault.get("is_nic_rule"):
                fault["hop"], flow["lossy_protocols"] = len(path) - 1, ["udp"]
                path[-1]["acl"] = [{"id": fault["rule_id"], "action": "deny", "protocol": "udp"}, {"id": "allow-all", "action": "allow"}]
    return flows


def build_flow_group(flow: Json) -> Json:
    """Returns flow in the lab's format, which lists the outside in the path, and gives it no hop index."""
    outside = [{"role": "outside"}]
    before, after = (outside * (flow["path"][index]["role"] == "gateway") for index in (0, -1))
    return {**{key: value for key, value in flow.items() if key not in ("later_first_hop", "variant", "lossy_protocols")},
            "path": before + flow["path"] + after, "faults": [fault for fault in flow["faults"] if not fault.get("is_nic_rule")]}


def list_path_switches(flow: Json, direction: str) -> list[list[str]]:
    """Returns the switches that a packet may cross at each hop index of direction."""
    hops = [list_hop_switches(hop) for hop in flow["path"]]
    if "later_first_hop" in flow:
        hops[0] = [*hops[0], flow["later_first_hop"]]
    return hops if direction == "forward" else hops[::-1]


def list_hop_switches(hop: Json) -> list[str]:
    return hop.get("switches") or [hop["switch"]]


def build_scenario(flows: list[Json], controller_arguments: Iterable[str] = (), controller_count: int = 3) -> Json:
    return {
        "cluster": {"controller_count": controller_count, "collector_count": COLLECTOR_COUNT, "switch_process_count": 2,
                    "attachment_period": f"{ATTACHMENT_PERIOD}s", "controller_arguments": list(controller_arguments)},
        "switches": {"arming_delay": {"p50": "400ms", "p99": "3s"}, "record_delay": {"p50": "100ms", "p99": "1500ms"}},
        "flows": [build_flow_group(flow) for flow in flows],
    }
