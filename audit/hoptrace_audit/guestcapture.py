"""Reads what the guests sent and received. It is the truth about a flow, and owes nothing to any switch or agent."""

import collections
import dataclasses
import pathlib
from collections.abc import Iterable

from .capture import ETHERNET_HEADER_SIZE, PacketKey, decode_packet_key, read_packets
from .record import Json, RecordWriter

REPLY_BIT = 1 << 31
# A stamp has the scheduled send time in microseconds, above 16 bits of sequence number and below one flag.
STAMP_TIME_SHIFT, STAMP_TIME_MASK = 16, (1 << 47) - 1
# The machine starves the switches if a packet that no fault delays is this many seconds behind its schedule.
MIN_STARVATION_LAG = 0.5


@dataclasses.dataclass
class GuestTraffic:
    """sent has the time and the IP packet's size of each sending, by the packet's identity, and received each time of arrival."""

    sent: dict[PacketKey, list[tuple[float, int]]]
    received: dict[PacketKey, list[float]]


def read_guest_traffic(lab_directory: pathlib.Path) -> GuestTraffic:
    traffic = GuestTraffic(collections.defaultdict(list), collections.defaultdict(list))
    for path in lab_directory.glob("data/switches-*/guests-sent.pcap"):
        for time, frame, size in read_packets(path):
            if key := decode_packet_key(frame):
                traffic.sent[key].append((time, size - ETHERNET_HEADER_SIZE))
    for path in lab_directory.glob("data/switches-*/guests-received.pcap"):
        for time, frame, _ in read_packets(path):
            if key := decode_packet_key(frame):
                traffic.received[key].append(time)
    return traffic


def record_guest_traffic(record: RecordWriter, traffic: GuestTraffic, flows: list[Json]) -> None:
    """Appends the send times of all packets and of the lost ones, for each flow and direction. The lab numbers flows from 1.

    A packet that the flow's filter excludes is left out, except from all_sent_times and all_lost_times.
    """
    times: dict[int, dict[str, list[float]]] = collections.defaultdict(lambda: collections.defaultdict(list))
    for key, sendings in traffic.sent.items():
        flow_id = key[0]
        min_size = 0 if flow_id & REPLY_BIT else flows[flow_id - 1].get("trace", {}).get("filter", {}).get("min_size", 0)
        for index, (time, size) in enumerate(sendings):
            for name in ["sent_times"] + ["lost_times"] * (index >= len(traffic.received.get(key, []))):
                times[flow_id][f"all_{name}"].append(round(time, 4))
                if size >= min_size:
                    times[flow_id][name].append(round(time, 4))
    for flow_id, lists in times.items():
        record.append("guest_packets", flow=flows[(flow_id & ~REPLY_BIT) - 1]["name"], direction="reply" if flow_id & REPLY_BIT else "forward",
                      **{name: sorted(values) for name, values in lists.items()})


def merge_intervals(intervals: Iterable[tuple[float, float]]) -> list[tuple[float, float]]:
    merged: list[tuple[float, float]] = []
    for start, end in sorted(intervals):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return merged


def record_late_packets(record: RecordWriter, traffic: GuestTraffic, flows: list[Json]) -> None:
    """Appends the times in which packets were MIN_STARVATION_LAG late, for each flow without a delay fault."""
    arrivals = [(key[0], (int.from_bytes(key[1], "big") >> STAMP_TIME_SHIFT & STAMP_TIME_MASK) / 1e6, times[0])
                for key, times in traffic.received.items() if not key[0] & REPLY_BIT]
    origin = min((time - stamp for _, stamp, time in arrivals), default=0)
    intervals = collections.defaultdict(list)
    for flow_id, stamp, time in arrivals:
        if time - stamp - origin >= MIN_STARVATION_LAG:
            intervals[flow_id].append((origin + stamp, time))
    for flow_id, flow_intervals in intervals.items():
        if not any("delay" in fault for fault in flows[flow_id - 1]["faults"]):
            record.append("late_packets", flow=flows[flow_id - 1]["name"], intervals=merge_intervals(flow_intervals))
