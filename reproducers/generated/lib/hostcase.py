"""Derives a case from a seed: two Linux hosts, one kind of traffic, one selector and at most one fault."""
import dataclasses
import random
from dataclasses import dataclass

# The first value of each dimension is its default. Each dimension has its own random stream, so a new one changes no other.
DIMENSIONS = {
    "forwarding": "bridged bridged routed routed-bridge routed-metadata",
    "placement": "remote remote remote remote local",
    "nat": "none none none source destination outbound inbound",
    "client_port": "veth tap tap stacked",
    "server_port": "veth tap tap stacked",
    "guest_family": "4 4 6",
    "underlay_family": "4 4 4 6",
    "tunnel": "vxlan",
    "tunnel_port": "4789 4789 8472",
    "tunnel_ttl": "64 64 128",
    "tunnel_option": "none none none none udpcsum noudpcsum tos-inherit gbp",
    "underlay_stack": "none none none macvlan bridge",
    "underlay_queue": "none none pfifo tbf htb ifb",
    "port_queue": "none none none pfifo tbf htb ifb",
    "guest_offload": "all all no-tso none",
    "host_offload": "default default underlay-gro no-tunnel-gro no-underlay-tso no-port-tso linear-packets linear-packets",
    "firewall": "none none conntrack no-bridge-netfilter",
    "host_capture": "none none none none port any",
    "bystander": "none present",
    "traffic": "udp udp-full udp-fragments udp-queries ping ping-fragments tcp-messages tcp-upload tcp-upload tcp-download tcp-connections",
    "selector": "flow flow forward server-vm vm",
    "trace_count": "1 1 1 2",
    "fault": "none " * 12 + "rule rule partial-rule reject postrouting-rule chain-policy ingress-rule tunnel-rule link partial-link blackhole prohibit-rule forwarding-off "
             "no-neighbor port-down guest-down port-blocked port-mtu port-shaper underlay-shaper underlay-route tunnel-down tunnel-deleted tunnel-port-mismatch "
             "vni-mismatch paused-guest missing-nat",
    "fault_host": "hv1 hv2",
    "fault_direction": "forward forward forward reply",
}
# These values need drivers that only the emulated kernel is sure to have, or send buffers that may crash a kernel.
EMULATED_VALUES = {
    "tunnel": "geneve",
    "underlay_stack": "vlan bond vlan-on-bond vlan-on-bond",
    "forwarding": "bridged-vlan routed-vlan routed-vlan",
    "underlay_queue": "fq_codel fq_codel",
    "port_queue": "fq_codel",
    "traffic": "udp-segments",
}
TUNNEL_FAULTS = {"tunnel-rule", "link", "partial-link", "underlay-shaper", "underlay-route", "tunnel-down", "tunnel-deleted", "tunnel-port-mismatch", "vni-mismatch"}
DIRECTED_FAULTS = {"rule", "partial-rule", "reject", "postrouting-rule", "chain-policy", "ingress-rule", "tunnel-rule", "link", "partial-link"}


@dataclass
class Case:
    """The client vm1 on hv1 sends to the server vm2. With the nat "inbound" the client is outside the cloud, and with "outbound" the server."""
    forwarding: str
    placement: str
    nat: str
    client_port: str
    server_port: str
    guest_family: str
    underlay_family: str
    tunnel: str
    tunnel_port: str
    tunnel_ttl: str
    tunnel_option: str
    underlay_stack: str
    underlay_queue: str
    port_queue: str
    guest_offload: str
    host_offload: str
    firewall: str
    host_capture: str
    bystander: str
    traffic: str
    selector: str
    trace_count: str
    fault: str
    fault_host: str
    fault_direction: str

    @property
    def is_bridged(self) -> bool:
        return self.forwarding.startswith("bridged")

    @property
    def server_host(self) -> str:
        return "hv1" if self.placement == "local" else "hv2"

    @property
    def outside_number(self) -> int:
        """The number of the guest that is outside the cloud, or 0."""
        return {"inbound": 1, "outbound": 2}.get(self.nat, 0)

    @property
    def guest_mtu(self) -> int:
        return 1450 if self.underlay_family == "4" else 1430

    def format_settings(self) -> str:
        """Returns the values that differ from the defaults, as arguments of --set."""
        return " ".join(f"{name}={value}" for name, value in dataclasses.asdict(self).items() if value != DIMENSIONS[name].split()[0])


def remove_conflicts(case: Case, is_emulated: bool) -> None:
    """Replaces each value that is impossible beside the others."""
    if case.fault == "missing-nat":
        case.nat = "inbound"
    if case.is_bridged and case.fault in ("blackhole", "prohibit-rule", "forwarding-off", "no-neighbor", "missing-nat"):
        case.forwarding = "routed"
    if case.fault == "port-blocked" and not case.is_bridged:
        case.forwarding, case.nat = "routed-bridge", case.nat.replace("outbound", "none")
    if case.fault == "reject" and case.is_bridged and case.firewall == "no-bridge-netfilter":
        case.firewall = "none"
    if case.fault == "guest-down":
        case.server_port = "veth"
    if case.is_bridged:
        case.nat = "none"
    if case.nat != "none" and "stacked" in (case.client_port, case.server_port):
        # Bridge netfilter would translate the packets at the port's own bridge.
        case.firewall = "no-bridge-netfilter"
    if case.outside_number:
        case.guest_family, case.placement = "4", "remote"
        case.selector = "forward" if case.selector == "forward" else "flow"
    if case.nat != "none" and case.selector == "server-vm":
        case.selector = "flow"
    if case.fault in TUNNEL_FAULTS:
        case.placement = "remote"
    if case.placement == "local":
        case.fault_host = "hv1"
    if case.fault not in DIRECTED_FAULTS or case.selector == "forward":
        case.fault_direction = "forward"
    if case.fault == "port-mtu" and case.traffic not in ("udp-full", "udp-fragments", "ping-fragments"):
        case.traffic = "udp-full"
    if case.fault == "paused-guest":
        case.server_port = "tap"
    if case.tunnel_option == "gbp" and (case.tunnel == "geneve" or case.forwarding == "routed-metadata"):
        case.tunnel_option = "none"
    if is_emulated:
        case.underlay_queue, case.port_queue = (queue.replace("ifb", "pfifo") for queue in (case.underlay_queue, case.port_queue))


def generate_case(seed: int, is_emulated: bool, settings: dict[str, str]) -> Case:
    """Seed 0 gives the defaults. settings replace generated values."""
    values = {}
    for name, text in DIMENSIONS.items():
        emulated_choices = EMULATED_VALUES.get(name, "").split()
        choices = text.split() + (emulated_choices if is_emulated else [])
        values[name] = settings.get(name) or (random.Random(f"{seed} {name}").choice(choices) if seed else choices[0])
        if values[name] not in choices:
            raise ValueError(f"{name} is {values[name]!r}, expected one of {sorted(set(choices))}; --emulated adds {emulated_choices}")
    if unknown_names := settings.keys() - values.keys():
        raise ValueError(f"--set has {sorted(unknown_names)}, expected names among {list(values)}")
    case = Case(**values)
    remove_conflicts(case, is_emulated)
    return case
