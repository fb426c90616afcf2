"""Injects the fault of a case, and states where its packets are lost."""
import signal
from dataclasses import dataclass

from hostnetwork import VNI, Network
from hosttraffic import SERVER_PORT

RULE_COMMENT = "generated-fault"


@dataclass
class Fault:
    """host drops the packets, or link, which is a sender and a receiver. With neither, no site may be named.

    directions may lose packets. has_rule: a verdict names RULE_COMMENT. is_counted: the drop history of host has the lost packets.
    reasons: the true ones of the drop, if they are checked. may_be_inconclusive: the documents promise no site.
    has_side_effects: a host also drops packets that the captures omit, such as those of neighbor discovery.
    """
    directions: tuple[str, ...] = ()
    host: str = ""
    link: tuple[str, ...] = ()
    reasons: tuple[str, ...] = ()
    has_rule: bool = False
    is_counted: bool = True
    may_be_inconclusive: bool = False
    has_side_effects: bool = False


def add_rule(network: Network, namespace: str, family: str, hook: str, rule: str) -> None:
    network.testbed.run(f"nft 'table {family} fault {{ chain filter {{ type filter hook {hook} priority 5; {rule} comment \"{RULE_COMMENT}\"; }}; }}'", namespace)


def inject_rule(network: Network) -> Fault:
    case = network.case
    is_forward = case.fault_direction == "forward"
    if case.fault == "ingress-rule":
        number = 1 if is_forward else 2
        add_rule(network, network.guest_hosts[number], "netdev", f"ingress device tap{number}", f"{network.ip_keyword} saddr {network.format_address(number)} drop")
        return Fault((case.fault_direction,), network.guest_hosts[number])
    # In the forward hook, the server's address is the same with every kind of NAT.
    match = f"{network.ip_keyword} {'daddr' if is_forward else 'saddr'} {network.format_address(2)}"
    family = "bridge" if case.is_bridged and case.fault != "reject" else "inet"
    if case.fault == "chain-policy":
        network.testbed.run(f"nft 'table {family} fault {{ chain filter {{ type filter hook forward priority 5; policy drop; "
                            f"meta protocol != {network.ip_keyword} accept; {match.replace('addr ', 'addr != ')} accept; }}; }}'", case.fault_host)
        return Fault((case.fault_direction,), case.fault_host, reasons=("acl_deny",))
    action = {"partial-rule": "numgen random mod 100 < 15 drop", "reject": "reject"}.get(case.fault, "drop")
    add_rule(network, case.fault_host, family, "postrouting" if case.fault == "postrouting-rule" and case.nat == "none" else "forward", f"{match} {action}")
    return Fault((case.fault_direction,), case.fault_host, has_rule=True)


def inject_tunnel_fault(network: Network) -> Fault:
    case, testbed = network.case, network.testbed
    sender, receiver = ("hv1", "hv2") if case.fault_direction == "forward" else ("hv2", "hv1")
    match = f"{'ip' if case.underlay_family == '4' else 'ip6'} saddr {network.format_tunnel_address(int(sender[2]))} udp dport {case.tunnel_port}"
    if case.fault in ("link", "partial-link"):
        add_rule(network, "router", "inet", "forward", match + " numgen random mod 100 < 15" * (case.fault == "partial-link") + " drop")
        return Fault((case.fault_direction,), link=(sender, receiver))
    if case.fault == "tunnel-rule":
        add_rule(network, case.fault_host, "inet", "output" if case.fault_host == sender else "input", match + " drop")
        return Fault((case.fault_direction,), case.fault_host, is_counted=False)
    if case.fault == "underlay-route":
        testbed.run_ip("hv1", f"route add unreachable {network.format_tunnel_address(2)}")
        return Fault(("forward",), "hv1", reasons=("no_route", "tunnel_error"))
    testbed.run_ip("hv2", "link set tunnel0 down" if case.fault == "tunnel-down" else "link del tunnel0")
    if case.fault.endswith("mismatch"):
        network.add_tunnel(2, "4791" if case.fault == "tunnel-port-mismatch" else case.tunnel_port, VNI + (case.fault == "vni-mismatch"))
    return Fault(("forward", "reply"), "hv2", is_counted=False, may_be_inconclusive=True, has_side_effects=case.fault.endswith("mismatch"))


