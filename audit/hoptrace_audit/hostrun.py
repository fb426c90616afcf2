"""Two Linux hosts on plain VXLAN with default MTUs and offloads, whose guests count their own packets while agents and nodes fail. It needs root."""

import ctypes
import dataclasses
import json
import os
import pathlib
import signal
import subprocess
import tempfile
import time

from .api import Client
from .deployment import Deployment
from .faultrun import FAULT_FREE_DURATION
from .guards import record_expectation
from .lab import START_TIMEOUT, wait_until
from .record import Json, RecordWriter
from .workload import RequestMix, Workload, record_drops, record_final_lists

CLONE_NEWNET = 0x40000000
HOSTS, CONTROLLER, COLLECTORS = ["host-1", "host-2"], "controller-1", ["collector-1", "collector-2"]
TRACES_PER_SECOND, FAULT_DURATION, FAULT_INTERVAL, DRAIN_DURATION = 1.5, 3, 9, 2
MIX = RequestMix(packet_caps=(20, 60, 150), mark_rates=(10, 30, 100), deadlines=(40,), skew=0)
# Pairs of a node and the signal that it gets.
FAULTS = [("host-2", signal.SIGKILL), ("host-1", signal.SIGKILL), ("collector-1", signal.SIGKILL), ("host-1", signal.SIGSTOP), ("host-2", signal.SIGSTOP),
          (CONTROLLER, signal.SIGKILL), ("host-1", signal.SIGTERM), ("host-2", signal.SIGTERM), ("collector-2", signal.SIGSTOP)]
FULL_SIZE_PING, BULK_TCP = "ping -q -n -M do -s 1422 -i 0.01 10.0.0.2", "iperf3 -c 10.0.0.2 -b 40M -t 3600 -i 0"
DENIED_PING_COUNT, MAX_DROP_COUNT_DELAY = 100, 5
LINK_LOSS_PERCENT, RULE_NAME = 30, "sg-audit"
# The offset of the network ID in a VXLAN datagram, and its length, in bits.
NETWORK_ID_MATCH = "udp dport 4789 @th,96,24"


@dataclasses.dataclass(frozen=True)
class Tenant:
    """Has a guest on each host. The first runs client_command. faults are in the lab's format."""

    name: str
    network_id: int
    client_command: str
    faults: tuple[Json, ...] = ()

    def list_guests(self) -> list[str]:
        return [f"{self.name}-{number}" for number in (1, 2)]


LOSSY = Tenant("lossy", 13, FULL_SIZE_PING, ({"kind": "link_drop", "hop": 0, "direction": "forward", "probability": LINK_LOSS_PERCENT / 100},))
DENIED = Tenant("denied", 14, FULL_SIZE_PING, ({"kind": "acl_deny", "hop": 1, "direction": "forward", "rule_id": RULE_NAME},))
TENANTS = [Tenant("ping", 11, FULL_SIZE_PING), Tenant("bulk", 12, BULK_TCP), LOSSY, DENIED]


