"""Builds the hosts, guests, agents and inventory of a case."""
import json
import os
import subprocess
import sys

from hostcase import Case
from testbed import LIBRARY_DIRECTORY, Testbed, wait_until
from underlay import add_underlay, format_mac

HOSTS, VNI, PUBLIC_ADDRESS = ["hv1", "hv2"], 100, "203.0.113.7"
QUEUES = {"pfifo": "pfifo limit 1000", "fq_codel": "fq_codel", "tbf": "tbf rate 10gbit burst 32kb limit 10mb", "htb": "htb default 1"}


def format_pinned_command(script: str) -> str:
    """All packets are sent on one CPU, so the kernel itself reorders none."""
    return f"taskset -c {sorted(os.sched_getaffinity(0))[-1]} {sys.executable} -BS {LIBRARY_DIRECTORY}/{script}"


class Network:
    """Host hvN has the underlay interface eth0 and the tunnel interface tunnel0. Guest vmN is on the port tapN."""

    def __init__(self, testbed: Testbed, case: Case) -> None:
        self.testbed, self.case = testbed, case
        self.guest_hosts = {1: "hv1", 2: case.server_host}
        self.tap_processes: dict[int, subprocess.Popen[bytes]] = {}
        # By guest, the interface that has its gateway's address, and the one that may be the port of a bridge.
        self.gateway_interfaces: dict[int, str] = {}
        self.bridge_ports: dict[int, str] = {}
        self.ip_keyword, self.subnet_length = ("ip", 24) if case.guest_family == "4" else ("ip6", 112)

    def format_address(self, number: int, index: int = 2) -> str:
        """Returns an address in the subnet of guest number. Its gateway has the index 1."""
        if number == self.case.outside_number:
            return f"198.51.100.{index}"
        return f"10.0.{number}.{index}" if self.case.guest_family == "4" else f"fd00::{number}:{index}"

    def format_tunnel_address(self, number: int, index: int = 1) -> str:
        return f"198.18.{number}.{index}" if self.case.underlay_family == "4" else f"fd18:{number}::{index}"

    def get_service_address(self) -> str:
        """Returns the address to which the client sends."""
        return {"inbound": PUBLIC_ADDRESS, "destination": self.format_address(9)}.get(self.case.nat, self.format_address(2))

    def build(self) -> None:
        for host in HOSTS:
            self.testbed.add_host(host)
            self.testbed.run("sysctl -qw net.ipv4.ip_forward=1 net.ipv6.conf.all.forwarding=1 net.ipv6.conf.default.accept_dad=0", host)
        add_underlay(self.testbed, "router", HOSTS, 1500)
        self.testbed.run("sysctl -qew net.ipv6.conf.all.forwarding=1 net.bridge.bridge-nf-call-ip6tables=0", "router")
        for number, host in enumerate(HOSTS, 1):
            self.add_underlay_stack(number, host)
            self.testbed.run_ip(host, f"link add br0 address 02:00:00:00:01:{number:02x} up type bridge mcast_snooping 0" + " vlan_filtering 1" * self.case.forwarding.endswith("vlan"))
            self.add_tunnel(number, self.case.tunnel_port, VNI)
        for number, host in self.guest_hosts.items():
            self.add_guest(number, host)
        for number, host in enumerate(HOSTS, 1):
            self.configure_host(number, host)
        self.add_nat()

    def add_underlay_stack(self, number: int, host: str) -> None:
        bond = ["link add {0} type bond mode active-backup", "link set eth0 down", "link set eth0 master {0}", "link set {0} up"]
        commands: list[str] = {
            "macvlan": ["link add upper link eth0 up type macvlan"], "bridge": ["link add upper up type bridge mcast_snooping 0", "link set eth0 master upper"],
            "vlan": ["link add upper link eth0 up type vlan id 4"], "bond": [line.format("upper") for line in bond],
            "vlan-on-bond": [*(line.format("bond0") for line in bond), "link add upper link bond0 up type vlan id 4"]}.get(self.case.underlay_stack, [])
        interface, uplink = "upper" if commands else "eth0", f"uplink{number}"
        if self.case.underlay_stack.startswith("vlan"):
            self.testbed.run_ip("router", f"address flush dev {uplink}", f"link add vlan{number} link {uplink} up type vlan id 4")
            uplink = f"vlan{number}"
        suffix, prefix = ("/24", "198.18.0.0/16") if self.case.underlay_family == "4" else ("/64 nodad", "fd18::/16")
        gateway = self.format_tunnel_address(number, 254)
        self.testbed.run_ip("router", f"address replace {gateway}{suffix} dev {uplink}")
        self.testbed.run_ip(host, "address flush dev eth0 scope global", *commands, f"address add {self.format_tunnel_address(number)}{suffix} dev {interface}",
                            f"route replace {prefix} via {gateway}")

    def add_tunnel(self, number: int, port: str, vni: int) -> None:
        case, host, other = self.case, f"hv{number}", 3 - number
        local, remote = self.format_tunnel_address(number), self.format_tunnel_address(other)
        option = {"none": "", "tos-inherit": "tos inherit"}.get(case.tunnel_option, case.tunnel_option)
        if case.forwarding == "routed-metadata":
            parameters, encapsulation = "external", f"encap {'ip' if case.underlay_family == '4' else 'ip6'} id {vni} dst {remote} " \
                                                    f"{'ttl' if case.underlay_family == '4' else 'hoplimit'} {case.tunnel_ttl}" + " csum" * (case.underlay_family == "6")
        else:
            parameters, encapsulation = f"id {vni} remote {remote} ttl {case.tunnel_ttl} {option}" + f" local {local}" * (case.tunnel == "vxlan"), ""
        is_bridge_port = case.is_bridged or case.forwarding == "routed-vlan"
        self.testbed.run_ip(host, f"link add tunnel0 address 02:00:00:00:0{4 if is_bridge_port else 1}:{number:02x} mtu {case.guest_mtu} up {'master br0' * is_bridge_port} "
                                  f"type {case.tunnel} {parameters} dstport {port}")
        if case.forwarding.endswith("vlan"):
            self.testbed.run("bridge vlan add dev tunnel0 vid 10 pvid untagged", host)
        if case.is_bridged or case.placement == "local":
            return
        interface, next_hop = "tunnel0", f"169.254.0.{other}" if case.guest_family == "4" else f"fe80::{other}"
        if case.forwarding == "routed-vlan":
            interface = "vlan10"
            self.testbed.run("bridge vlan add dev br0 vid 10 self; ip link show vlan10 || ip link add vlan10 link br0 up type vlan id 10", host)
        # A host without the outside interface sends everything else through the tunnel.
        prefix = "0.0.0.0/0" if other == case.outside_number else f"{self.format_address(other, 0)}/{self.subnet_length}"
        self.testbed.run_ip(host, f"neighbor replace {next_hop} lladdr 02:00:00:00:01:{other:02x} dev {interface}",
                            f"route replace {prefix} {encapsulation} via {next_hop} dev {interface} onlink")

    def add_guest(self, number: int, host: str) -> None:
        testbed, case, guest, port = self.testbed, self.case, f"vm{number}", f"tap{number}"
        kind, mtu = (case.client_port, case.server_port)[number - 1], case.guest_mtu
        testbed.add_namespace(guest)
        if kind == "veth":
            testbed.run_ip(host, f"link add {port} type veth peer name guest{number}")
        else:
            self.tap_processes[number] = testbed.start(port, f"{format_pinned_command('taps.py')} {port} guest{number}", host)
            wait_until("the TAP interfaces exist", lambda: testbed.read_file(f"{port}.log"), 60)
        commands, interface = [f"link set {port} mtu {mtu} up", f"link set guest{number} netns {guest}"], port
        if kind == "stacked":
            # As with OpenStack's hybrid plug, the port has its own bridge, which a veth pair connects to the host.
            interface = f"outer{number}"
            commands += [f"link add qbr{number} up type bridge mcast_snooping 0", f"link set {port} master qbr{number}",
                         f"link add inner{number} mtu {mtu} up master qbr{number} type veth peer name {interface} mtu {mtu}", f"link set {interface} up"]
        address, gateway, gateway_mac = self.format_address(number), self.format_address(number, 1), f"02:00:00:00:03:{number:02x}"
        flags = " nodad" * (case.guest_family == "6")
        self.bridge_ports[number] = interface
        if case.is_bridged:
            commands.append(f"link set {interface} master br0")
            gateway, gateway_mac = self.format_address(3 - number), format_mac(3 - number)
        else:
            if case.forwarding == "routed-bridge" and number != case.outside_number:
                commands += [f"link add subnet{number} up type bridge mcast_snooping 0", f"link set {interface} master subnet{number}"]
                interface = f"subnet{number}"
            self.gateway_interfaces[number] = interface
            commands += [f"link set {interface} address {gateway_mac}", f"address add {gateway}/{self.subnet_length} dev {interface}{flags}",
                         f"neighbor add {address} lladdr {format_mac(number)} dev {interface}"]
            if number == case.outside_number:
                commands.append(f"route add default via {address}")
        testbed.run_ip(host, *commands)
        if case.forwarding == "bridged-vlan":
            testbed.run(f"bridge vlan add dev {interface} vid 10 pvid untagged", host)
        testbed.run("sysctl -qw net.ipv4.ip_forward=0", guest)
        testbed.run_ip(guest, f"link set guest{number} name eth0 address {format_mac(number)} mtu {mtu}", "link set eth0 up",
                       f"address add {address}/{self.subnet_length - 8 * case.is_bridged - 8 * (case.is_bridged and case.guest_family == '6')} dev eth0{flags}",
                       f"neighbor add {gateway} lladdr {gateway_mac} dev eth0", f"route add default via {gateway}")
        if case.guest_offload != "all":
            testbed.run("ethtool -K eth0 tso off" + " tx off sg off" * (case.guest_offload == "none"), guest)
        self.add_queue(host, port, case.port_queue)
        if case.host_offload == "no-port-tso":
            testbed.run(f"ethtool -K {port} tso off", host)

    def add_queue(self, host: str, interface: str, kind: str) -> None:
        """Adds a queue that is too fast and too long to drop a packet."""
        if kind == "ifb":
            self.testbed.run(f"ip link add ifb-{interface} up type ifb; tc qdisc add dev {interface} clsact\n"
                             f"tc filter add dev {interface} egress protocol all u32 match u32 0 0 action mirred egress redirect dev ifb-{interface}\n"
                             f"ip link set ifb-{interface} txqueuelen 1000", host)
        elif kind != "none":
            self.testbed.run(f"tc qdisc add dev {interface} root handle 1: {QUEUES[kind]}", host)
        if kind == "htb":
            self.testbed.run(f"tc class add dev {interface} parent 1: classid 1:1 htb rate 10gbit burst 1mb cburst 1mb quantum 60000", host)

    def configure_host(self, number: int, host: str) -> None:
        self.add_queue(host, "eth0", self.case.underlay_queue)
        if self.case.host_offload in ("linear-packets", "underlay-gro"):
            self.testbed.run(f"ethtool -K segmenter{number} sg off" if self.case.host_offload == "linear-packets" else f"ethtool -K port{number} tso off", "router")
        command = {"underlay-gro": "eth0 gro on", "no-tunnel-gro": "tunnel0 gro off",
                   "no-underlay-tso": "eth0 tso off tx-udp_tnl-segmentation off tx-udp_tnl-csum-segmentation off"}.get(self.case.host_offload)
        if command:
            self.testbed.run("ethtool -K " + command, host)
        if self.case.host_capture != "none":
            interface = "any" if self.case.host_capture == "any" or self.guest_hosts[number] != host else f"tap{number}"
            self.testbed.start(f"tcpdump-{host}", f"tcpdump -Z root -n -s 128 -i {interface} -w /dev/null", host)
        if self.case.bystander == "present":
            self.testbed.add_guest(f"vm{number + 2}", host, f"tap{number + 2}", f"10.0.{number + 2}.2/16", number + 2)
            self.testbed.run_ip(host, f"link set tap{number + 2} mtu {self.case.guest_mtu} master br0")
        if self.case.firewall == "conntrack":
            self.testbed.run("nft 'table inet state { chain forward { type filter hook forward priority 10; ct state established,related accept; }; }'", host)
        elif self.case.firewall == "no-bridge-netfilter":
            self.testbed.run("sysctl -qew net.bridge.bridge-nf-call-iptables=0 net.bridge.bridge-nf-call-ip6tables=0", host)

    def add_nat(self) -> None:
        if self.case.nat == "none":
            return
        client, server, keyword = self.format_address(1), self.format_address(2), self.ip_keyword
        if self.case.nat in ("source", "outbound"):
            source = PUBLIC_ADDRESS if self.case.nat == "outbound" else self.format_address(2, 1)
            host, hook, rule = self.case.server_host, "postrouting", f"{keyword} saddr {client} {keyword} daddr {server} snat to {source}"
        else:
            host, hook, rule = "hv1", "prerouting", f"{keyword} daddr {self.get_service_address()} dnat to {server}"
        self.testbed.run(f"nft 'table {keyword} nat {{ chain translate {{ type nat hook {hook} priority 0; {rule}; }}; }}'", host)

    def start_agents(self) -> None:
        outside_number = self.case.outside_number
        for number, host in enumerate(HOSTS, 1):
            ports = [f"tap{guest} external 0" if guest == outside_number else f"tap{guest} vm{guest}/eth0 {VNI}" for guest, name in self.guest_hosts.items() if name == host]
            ports += [f"tap{number + 2} vm{number + 2}/eth0 {VNI}"] * (self.case.bystander == "present")
            self.testbed.start_static_agent(host, [f"{self.format_tunnel_address(3 - number)} hv{3 - number}"], ports)
        self.testbed.wait_for_agents()
        entries: list[dict[str, object]] = [{"kind": "switch", "id": host, "agent_address": address} for host, address in self.testbed.agent_addresses.items()]
        entries.append({"kind": "network", "id": "net-1", "tenant": "acme", "gateway_ids": [f"hv{outside_number}"] if outside_number else []})
        entries += [{"kind": "nic", "vm": f"vm{number}", "name": "eth0", "switch_id": host, "network_id": "net-1", "addresses": [self.format_address(number)],
                     "public_addresses": [PUBLIC_ADDRESS] if outside_number else []} for number, host in self.guest_hosts.items() if number != outside_number]
        entries += [{"kind": "nic", "vm": f"vm{number + 2}", "name": "eth0", "switch_id": host, "network_id": "net-1", "addresses": [f"10.0.{number + 2}.2"]}
                    for number, host in enumerate(HOSTS, 1) if self.case.bystander == "present"]
        self.testbed.write_file("inventory.jsonl", "".join(json.dumps(entry) + "\n" for entry in entries))
        self.testbed.run("hoptrace inventory import inventory.jsonl --retry-timeout 120s")
