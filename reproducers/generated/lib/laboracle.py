"""Judges a verdict by the injected faults and by the packets that the guests sent and received. It never reads the evidence."""

import dataclasses
from collections.abc import Iterator

import labcluster
import labmodel as model
from labnetwork import REPLY_BIT, JSONObject
from labrunner import Observation
from launcher import HarnessError

# A packet counts for a period only if it was sent PERIOD_MARGIN seconds inside it, and against a count if it was sent within COUNT_MARGIN of the trace.
PERIOD_MARGIN, COUNT_MARGIN = 0.25, 1.0
# no_loss is wrong for this loss with complete counts, and otherwise if a uniform sample misses the loss less often than MAX_MISS_PROBABILITY.
MIN_LOST_COUNT, MIN_LOST_SHARE, MAX_MISS_PROBABILITY = 3, 0.01, 1e-4
# Complete counts may omit this many packets, or this share. The oracle allows the sum.
MAX_OMITTED_COUNT, MAX_OMITTED_SHARE = 2, 0.02
# Every other reason is untrue without a tracer fault, except that equal packets can lose a compact mark.
POSSIBLE_REASONS = {"no_traffic", "sample_incomplete", "unsampled_loss", "mark_unverified"}
TRACER_FAULT_REASONS = {"hop_restarted", "hop_not_armed", "hop_unreachable", "records_incomplete", "tracer_unavailable", "mark_lost"}
DROP_REASONS = {"silent": "unknown", "denial": "acl_deny", "rate_limit": "rate_limit", "queue": "queue_full"}


@dataclasses.dataclass(frozen=True)
class Violation:
    kind: str
    detail: str


def list_packets(observation: Observation, connection: model.Connection, direction: model.Direction) -> list[labcluster.GuestPacket]:
    return observation.guest_packets.get(connection.flow_id | (REPLY_BIT if direction == "reply" else 0), [])


def validate_network(workload: model.Workload, observation: Observation) -> None:
    """Raises HarnessError if the network lost a packet without an injected fault, as a starved stand-in does."""
    directions: tuple[model.Direction, ...] = ("forward", "reply")
    for connection in (connection for case in workload.cases for connection in case.connections):
        if connection.shape == "steady" and not list_packets(observation, connection, "forward"):
            raise HarnessError(f"{connection} sent no packet")
        for direction in directions:
            lost_count = labcluster.count_lost(list_packets(observation, connection, direction))
            if lost_count and not (connection.loss and connection.loss.direction == direction):
                raise HarnessError(f"the {direction} direction lost {lost_count} packets without a fault: {connection}")


def is_site_of_loss(site: JSONObject, loss: model.Loss) -> bool:
    if loss.kind == "link":
        return (site["kind"], site.get("previous_switch_id"), site["switch_id"]) == ("before_hop", loss.switch, loss.next_switch)
    drop = site.get("drop", {})
    return (site["kind"], site["switch_id"], drop.get("reason", "unknown"), drop.get("rule_id", "")) == (
        "at_hop", loss.switch, DROP_REASONS[loss.kind], loss.rule_id if loss.kind == "denial" else "")


