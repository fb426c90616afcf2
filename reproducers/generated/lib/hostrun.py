"""Runs one case: its traffic without agents, and then with agents, the fault and the traces."""
import json
import subprocess

from hostcaptures import Captures, Counts
from hostcase import Case
from hostchecks import Json, check_drop_history, check_guest_history, check_harm, check_traceability, check_verdict
from hostfaults import inject_fault, prepare_fault
from hostnetwork import HOSTS, Network, format_pinned_command
from hosttraffic import SERVER_PORT
from testbed import BUG, CORRECT, Testbed, log, normalize_keys, wait_until

UNTRACED_PORT, TRACED_PORT, WARM_UP_PACKET_COUNT = 3999, 4000, 80
TRACE_ARGUMENTS = "--packet-cap 200 --window 10s --deadline 45s"


def read_sent_count(testbed: Testbed) -> int:
    return int(testbed.run("awk '/eth0:/ { print $11 }' /proc/net/dev", "vm1"))


def start_client(network: Network, client_port: int) -> subprocess.Popen[bytes]:
    """Returns once the client has sent WARM_UP_PACKET_COUNT packets."""
    arguments = f"client {network.case.traffic} {network.get_service_address()} {client_port} {network.case.guest_mtu}"
    expected_count = read_sent_count(network.testbed) + WARM_UP_PACKET_COUNT
    client: subprocess.Popen[bytes] = network.testbed.start("client", f"{format_pinned_command('hosttraffic.py')} {arguments}", "vm1")
    wait_until(f"vm1 has sent {expected_count} packets", lambda: read_sent_count(network.testbed) >= expected_count, 60)
    return client


def measure_untraced_traffic(network: Network) -> dict[str, Counts]:
    testbed = network.testbed
    testbed.run("sysctl -qw net.ipv4.ping_group_range='0 0'", "vm1")
    testbed.start("server", f"{format_pinned_command('hosttraffic.py')} server {network.case.traffic}", "vm2")
    wait_until("vm1 reaches vm2", lambda: " 0% packet loss" in testbed.run(f"ping -n -c 1 -W 1 {network.get_service_address()}", "vm1", check=False), 30)
    wait_until("the server listens", lambda: testbed.read_file("server.log"), 60)
    captures, client = Captures(testbed, network.case, "untraced"), start_client(network, UNTRACED_PORT)
    client.kill()
    counts = captures.stop()
    if any(count.sent_count != count.received_count or not count.sent_count for count in counts.values()):
        raise RuntimeError(f"without agents the counts are {counts}, expected no loss")
    return counts


def format_selector(network: Network) -> str:
    case = network.case
    if case.selector == "vm":
        return "--vm vm1"
    client, service = (f"[{address}]" if ":" in address else address for address in (network.format_address(1), network.get_service_address()))
    client_port = "*" if case.traffic in ("udp-queries", "tcp-connections") else TRACED_PORT
    flow = f"{case.traffic[:3]} {client}:{client_port} -> {service}:{SERVER_PORT}"
    if case.traffic.startswith("ping"):
        flow = f"{'icmp' if case.guest_family == '4' else 'icmpv6'} {network.format_address(1)} -> {network.get_service_address()}"
    vm = "vm2" if case.selector == "server-vm" or case.nat == "inbound" else "vm1"
    return f"--vm {vm} --flow '{flow}'" + " --direction forward" * (case.selector == "forward")


def read_json(testbed: Testbed, arguments: str) -> Json:
    result: Json = normalize_keys(json.loads(testbed.run(f"hoptrace {arguments} --retry-timeout 120s -o json 2>/dev/null", check=False)))
    return result


def run_case(testbed: Testbed, case: Case, ignored_kinds: list[str]) -> tuple[int, str]:
    """Returns an exit status and a summary line."""
    testbed.start_cluster()
    network = Network(testbed, case)
    network.build()
    prepare_fault(network)
    untraced_counts = measure_untraced_traffic(network)
    network.start_agents()
    checks = read_json(testbed, "check")["checks"]
    violations = [violation for check in checks for violation in check_traceability(check, case)]
    captures, client = Captures(testbed, case, "traced"), start_client(network, TRACED_PORT)
    fault = inject_fault(network)
    # With these topics, "hoptrace check" has announced that drops may lack their rule, or stay unproven.
    topics = {limitation["topic"] for check in checks for limitation in check.get("limitations", [])}
    if topics & {"topic_firewall", "topic_host"}:
        fault.has_rule, fault.reasons = False, ()
    fault.may_be_inconclusive |= "topic_host" in topics
    trace_ids = [read_json(testbed, f"trace {format_selector(network)} {TRACE_ARGUMENTS} --no-wait")["id"] for _ in range(int(case.trace_count))]
    traces = [testbed.wait_for_verdict(trace_id) for trace_id in trace_ids]
    if client.poll() is not None:
        raise RuntimeError(f"the client exited: {testbed.read_file('client.log')}")
    for guest in ("vm1", "vm2"):
        testbed.run(f"ip -{case.guest_family} rule add iif lo priority 1 blackhole", guest)
    counts = captures.stop()
    log(counts)
    violations += check_harm(fault, untraced_counts, counts)
    for trace in traces:
        log(testbed.run(f"hoptrace get {trace['id']}", check=False))
        violations += check_verdict(trace, case, fault, counts)
    for host in HOSTS:
        log(testbed.run(f"hoptrace drops --switch {host}", check=False))
        history, number = read_json(testbed, f"drops --switch {host}")["histories"][0], int(host[2])
        violations += check_drop_history(history, fault, counts)
        if host == fault.host and number != case.outside_number and network.guest_hosts[number] == host:
            violations += check_guest_history(read_json(testbed, f"drops --vm vm{number}")["histories"][0], history)
    violations += [f"agent-exit: {testbed.read_file(f'agent-{host}.log')[-300:]!r}" for host, agent in testbed.agents.items() if agent.poll() is not None]
    violations = [violation for violation in violations if violation.split(":")[0] not in ignored_kinds]
    losses = ", ".join(f"{count.missing_count} of {count.sent_count} {direction}" for direction, count in counts.items())
    summary = " | ".join(dict.fromkeys(violations)) or f"the verdict is {traces[0]['verdict']['outcome']}"
    return BUG if violations else CORRECT, f"{summary} (the guests lost {losses} packets)"