def inject_shaper(network: Network) -> Fault:
    case = network.case
    host, interface = (case.server_host, "tap2") if case.fault == "port-shaper" else ("hv1", "eth0")
    rate = {"tcp-upload": "8mbit", "udp-full": "400kbit", "udp-fragments": "800kbit", "ping-fragments": "800kbit", "udp-segments": "1mbit"}.get(case.traffic, "40kbit")
    network.testbed.run(f"tc qdisc change dev {interface} root handle 1: tbf rate {rate} burst 1600 limit {6000 if rate != '40kbit' else 1600}", host)
    return Fault(("forward",), host, reasons=("queue_full",))


def prepare_fault(network: Network) -> None:
    """Runs before the traffic starts. The kernel drops packets while it replaces a root qdisc, but not at a change of parameters."""
    if network.case.fault.endswith("shaper"):
        host, interface = (network.case.server_host, "tap2") if network.case.fault == "port-shaper" else ("hv1", "eth0")
        network.testbed.run(f"tc qdisc del dev {interface} root || true; tc qdisc add dev {interface} root handle 1: tbf rate 100gbit burst 1600 limit 10mb", host)


def inject_fault(network: Network) -> Fault:
    case, testbed = network.case, network.testbed
    match case.fault:
        case "none":
            return Fault()
        case "rule" | "partial-rule" | "reject" | "postrouting-rule" | "chain-policy" | "ingress-rule":
            return inject_rule(network)
        case "port-shaper" | "underlay-shaper":
            return inject_shaper(network)
        case "blackhole" | "prohibit-rule":
            address = network.format_address(2)
            testbed.run(f"ip -{case.guest_family} " + (f"route add blackhole {address}" if case.fault == "blackhole" else f"rule add to {address} prohibit"), case.fault_host)
            return Fault(("forward",), case.fault_host, reasons=("blackhole_route", "no_route"))
        case "forwarding-off":
            testbed.run("sysctl -qw net.ipv4.ip_forward=0 net.ipv6.conf.all.forwarding=0", case.fault_host)
            return Fault(("forward", "reply"), case.fault_host)
        case "no-neighbor":
            testbed.run("ip link set eth0 arp off" if case.guest_family == "4" else "nft 'table ip6 fault { chain filter { type filter hook input priority 0; "
                        "icmpv6 type nd-neighbor-solicit drop; }; }'", "vm2")
            testbed.run_ip(case.server_host, f"neighbor del {network.format_address(2)} dev {network.gateway_interfaces[2]}")
            return Fault(("forward", "reply"), case.server_host, reasons=("no_neighbor",), is_counted=False)
        case "port-down" | "guest-down":
            testbed.run_ip(*((case.server_host, "link set tap2 down") if case.fault == "port-down" else ("vm2", "link set eth0 down")))
            return Fault(("forward", "reply"), case.server_host, reasons=("port_down",) if case.is_bridged else ("port_down", "no_route", "no_neighbor"))
        case "port-blocked":
            testbed.run(f"bridge link set dev {network.bridge_ports[2]} state 1", case.server_host)
            return Fault(("forward", "reply"), case.server_host)
        case "port-mtu":
            testbed.run_ip(case.server_host, "link set tap2 mtu 1300")
            # A router fragments, or makes the sender do so, and then the guests' counts differ without a loss.
            return Fault(("forward", "reply"), case.server_host, reasons=("mtu_exceeded",), is_counted=False, may_be_inconclusive=True)
        case "paused-guest":
            testbed.run_ip(case.server_host, "link set tap2 txqueuelen 20")
            network.tap_processes[2].send_signal(signal.SIGSTOP)
            return Fault(("forward", "reply"), case.server_host, is_counted=False, may_be_inconclusive=True)
        case "missing-nat":
            # The gateway's default route returns new connections to the outside.
            testbed.run(f"nft flush chain ip nat translate; nft 'table ip raw {{ chain skip {{ type filter hook prerouting priority -300; "
                        f"meta l4proto icmp notrack; th dport {SERVER_PORT} notrack; }}; }}'", "hv1")
            return Fault(("forward", "reply"), "hv1", is_counted=False, may_be_inconclusive=True)
    return inject_tunnel_fault(network)