class DirectionJudge:
    """Judges result, one DirectionResult of the verdict in reply."""

    def __init__(self, workload: model.Workload, observation: Observation, case: model.Case, trace: model.Trace, result: JSONObject) -> None:
        self.observation, self.case, self.result = observation, case, result
        self.is_server_trace = trace.scope == "server"
        self.direction: model.Direction = "forward" if (result["direction"] == "forward") != (trace.scope == "server") else "reply"
        self.connections = [connection for connection in case.connections if trace.selects(connection)]
        self.min_size = trace.min_size
        # A filter selects only forward packets.
        if result["direction"] == "forward":
            self.connections = [connection for connection in self.connections if connection.size >= self.min_size]
        self.losses = {connection: connection.loss for connection in self.connections if connection.loss and connection.loss.direction == self.direction}
        self.possible_reasons = POSSIBLE_REASONS | (TRACER_FAULT_REASONS if workload.tracer_faults else set())
        if any(connection.disturbance and connection.disturbance.kind in ("duplicate", "retransmit") for connection in self.connections):
            self.possible_reasons.add("mark_lost")
        self.submit_time, self.verdict_time = (labcluster.parse_timestamp(observation.replies[trace.name][key]) for key in ("submit_time", "verdict_time"))

    def select_packets(self, connections: list[model.Connection], start_time: float, end_time: float) -> list[labcluster.GuestPacket]:
        return [packet for connection in connections for packet in list_packets(self.observation, connection, self.direction) if start_time <= packet.send_time <= end_time]

    def count_lost(self, connections: list[model.Connection]) -> int:
        """Returns an upper bound on the packets of connections that the trace can have seen lost."""
        return int(labcluster.count_lost(self.select_packets(connections, self.submit_time - COUNT_MARGIN, self.verdict_time + COUNT_MARGIN)))

    def list_period_packets(self) -> list[labcluster.GuestPacket]:
        start_time, end_time = (self.submit_time + labcluster.parse_duration(self.result.get("sample_period", {}).get(key)) for key in ("start", "end"))
        start_time, end_time = start_time + PERIOD_MARGIN, end_time - PERIOD_MARGIN
        # A trace of a server's VM omits the requests of connections that it does not answer.
        connections = [connection for connection in self.connections
                       if not self.is_server_trace or any(start_time <= packet.send_time <= end_time for packet in list_packets(self.observation, connection, "reply"))]
        return self.select_packets([connection for connection in connections if connection.size >= self.min_size], start_time, end_time)

    def check_sites(self) -> Iterator[Violation]:
        for site in self.result.get("loss_sites", []):
            lost_count = self.count_lost([connection for connection, loss in self.losses.items() if is_site_of_loss(site, loss)])
            if (site_count := site.get("packet_count", 0) + site.get("unmarked_packet_count", 0)) > lost_count:
                yield Violation("wrong_site", f"{site['kind']} {site['switch_id']} has {site_count} packets, and the flow lost {lost_count} there for that cause")

    def check_lost_flows(self) -> Iterator[Violation]:
        for lost in [] if self.is_server_trace else self.result.get("lost_flows", []):
            flow = lost["flow"]
            connections = [
                connection for connection in self.losses
                if (connection.protocol, connection.destination_address) == (flow["protocol"], flow["destination_address"])
                and flow.get("destination_port", connection.destination_port) == connection.destination_port
                and 0 <= flow.get("source_port", connection.source_port) - connection.source_port < connection.source_port_count]
            if lost["lost_count"] > (lost_count := self.count_lost(connections)):
                yield Violation("wrong_lost_flow", f"{flow} is listed with {lost['lost_count']} lost packets, and lost {lost_count}")

    def check_path(self) -> Iterator[Violation]:
        hops = {hop for connection in self.connections for path in connection.list_paths(self.direction) for hop in enumerate(path)}
        ports = {"", "external", *(connection.client.port for connection in self.connections), *(peer.port for peer in self.case.peers)}
        for node in self.result.get("nodes", []):
            if (node.get("hop_index", 0), node["switch_id"]) not in hops or not {node.get("entry_port", ""), node.get("exit_port", "")} <= ports:
                yield Violation("foreign_path", f"no packet of the flow passes {node['switch_id']} at hop_index {node.get('hop_index', 0)} or its port {node.get('exit_port') or node.get('entry_port')!r}")

    def check_counts(self) -> Iterator[Violation]:
        nodes = self.result.get("nodes", [])
        places = [("the path", self.result, list(self.losses))]
        for node in nodes:
            places.append((node["switch_id"], node, [connection for connection, loss in self.losses.items() if loss.kind != "link" and loss.switch == node["switch_id"]]))
        for edge in self.result.get("edges", []):
            ends = tuple(nodes[edge.get(key, 0)]["switch_id"] for key in ("from_node_index", "to_node_index"))
            places.append((" -> ".join(ends), edge, [connection for connection, loss in self.losses.items() if loss.kind == "link" and (loss.switch, loss.next_switch) == ends]))
        for name, message, connections in places:
            if (missing_count := int(message.get("flow_counts", {}).get("missing_count", 0))) > (lost_count := self.count_lost(connections)):
                yield Violation("untrue_count", f"missing_count of {name} is {missing_count}, and the flow lost {lost_count} there")

    def check_complete_counts(self) -> Iterator[Violation]:
        counts, packets = self.result.get("flow_counts", {}), self.list_period_packets()
        counted_loss = int(counts.get("missing_count", 0)) + int(counts.get("lost_or_late_count", 0))
        lost_count = labcluster.count_lost(packets)
        if counts.get("coverage") == "counts_complete" and lost_count > counted_loss + MAX_OMITTED_COUNT + MAX_OMITTED_SHARE * len(packets):
            yield Violation("untrue_count", f"complete counts miss {counted_loss} packets, and the guests lost {lost_count} of {len(packets)} in the period")

    def check_no_loss(self) -> Iterator[Violation]:
        packets = self.list_period_packets()
        lost_count = labcluster.count_lost(packets)
        if self.result["outcome"] != "no_loss" or lost_count < max(MIN_LOST_COUNT, MIN_LOST_SHARE * len(packets)):
            return
        coverage = self.result.get("flow_counts", {}).get("coverage", "counts_absent")
        if coverage == "counts_complete" or (1 - lost_count / len(packets)) ** self.result["marked_count"] < MAX_MISS_PROBABILITY:
            yield Violation("false_no_loss", f"the guests lost {lost_count} of {len(packets)} packets in the period, with {self.result['marked_count']} marks and {coverage}")

    def check_reasons(self) -> Iterator[Violation]:
        cause = self.result.get("cause", {}) if self.result["outcome"] == "inconclusive" else {}
        reason = cause.get("reason")
        if reason and reason not in self.possible_reasons:
            yield Violation("untrue_reason", f"the reason is {reason} at {cause.get('switch_id')!r} without such a fault: {cause.get('detail')!r}")
        elif reason in ("unsampled_loss", "mark_unverified") and not self.count_lost(self.connections):
            yield Violation("untrue_reason", f"the reason is {reason}, and the flow lost no packet")
        elif reason == "no_traffic" and (packet_count := len(self.list_period_packets())):
            yield Violation("false_no_traffic", f"the guests sent {packet_count} packets in the period")


def judge_trace(workload: model.Workload, observation: Observation, case: model.Case, trace: model.Trace) -> list[Violation]:
    reply = observation.replies[trace.name]
    if "verdict" not in reply:
        return [Violation("no_verdict", "the deadline has passed")]
    results, violations = reply["verdict"].get("directions", []), []
    if (marked_count := sum(result.get("marked_count", 0) for result in results)) > reply["request"]["packet_cap"]:
        violations.append(Violation("cap_exceeded", f"marked_count is {marked_count}"))
    # The NAT reuses no port.
    if "another flow" in reply["summary"]:
        violations.append(Violation("foreign_marks", "marks went to another flow"))
    for result in results:
        judge = DirectionJudge(workload, observation, case, trace, result)
        for check in (judge.check_sites, judge.check_lost_flows, judge.check_path, judge.check_counts, judge.check_complete_counts, judge.check_no_loss, judge.check_reasons):
            violations += [Violation(violation.kind, f"{result['direction']}: {violation.detail}") for violation in check()]
    return violations