class HostNetwork:
    """Each namespace is held by a process of deployment, and ends with it."""

    def __init__(self, deployment: Deployment, record_directory: str) -> None:
        self._deployment, self._record_directory = deployment, record_directory
        self._add_namespace("router")
        self.run_script("router", "sysctl -qw net.ipv4.ip_forward=1")
        for number, host in enumerate(HOSTS, 1):
            self._add_host(host, number)
        self.run_script("router", "nft 'add table ip audit; add chain ip audit forward { type filter hook forward priority 0; }'")
        for tenant in TENANTS:
            self._add_counted_rule("router", "ip", f"{tenant.name}-marks", f"{NETWORK_ID_MATCH} {tenant.network_id} ip ttl 160-192", "")
        self._add_counted_rule("router", "ip", LOSSY.name, f"iifname host-1 {NETWORK_ID_MATCH} {LOSSY.network_id} numgen random mod 100 < {LINK_LOSS_PERCENT}")
        self.run_script(HOSTS[1], "nft 'add table bridge audit; add chain bridge audit forward { type filter hook forward priority 0; }'")
        self._add_counted_rule(HOSTS[1], "bridge", DENIED.name, f"oifname tap{DENIED.network_id} ip saddr 10.0.0.1", f'drop comment "{RULE_NAME}"')

    def build_command(self, namespace: str, *command: str | pathlib.Path) -> list[str | pathlib.Path]:
        return ["nsenter", "--net", "--target", str(self._get_process_id(namespace)), *command]

    def run_script(self, namespace: str, script: str) -> str:
        return subprocess.run(self.build_command(namespace, "sh", "-ec", script), check=True, stdout=subprocess.PIPE, text=True).stdout

    def start_agent(self, host: str) -> None:
        directory = self._deployment.directory
        self._deployment.start_process(host, *self.build_command(
            host, self._deployment.binary, "agent", "linux", "--switch-id", host, "--listen-address", ":7444", "--underlay-interface", "eth0",
            "--certificate-directory", self._deployment.issue_certificate("agent", host), "--record-file", f"{self._record_directory}/{host}",
            "--peers-file", directory / f"{host}.peers", "--ports-file", directory / f"{host}.ports"))

    def read_counts(self, tenant: Tenant) -> Json:
        """A qdisc counts each segment of a buffer."""
        guests = [{qdisc["kind"]: qdisc["packets"] for qdisc in json.loads(self.run_script(guest, "tc -json -s qdisc show dev eth0"))}
                  for guest in tenant.list_guests()]
        counters = {item["counter"]["name"]: item["counter"]["packets"] for namespace in ("router", HOSTS[1])
                    for item in json.loads(self.run_script(namespace, "nft -j list counters"))["nftables"] if "counter" in item}
        return {"sent_counts": [guest["pfifo"] for guest in guests], "received_counts": [guest["ingress"] for guest in guests],
                "drop_count": counters.get(tenant.name, 0), "mark_count": counters[f"{tenant.name}-marks"]}

    def _get_process_id(self, namespace: str) -> int:
        return self._deployment.processes[f"{namespace}-namespace"].pid

    def _add_namespace(self, name: str) -> None:
        self._deployment.start_process(f"{name}-namespace", "unshare", "--net", "sleep", "infinity")
        path = f"/proc/{self._get_process_id(name)}/ns/net"
        wait_until(lambda: os.readlink(path) != os.readlink("/proc/thread-self/ns/net"), START_TIMEOUT, f"unshare of {name}")
        self.run_script(name, "sysctl -qw net.ipv6.conf.default.disable_ipv6=1; ip link set lo up")

    def _add_counted_rule(self, namespace: str, family: str, name: str, match: str, action: str = "drop") -> None:
        self.run_script(namespace, f"nft 'add counter {family} audit {name}; add rule {family} audit forward {match} counter name {name} {action}'")

    def _add_host(self, host: str, number: int) -> None:
        self._add_namespace(host)
        peer_number = 3 - number
        subprocess.run(["sh", "-ec", f"""ip link add {host} up type veth peer name management netns {self._get_process_id(host)}
            ip address add 172.31.{number}.1/24 dev {host}"""], check=True)
        self.run_script("router", f"""ip link add {host} up type veth peer name eth0 netns {self._get_process_id(host)}
            ip address add 198.18.{number}.254/24 dev {host}""")
        self.run_script(host, f"""ip address add 172.31.{number}.2/24 dev management; ip link set management up
            ip address add 198.18.{number}.1/24 dev eth0; ip link set eth0 up; ip route add 198.18.0.0/16 via 198.18.{number}.254
            ping -q -c 1 198.18.{number}.254""")
        for tenant in TENANTS:
            guest, suffix = tenant.list_guests()[number - 1], tenant.network_id
            self._add_namespace(guest)
            self.run_script(host, f"""ip link add bridge{suffix} up type bridge mcast_snooping 0
                ip link add vxlan{suffix} up master bridge{suffix} type vxlan id {suffix} remote 198.18.{peer_number}.1 dstport 4789 dev eth0
                ip link add tap{suffix} mtu 1450 up master bridge{suffix} type veth peer name eth0 mtu 1450 netns {self._get_process_id(guest)}""")
            self.run_script(guest, f"""ip link set eth0 address 02:00:00:00:00:0{number} up; ip address add 10.0.0.{number}/24 dev eth0
                ip neighbor add 10.0.0.{peer_number} lladdr 02:00:00:00:00:0{peer_number} dev eth0
                tc qdisc add dev eth0 root pfifo limit 10000; tc qdisc add dev eth0 ingress
                tc filter add dev eth0 ingress protocol all u32 match u32 0 0 flowid :1""")
        (self._deployment.directory / f"{host}.peers").write_text(f"198.18.{peer_number}.1 {HOSTS[peer_number - 1]}\n")
        (self._deployment.directory / f"{host}.ports").write_text("".join(
            f"tap{tenant.network_id} {tenant.list_guests()[number - 1]}/eth0 {tenant.network_id}\n" for tenant in TENANTS))


def build_inventory() -> Json:
    return {"switches": [{"id": host, "agent_address": f"172.31.{number}.2:7444"} for number, host in enumerate(HOSTS, 1)],
            "networks": [{"id": tenant.name, "tenant": tenant.name} for tenant in TENANTS],
            "nics": [{"vm": guest, "name": "eth0", "switch_id": HOSTS[index], "network_id": tenant.name, "addresses": [f"10.0.0.{index + 1}"]}
                     for tenant in TENANTS for index, guest in enumerate(tenant.list_guests())]}


