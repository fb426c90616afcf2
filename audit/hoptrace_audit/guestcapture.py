"""Reads what the guests sent and received. It is the truth about a flow, and owes nothing to any switch or agent."""

import collections
import dataclasses
import pathlib

from .capture import ETHERNET_HEADER_SIZE, PacketKey, decode_packet_key, read_packets
from .record import Json, RecordWriter

REPLY_BIT = 1 << 31


@dataclasses.dataclass
class GuestTraffic:
    """sent has the time and the IP packet's size of each sending, by the packet's identity."""

    sent: dict[PacketKey, list[tuple[float, int]]]
    received_counts: collections.Counter[PacketKey]


def read_guest_traffic(lab_directory: pathlib.Path) -> GuestTraffic:
    traffic = GuestTraffic(collections.defaultdict(list), collections.Counter())
    for path in lab_directory.glob("data/switches-*/guests-sent.pcap"):
        for time, frame, size in read_packets(path):
            if key := decode_packet_key(frame):
                traffic.sent[key].append((time, size - ETHERNET_HEADER_SIZE))
    for path in lab_directory.glob("data/switches-*/guests-received.pcap"):
        traffic.received_counts.update(key for _, frame, _ in read_packets(path) if (key := decode_packet_key(frame)))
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
            for name in ["sent_times"] + ["lost_times"] * (index >= traffic.received_counts[key]):
                times[flow_id][f"all_{name}"].append(round(time, 4))
                if size >= min_size:
                    times[flow_id][name].append(round(time, 4))
    for flow_id, lists in times.items():
        record.append("guest_packets", flow=flows[(flow_id & ~REPLY_BIT) - 1]["name"], direction="reply" if flow_id & REPLY_BIT else "forward",
                      **{name: sorted(values) for name, values in lists.items()})
