"""The types of a generated workload, and the fixed addresses and paths of its network."""

import dataclasses
from typing import Literal

Direction = Literal["forward", "reply"]
LossKind = Literal["silent", "denial", "rate_limit", "queue", "link"]
# With direct, each destination is behind one router. With ecmp it is behind both. With chain, a router sends a peer's packets through the firewall and gets them back.
Routing = Literal["direct", "ecmp", "chain"]
NAT, BALANCER, FIREWALL, GATEWAY = "nat-1", "balancer-1", "firewall-1", "gateway-1"
ROUTERS = ("router-1", "router-2")
CLIENT_HOSTS, PEER_HOSTS = ("host-1", "host-2", "host-3"), ("host-4", "host-5")
SWITCHES = (*CLIENT_HOSTS, *PEER_HOSTS, *ROUTERS, NAT, BALANCER, FIREWALL, GATEWAY)
# Every tenant uses the same addresses. Server and peer number N are behind router number N.
CLIENT_ADDRESSES, PEER_ADDRESSES, VIRTUAL_ADDRESS = ("10.1.0.4", "10.1.0.5"), ("10.1.1.4", "10.1.1.5"), "10.1.9.9"
SERVER_ADDRESSES, NAT_ADDRESS = ("198.18.9.1", "198.18.9.2"), "100.64.9.9"


@dataclasses.dataclass(frozen=True)
class VirtualMachine:
    name: str
    host: str
    address: str
    nat_address: str = NAT_ADDRESS
    routing: Routing = "direct"

    @property
    def port(self) -> str:
        return self.name + "/eth0"

    def list_paths(self, destination_address: str) -> list[tuple[str, ...]]:
        """Returns the switches that a packet to destination_address crosses, for each backend or ECMP branch."""
        if destination_address == VIRTUAL_ADDRESS:
            return [(self.host, BALANCER, host) for host in PEER_HOSTS]
        index = (SERVER_ADDRESSES if destination_address in SERVER_ADDRESSES else PEER_ADDRESSES).index(destination_address)
        routers = ROUTERS if self.routing == "ecmp" else (ROUTERS[index],)
        if destination_address in SERVER_ADDRESSES:
            return [(self.host, NAT, router, GATEWAY) for router in routers]
        return [(self.host, router, *((FIREWALL, router) if self.routing == "chain" else ()), PEER_HOSTS[index]) for router in routers]


@dataclasses.dataclass(frozen=True)
class Loss:
    """A fault of one connection. With the kind link, the packets are lost between switch and next_switch. A duration of 0 has no end."""

    kind: LossKind
    direction: Direction
    switch: str
    next_switch: str | None
    probability: float
    rule_id: str
    start_time: float = 0
    duration: float = 0


@dataclasses.dataclass(frozen=True)
class Disturbance:
    """A fault of the network that loses no packet. kind is that of the stand-in switch."""

    kind: Literal["duplicate", "retransmit", "delay", "swap_id"]
    switch: str


@dataclasses.dataclass(frozen=True)
class TracerFault:
    """A fault of an agent or its messages. definition has the arguments of `hoptrace-lab fault inject`."""

    start_time: float
    definition: str


@dataclasses.dataclass(frozen=True)
class Connection:
    """A flow of the lab. Each packet takes one of source_port_count ports from source_port on. Times are seconds from the start of the workload."""

    flow_id: int
    shape: Literal["steady", "poisson", "bursty", "short", "queries"]
    client: VirtualMachine
    protocol: str
    source_port: int
    source_port_count: int
    destination_address: str
    destination_port: int
    packets_per_second: float
    burst_size: int
    size: int
    has_replies: bool
    start_time: float
    end_time: float | None
    loss: Loss | None = None
    disturbance: Disturbance | None = None

    def list_paths(self, direction: Direction = "forward") -> list[tuple[str, ...]]:
        paths = self.client.list_paths(self.destination_address)
        return paths if direction == "forward" else [path[::-1] for path in paths]


@dataclasses.dataclass(frozen=True)
class Trace:
    """A request that is made from connection. scope says how much of its tuple the request has; inbound names the peer's VM and the service.

    server names only the peer's VM, so its forward direction is that of the connections' replies.
    """

    name: str
    scope: Literal["connection", "service", "vm", "inbound", "server"]
    vm: VirtualMachine
    connection: Connection
    submit_time: float
    limits: dict[str, object]
    min_size: int = 0

    def selects(self, other: Connection) -> bool:
        """other is a connection of the same tenant. min_size is not applied."""
        if self.scope == "connection":
            return other.flow_id == self.connection.flow_id
        if self.scope == "server":
            return other.destination_address == self.vm.address
        is_same_service = all(getattr(other, field) == getattr(self.connection, field) for field in ("protocol", "destination_address", "destination_port"))
        return other.client == self.connection.client and (self.scope == "vm" or is_same_service)


@dataclasses.dataclass(frozen=True)
class Case:
    """One tenant. network is its tunnel network number."""

    tenant: str
    network: int
    clients: list[VirtualMachine]
    peers: list[VirtualMachine]
    connections: list[Connection]
    traces: list[Trace]


@dataclasses.dataclass(frozen=True)
class Workload:
    """Cases that run at once. Links that compact_links lacks use Geneve. Delays are in seconds."""

    compact_links: frozenset[frozenset[str]]
    offloading_switches: list[str]
    link_delay: float
    max_record_delay: float
    max_arming_delay: float
    cases: list[Case]
    tracer_faults: list[TracerFault] = dataclasses.field(default_factory=list)
