"""Draws a Workload from a seed. A case depends only on the seed and its index, so a lower case count gives a prefix of the cases."""

import dataclasses
import itertools
import random
from collections.abc import Set

import labmodel as model

FIRST_NETWORK, FIRST_FLOW_ID, FLOW_IDS_PER_CASE = 5000, 1000, 20
# Traces are submitted from FIRST_SUBMIT_TIME on, so that the lasting connections are already sending.
FIRST_SUBMIT_TIME = 1.5
HOP_LOSS_KINDS: list[model.LossKind] = ["silent", "denial", "rate_limit"]
DEFAULT_LIMITS: dict[str, object] = {"marks_per_second": 30, "window": "12s", "deadline": "45s"}
LIMIT_CHANGES: list[dict[str, object]] = [{}, {}, {}, {}, {"directions": "forward_only"}, {"packet_cap": 100}, {"marks_per_second": 10}, {"wait_for_loss": True}]


def generate_loss(source: random.Random, connection: model.Connection) -> model.Loss:
    direction: model.Direction = "reply" if connection.has_replies and source.random() < 0.4 else "forward"
    path = source.choice(connection.list_paths(direction))
    index = source.randrange(len(path))
    next_switch = path[index + 1] if index + 1 < len(path) else None
    loss = model.Loss(source.choice(HOP_LOSS_KINDS), direction, path[index], next_switch, source.choice((1, 1, 0.5, 0.2)), f"rule-{connection.flow_id}")
    return dataclasses.replace(loss, kind="link") if next_switch and source.random() < 0.4 else loss


def generate_connection(source: random.Random, flow_id: int, client: model.VirtualMachine, earlier: list[model.Connection], options: Set[str]) -> model.Connection:
    """The first connection of client is steady. A later one often uses the service of an earlier one."""
    if earlier and source.random() < 0.5:
        other = source.choice(earlier)
        protocol, address, port = other.protocol, other.destination_address, other.destination_port
    else:
        protocol, port = source.choice((("tcp", 443), ("tcp", 443), ("udp", 53)))
        weights = (2, 1, 3, 3, 1) if options & {"hairpins", "service-chains", "server-traces"} else (6, 2, 1, 1, 1)
        address = source.choices((*model.SERVER_ADDRESSES, *model.PEER_ADDRESSES, model.VIRTUAL_ADDRESS), weights)[0]
    # Different tenants use equal source ports.
    connection = model.Connection(
        flow_id, "steady", client, protocol, 20000 + 2000 * len(earlier), 1, address, port, source.choice((10, 30, 60)), 0, source.choice((128, 600, 1400)), source.random() < 0.9, 0, None)
    start_time, burst_size = round(source.uniform(2, 7), 2), source.choice((10, 40, 120))
    shapes = [
        connection,
        dataclasses.replace(connection, shape="poisson"),
        dataclasses.replace(connection, shape="bursty", burst_size=burst_size, packets_per_second=burst_size / source.choice((2, 4))),
        dataclasses.replace(connection, shape="short", start_time=start_time, end_time=start_time + source.choice((0.3, 1, 3)), packets_per_second=60),
        dataclasses.replace(connection, shape="queries", source_port_count=source.choice((8, 200)), packets_per_second=10),
    ]
    connection = source.choices(shapes, (1, 1, 3, 2, 1))[0] if earlier else connection
    return dataclasses.replace(connection, loss=generate_loss(source, connection)) if source.random() < (0.45 if earlier else 0.1) else connection


def generate_trace(source: random.Random, name: str, connection: model.Connection, peers: list[model.VirtualMachine]) -> model.Trace:
    submit_time = FIRST_SUBMIT_TIME + source.choice((0, 0, round(source.uniform(0, 3), 2)))
    trace = model.Trace(name, "service", connection.client, connection, submit_time, {**DEFAULT_LIMITS, **source.choice(LIMIT_CHANGES)})
    choices = [trace, dataclasses.replace(trace, scope="vm")]
    if connection.source_port_count == 1:
        choices.append(dataclasses.replace(trace, scope="connection"))
    choices += [dataclasses.replace(trace, scope="inbound", vm=peer) for peer in peers if peer.address == connection.destination_address]
    return source.choice(choices)


def generate_case(seed: int, index: int, options: Set[str]) -> model.Case:
    source, tenant = random.Random(f"{seed}/{index}"), f"tenant-{index}"
    hosts = model.PEER_HOSTS if "hairpins" in options else model.CLIENT_HOSTS
    routing: model.Routing = "ecmp" if "ecmp" in options else "chain" if "service-chains" in options else "direct"
    clients = [model.VirtualMachine(f"{tenant}-client-{number}", source.choice(hosts), address, routing=routing) for number, address in enumerate(model.CLIENT_ADDRESSES)]
    if "own-nat-addresses" in options:
        clients = [dataclasses.replace(client, nat_address=f"100.{65 + number}.{index // 250}.{1 + index % 250}") for number, client in enumerate(clients)]
    peers = [model.VirtualMachine(f"{tenant}-peer-{number}", model.PEER_HOSTS[number], address) for number, address in enumerate(model.PEER_ADDRESSES)]
    connections: list[model.Connection] = []
    traces: list[model.Trace] = []
    for client, connection_count, trace_count in zip(clients, (source.randint(2, 4), 1), (source.randint(1, 3), source.randint(0, 1))):
        own: list[model.Connection] = []
        for _ in range(connection_count):
            own.append(generate_connection(source, FIRST_FLOW_ID + FLOW_IDS_PER_CASE * index + len(connections) + len(own), client, own, options))
        connections += own
        for _ in range(trace_count):
            traces.append(generate_trace(source, f"{tenant}/{len(traces)}", source.choice(own), peers))
    return model.Case(tenant, FIRST_NETWORK + index, clients, peers, connections, traces)


def generate_workload(seed: int, case_count: int, options: Set[str]) -> model.Workload:
    """The link from the NAT to the first router is always compact."""
    source = random.Random(seed)
    compact_share, offloading_share = source.choice((0, 0.5, 1)), source.choice((0, 0, 0.5, 1))
    compact_links = [frozenset(pair) for pair in itertools.combinations(model.SWITCHES, 2) if source.random() < compact_share]
    return model.Workload(
        frozenset([*compact_links, frozenset((model.NAT, model.ROUTERS[0]))]), [switch for switch in model.SWITCHES if source.random() < offloading_share],
        source.choice((0, 0, 0.02)), source.choice((0, 0, 1)), source.choice((0, 0, 1)), [generate_case(seed, index, options) for index in range(case_count)])
