"""Translates a Workload into the lab's scenario, the inventory, and the tables, faults and flows of the stand-in switches."""

import collections
from typing import Any

import labmodel as model

JSONObject = dict[str, Any]
GENEVE_LINK, VXLAN_LINK, TRANSMIT_QUEUE, PUBLIC_NETWORK, REPLY_BIT = 3, 5, 2, 4999, 1 << 31
PROTOCOL_NUMBERS, DROP_REASONS = {"tcp": 6, "udp": 17}, {"denial": 2, "rate_limit": 3}
SHORT_QUEUE = {"capacity": 4, "packets_per_second": 200}
NAT_PORTS, BACKEND_PORT = {"first": 1024, "last": 65535}, 8000
PATTERNS = {"poisson": "poisson", "queries": "poisson", "bursty": "burst"}


def to_nanoseconds(seconds: float) -> int:
    return round(seconds * 1e9)


def build_scenario(workload: model.Workload) -> JSONObject:
    """Returns the arguments of LabCluster. Its idle flows only create the switches."""
    paths = [[model.CLIENT_HOSTS[0], model.NAT, *model.ROUTERS, model.GATEWAY, "outside"], [model.CLIENT_HOSTS[1], model.BALANCER, model.PEER_HOSTS[0]],
             [model.CLIENT_HOSTS[2], model.FIREWALL, model.PEER_HOSTS[1]]]
    delays = {"record_delay": workload.max_record_delay, "arming_delay": workload.max_arming_delay}
    return {
        "flows": [{"name": f"idle-{index}", "path": path, "traffic": {"pattern": "idle"}} for index, path in enumerate(paths)],
        "faults": [{"kind": "use_offload", "switch": switch} for switch in workload.offloading_switches],
        "switches": {key: {"min": "1ms", "max": f"{delay}s"} for key, delay in delays.items() if delay},
    }


def build_inventory(workload: model.Workload, agent_addresses: dict[str, str]) -> list[JSONObject]:
    """ECMP routers are standbys of each other, and no other switch has one."""
    groups = dict.fromkeys(model.ROUTERS, "routers") if workload.cases[0].clients[0].routing == "ecmp" else {}
    entries: list[JSONObject] = [{"kind": "switch", "id": switch, "agent_address": agent_addresses[switch], "failover_group": groups.get(switch, switch)} for switch in model.SWITCHES]
    for case in workload.cases:
        entries.append({"kind": "network", "id": case.tenant, "tenant": case.tenant, "router_ids": [model.NAT, model.BALANCER, model.FIREWALL, *model.ROUTERS], "gateway_ids": [model.GATEWAY]})
        entries += [{"kind": "nic", "vm": vm.name, "name": "eth0", "switch_id": vm.host, "network_id": case.tenant, "addresses": [vm.address]} for vm in case.clients + case.peers]
    return entries


class TableBuilder:
    """Collects the ports, routes and translations of each switch."""

    def __init__(self, workload: model.Workload) -> None:
        self.workload = workload
        self.tables: dict[str, dict[str, list[JSONObject]]] = collections.defaultdict(lambda: collections.defaultdict(list))
        self.routes: dict[str, JSONObject] = {}

    def add_route(self, switch: str, network: int, source: str, destination: str, next_hop: JSONObject, **conditions: object) -> None:
        """Several next hops of one match are ECMP branches."""
        match: JSONObject = {"source": source + "/32", "destination": destination + "/32", **conditions}
        route = self.routes.setdefault(repr((switch, network, match)), {"network": network, "match": match, "next_hops": []})
        if not route["next_hops"]:
            self.tables[switch]["routes"].append(route)
        if next_hop not in route["next_hops"]:
            route["next_hops"].append(next_hop)

    def build_next_hop(self, switch: str, peer: str, network: int) -> JSONObject:
        return {"peer": peer, "link": VXLAN_LINK if frozenset((switch, peer)) in self.workload.compact_links else GENEVE_LINK, "network": network}

    def add_path(self, network: int, source: str, destination: str, *path: str) -> None:
        """Routes both directions between the ends of path. A switch can occur twice, so each route but the first requires the previous hop."""
        for addresses, switches in (((source, destination), path), ((destination, source), path[::-1])):
            for index, (switch, peer) in enumerate(zip(switches, switches[1:])):
                self.add_route(switch, network, *addresses, self.build_next_hop(switch, peer, network), **({"previous_hop": switches[index - 1]} if index else {}))

    def add_nat_paths(self, network: int, client: model.VirtualMachine) -> None:
        self.tables[model.NAT]["translations"].append({
            "network": network, "match": {"source": client.address + "/32"}, "new_network": PUBLIC_NETWORK, "source_pool": {"address": client.nat_address, "ports": NAT_PORTS}})
        for server in model.SERVER_ADDRESSES:
            self.add_path(network, client.address, server, client.host, model.NAT)
            self.add_route(model.GATEWAY, PUBLIC_NETWORK, client.nat_address, server, {"port": "external"})
            for path in client.list_paths(server):
                self.add_path(PUBLIC_NETWORK, client.nat_address, server, *path[1:])
                self.add_route(model.GATEWAY, 0, server, client.nat_address, self.build_next_hop(model.GATEWAY, path[-2], PUBLIC_NETWORK))

    def add_peer_paths(self, network: int, client: model.VirtualMachine, peer: model.VirtualMachine) -> None:
        """The two VMs may share a host, so a route to a port requires the previous hop."""
        for path in client.list_paths(peer.address):
            self.add_path(network, client.address, peer.address, *path)
            self.add_route(peer.host, network, client.address, peer.address, {"port": peer.port}, previous_hop=path[-2])
            self.add_route(client.host, network, peer.address, client.address, {"port": client.port}, previous_hop=path[1])
        self.add_route(model.BALANCER, network, client.address, peer.address, self.build_next_hop(model.BALANCER, peer.host, network))
        self.add_route(peer.host, network, client.address, peer.address, {"port": peer.port}, previous_hop=model.BALANCER)
        self.add_route(peer.host, network, peer.address, client.address, self.build_next_hop(peer.host, model.BALANCER, network), source_ports={"first": BACKEND_PORT, "last": BACKEND_PORT})

    def add_case(self, case: model.Case) -> None:
        for vm in case.clients + case.peers:
            self.tables[vm.host]["ports"].append({"name": vm.port, "network": case.network, "addresses": [vm.address]})
        self.tables[model.BALANCER]["translations"].append({
            "network": case.network, "match": {"destination": model.VIRTUAL_ADDRESS + "/32"}, "backends": [{"address": peer.address, "port": BACKEND_PORT} for peer in case.peers]})
        for client in case.clients:
            self.add_nat_paths(case.network, client)
            self.add_path(case.network, client.address, model.VIRTUAL_ADDRESS, client.host, model.BALANCER)
            for peer in case.peers:
                self.add_peer_paths(case.network, client, peer)