def build_request(tenant: Tenant) -> Json:
    protocol: Json = {"protocol": "tcp", "destination_port": 5201} if tenant.client_command == BULK_TCP else {"protocol": "icmp"}
    return {"vm": tenant.list_guests()[0], "flow": {"source_address": "10.0.0.1", "destination_address": "10.0.0.2", **protocol}}


def start_node(deployment: Deployment, hosts: HostNetwork, name: str) -> None:
    if name in HOSTS:
        hosts.start_agent(name)
    elif name in COLLECTORS:
        deployment.start_collector(name, [CONTROLLER])
    else:
        deployment.start_controller(name, [CONTROLLER])


def inject_fault(record: RecordWriter, deployment: Deployment, hosts: HostNetwork, name: str, signal_number: signal.Signals) -> None:
    """Records the fault in the lab's format, and returns after it."""
    start, process = time.time(), deployment.processes[name]
    process.send_signal(signal_number)
    if signal_number != signal.SIGSTOP:
        process.wait()
    kind = "pause" if signal_number == signal.SIGSTOP else "stop_agent" if name in HOSTS else "kill"
    role = "switch" if name in HOSTS else name.partition("-")[0]
    record.append("fault", definition=f"{kind} {role}={name} duration={FAULT_DURATION}s", start=start, end=time.time())
    time.sleep(FAULT_DURATION)
    if signal_number == signal.SIGSTOP:
        process.send_signal(signal.SIGCONT)
    else:
        start_node(deployment, hosts, name)


def exercise_drop_history(client: Client, hosts: HostNetwork) -> None:
    """Without a trace, the denied guest's history counts exactly the packets that the firewall has counted."""
    source, destination = DENIED.list_guests()
    hosts.run_script(source, f"{FULL_SIZE_PING} -c {DENIED_PING_COUNT} -W 1 || true")
    time.sleep(MAX_DROP_COUNT_DELAY)
    counts = [int(count) for series in record_drops(client, {"vm": destination})["histories"][0].get("series", []) for count in series["packet_counts"]]
    record_expectation(client.record, f"the drops of {destination}, and the firewall's count", [sum(counts), hosts.read_counts(DENIED)["drop_count"]],
                       [DENIED_PING_COUNT] * 2)


def run_real_hosts(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int) -> None:
    """Moves the calling thread into a new network namespace, so the machine's own network does not change."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET):
        raise OSError(ctypes.get_errno(), "unshare(CLONE_NEWNET) failed; the run real-hosts needs root")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run([binary_directory / "hoptrace", "certs", "init", "--ca-directory", directory / "authority"], check=True, capture_output=True)
    record = RecordWriter(directory / "record.jsonl.gz")
    record.append("setup", run="real_hosts", start_time=time.time(), flows=[
        {"name": tenant.name, "path": [{"switch": host} for host in HOSTS], "faults": tenant.faults, "traffic": {"pattern": "steady"}} for tenant in TENANTS])
    with (tempfile.TemporaryDirectory(dir="/dev/shm") as record_directory,
          Deployment(binary_directory, directory / "deployment", directory / "authority", "127.0.0.1") as deployment):
        hosts = HostNetwork(deployment, record_directory)
        for name in [CONTROLLER, *COLLECTORS, *HOSTS]:
            start_node(deployment, hosts, name)
        deployment.wait_until_ready(CONTROLLER, *COLLECTORS)
        wait_until(lambda: all("serving collectors" in (deployment.directory / f"{host}.log").read_text() for host in HOSTS), START_TIMEOUT, "the agents")
        client = deployment.create_client([CONTROLLER], "admin", record)
        client.update_inventory(build_inventory())
        exercise_drop_history(client, hosts)
        for tenant in TENANTS:
            source, destination = tenant.list_guests()
            if tenant.client_command == BULK_TCP:
                deployment.start_process(destination, *hosts.build_command(destination, "iperf3", "-s", "-i", "0"))
                wait_until(lambda: hosts.run_script(destination, "ss -Hltn"), START_TIMEOUT, "the start of iperf3")
            deployment.start_process(source, *hosts.build_command(source, *tenant.client_command.split()))
        with Workload(client, {tenant.name: build_request(tenant) for tenant in TENANTS}, TRACES_PER_SECOND, seed, mix=MIX) as workload:
            time.sleep(2 * FAULT_FREE_DURATION)
            for name, signal_number in FAULTS:
                inject_fault(record, deployment, hosts, name, signal_number)
                time.sleep(FAULT_INTERVAL)
        record_final_lists(client, workload.trace_ids)
        for host in HOSTS:
            record_drops(client, {"switch_id": host})
        for tenant in TENANTS:
            for guest in tenant.list_guests():
                hosts.run_script(guest, "ip rule add iif lo priority 1 blackhole")
        time.sleep(DRAIN_DURATION)
        for tenant in TENANTS:
            record.append("host_counts", flow=tenant.name, **hosts.read_counts(tenant))
    record.close()
