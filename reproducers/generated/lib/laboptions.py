"""The optional changes of a Workload. Each has its own random numbers, so it leaves the rest of a seed as it is."""

import dataclasses
import random
from collections.abc import Callable, Set

import labgenerator
import labmodel as model

# labgenerator applies the first four.
DESCRIPTIONS = {
    "own-nat-addresses": "no two VMs share a NAT address",
    "hairpins": "clients share the hosts of their peers, so a path can cross a switch twice",
    "ecmp": "each connection takes either router, and the two are standbys of each other",
    "service-chains": "without ecmp, the paths to the peers cross a router, a firewall and that router again",
    "filters": "some traces select packets by size",
    "queues": "bursts overflow short transmit queues",
    "lost-bursts": "beside its first connection, a traced VM sends rare, large bursts, and loses them all",
    "server-traces": "the peers' VMs are traced too",
    "outages": "each loss begins and ends during the traces",
    "disturbances": "healthy connections are duplicated, retransmitted or reordered, or their IDs are swapped",
    "late-records": "the agents' messages are held, reordered and lost, and the collector is killed",
    "restarts": "agents restart while their switches forward",
}
MESSAGE_FAULTS = ("hold_records", "reorder_records delay=2s", "lose_records probability=0.3", "lose_requests probability=0.3", "lose_statuses probability=0.3", "partition")


def add_server_traces(source: random.Random, case: model.Case) -> model.Case:
    """Skips a tenant that uses the load balancer, whose choice of a peer is unknown."""
    if any(connection.destination_address == model.VIRTUAL_ADDRESS for connection in case.connections):
        return case
    traces = list(case.traces)
    for peer in case.peers:
        if connections := [connection for connection in case.connections if connection.destination_address == peer.address]:
            trace = labgenerator.generate_trace(source, f"{case.tenant}/{len(traces)}", connections[0], [])
            traces.append(dataclasses.replace(trace, scope="server", vm=peer))
    return dataclasses.replace(case, traces=traces)


def add_filters(source: random.Random, case: model.Case) -> model.Case:
    return dataclasses.replace(case, traces=[dataclasses.replace(trace, min_size=source.choice((0, trace.connection.size))) for trace in case.traces])


def add_queues(source: random.Random, case: model.Case) -> model.Case:
    connections = []
    for connection in case.connections:
        path = source.choice(connection.list_paths())
        queue = model.Loss("queue", "forward", source.choice(path[:-1]), None, 1, "")
        connections.append(dataclasses.replace(connection, loss=queue) if connection.shape == "bursty" and source.random() < 0.7 else connection)
    return dataclasses.replace(case, connections=connections)


def add_lost_bursts(source: random.Random, case: model.Case) -> model.Case:
    burst_size = source.choice((50, 200))
    connection = dataclasses.replace(
        case.connections[0], flow_id=case.connections[-1].flow_id + 1, shape="bursty", source_port=40000, burst_size=burst_size, packets_per_second=burst_size / 5,
        destination_address=source.choice((case.connections[0].destination_address, *model.SERVER_ADDRESSES, *model.PEER_ADDRESSES)))
    loss = dataclasses.replace(labgenerator.generate_loss(source, connection), probability=1)
    trace = model.Trace(f"{case.tenant}/{len(case.traces)}", "vm", connection.client, connection, labgenerator.FIRST_SUBMIT_TIME, labgenerator.DEFAULT_LIMITS)
    return dataclasses.replace(case, connections=[*case.connections, dataclasses.replace(connection, loss=loss)], traces=[*case.traces, trace])


def add_outages(source: random.Random, case: model.Case) -> model.Case:
    return dataclasses.replace(case, connections=[
        dataclasses.replace(connection, loss=dataclasses.replace(connection.loss, start_time=round(source.uniform(1, 10), 2), duration=source.choice((0.3, 1, 3))))
        if connection.loss else connection for connection in case.connections])


def add_disturbances(source: random.Random, case: model.Case) -> model.Case:
    connections = []
    for connection in case.connections:
        switch = source.choice(connection.list_paths()[0][:-1])
        choices = [None, model.Disturbance("duplicate", switch), model.Disturbance("delay", switch), model.Disturbance("swap_id", switch), model.Disturbance("retransmit", connection.client.host)]
        connections.append(connection if connection.loss else dataclasses.replace(connection, disturbance=source.choice(choices)))
    return dataclasses.replace(case, connections=connections)


def generate_tracer_faults(source: random.Random, options: Set[str]) -> list[model.TracerFault]:
    definitions = []
    if "late-records" in options:
        definitions += [f"{source.choice(MESSAGE_FAULTS)} switch={switch} duration={source.choice((2, 5, 10))}s" for switch in source.sample(model.SWITCHES, 3)]
        definitions += ["kill collector=collector-1 duration=1s"] * source.randint(0, 1)
    if "restarts" in options:
        definitions += [f"stop_agent switch={switch} duration={source.choice((0.1, 2))}s loses_records={source.choice(('true', 'false'))}" for switch in source.sample(model.SWITCHES, 2)]
    return [model.TracerFault(round(source.uniform(1, 10), 2), definition) for definition in definitions]


def apply_options(workload: model.Workload, seed: int, options: Set[str]) -> model.Workload:
    changes: dict[str, Callable[[random.Random, model.Case], model.Case]] = {
        "filters": add_filters, "queues": add_queues, "lost-bursts": add_lost_bursts, "server-traces": add_server_traces, "outages": add_outages, "disturbances": add_disturbances}
    cases = workload.cases
    for name, change_case in changes.items():
        if name in options:
            cases = [change_case(random.Random(f"{seed}/{case.tenant}/{name}"), case) for case in cases]
    return dataclasses.replace(workload, cases=cases, tracer_faults=generate_tracer_faults(random.Random(f"{seed}/tracer"), options))


def isolate_traces(workload: model.Workload) -> model.Workload:
    """Returns the control of workload: each case keeps one trace, which has the whole tuple of its first connection."""
    cases = []
    for case in workload.cases:
        first = case.connections[0]
        trace = model.Trace(f"{case.tenant}/0", "connection", first.client, first, labgenerator.FIRST_SUBMIT_TIME, labgenerator.DEFAULT_LIMITS)
        cases.append(dataclasses.replace(case, traces=[trace]))
    return dataclasses.replace(workload, cases=cases)