def build_tables(workload: model.Workload) -> list[JSONObject]:
    builder = TableBuilder(workload)
    for case in workload.cases:
        builder.add_case(case)
    return [{"switch": switch, "tables": tables} for switch, tables in builder.tables.items()]


def build_loss_fault(connection: model.Connection, loss: model.Loss) -> JSONObject:
    fault: JSONObject = {
        "id": f"loss-{connection.flow_id}", "kind": "drop", "flows": [connection.flow_id | (REPLY_BIT if loss.direction == "reply" else 0)], "probability": loss.probability,
        "start_after": to_nanoseconds(loss.start_time), "duration": to_nanoseconds(loss.duration)}
    if loss.kind == "link":
        fault.update(on_link=True, next_hop=loss.next_switch)
    elif loss.kind == "queue":
        fault.update(kind="exhaust_queue", queue=TRANSMIT_QUEUE, probability=1, queue_limit=SHORT_QUEUE)
    elif loss.kind in DROP_REASONS:
        fault["reason"] = DROP_REASONS[loss.kind]
    if loss.kind == "denial":
        fault.update(rule_id=loss.rule_id, rule_group="group-1")
    return {"switch": loss.switch, "fault": fault}


def build_disturbance_fault(connection: model.Connection, disturbance: model.Disturbance) -> JSONObject:
    keys: dict[str, JSONObject] = {
        "duplicate": {"on_link": True, "probability": 0.1}, "retransmit": {"probability": 0.1, "delay": to_nanoseconds(0.2)},
        "delay": {"on_link": True, "probability": 1, "jitter": to_nanoseconds(0.2)}, "swap_id": {"probability": 1}}
    return {"switch": disturbance.switch, "fault": {"id": f"disturbance-{connection.flow_id}", "kind": disturbance.kind, "flows": [connection.flow_id], **keys[disturbance.kind]}}


def build_faults(workload: model.Workload) -> list[JSONObject]:
    delay = {"id": "delay", "kind": "delay", "on_link": True, "probability": 1, "delay": to_nanoseconds(workload.link_delay)}
    connections = [connection for case in workload.cases for connection in case.connections]
    faults = [build_loss_fault(connection, connection.loss) for connection in connections if connection.loss]
    faults += [build_disturbance_fault(connection, connection.disturbance) for connection in connections if connection.disturbance]
    return faults + [{"switch": switch, "fault": delay} for switch in model.ROUTERS if workload.link_delay]


def build_flow(connection: model.Connection, lab_time: float) -> JSONObject:
    """lab_time is the start of the workload on the lab's clock, in seconds."""
    return {
        "id": connection.flow_id, "switch": connection.client.host, "port": connection.client.port, "source_port_count": connection.source_port_count,
        "tuple": {"Source": connection.client.address, "Destination": connection.destination_address, "Protocol": PROTOCOL_NUMBERS[connection.protocol],
                  "SourcePort": connection.source_port, "DestinationPort": connection.destination_port},
        "pattern": PATTERNS.get(connection.shape, "steady"), "packets_per_second": connection.packets_per_second, "burst_size": connection.burst_size,
        "sizes": [{"minimum": connection.size}], "reply": connection.has_replies,
        "start": to_nanoseconds(lab_time + connection.start_time), "end": to_nanoseconds(lab_time + connection.end_time) if connection.end_time else 0,
    }
