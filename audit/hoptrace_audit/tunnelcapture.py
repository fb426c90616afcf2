"""Turns the captures of a run into entries of its record."""

import collections
import ipaddress
import operator
import pathlib
from typing import TypeAlias

from .capture import (ETHERNET_HEADER_SIZE, NETWORK_ID_SLICE, OUTER_HEADER_SIZE, PacketKey, decode_mark, decode_packet, decode_packet_key,
                      decode_trailer, decode_tunnel, is_control_message, is_probe, read_packets)
from .guestcapture import REPLY_BIT, read_guest_traffic, record_guest_traffic, record_late_packets
from .record import Json, RecordWriter

# No packet has this source port, so the unmarked packets of a flow with several connections are not followed.
ANY_PORT = -1
# The time, the packet ID, the receiver's hop index, the sender, the receiver and the hash of the payload.
Datagram: TypeAlias = tuple[float, int, int, str, str, int | None]


def record_captures(record: RecordWriter, lab_directory: pathlib.Path, status: Json, flows: list[Json]) -> None:
    """Appends every marked datagram by tag, the guests' packets, and the way of each unmarked packet of the flows that have no fault.

    It then removes the captures, which take gigabytes.
    """
    switch_ids = {ipaddress.ip_address(address["tunnel"].split(":")[0]).packed: name for name, address in status["switch_addresses"].items()}
    healthy_flows = {(flow["path"][0]["switch"], status["requests"][flow["name"]]["flow"].get("source_port", ANY_PORT)): flow["name"]
                     for flow in flows if all(fault["kind"] == "swap_ids" for fault in flow["faults"])}
    marks: dict[int, list[Datagram]] = collections.defaultdict(list)
    # The datagrams of marked packets that have no mark, in the format of marks.
    markless_sends: dict[int, list[Datagram]] = collections.defaultdict(list)
    marked_keys: dict[int, dict[int, PacketKey]] = collections.defaultdict(dict)
    first_times: dict[int | None, tuple[str, float]] = {}
    sightings: dict[int | None, list[float]] = collections.defaultdict(list)
    unmarked_count = 0
    compact_counts: collections.Counter[tuple[str, bool]] = collections.Counter()
    # The lab numbers flows from 1.
    stripped_numbers = {number for number, flow in enumerate(flows, 1) if any(fault["kind"] in ("strip_mark", "corrupt_mark") for fault in flow["faults"])}
    # The lab retransmits at the first hop, after the guest's capture.
    retransmitters = {(number, flow["path"][0]["switch"]) for number, flow in enumerate(flows, 1)
                      if any(fault["kind"] == "retransmit" for fault in flow["faults"])}
    transmission_counts: collections.Counter[PacketKey | None] = collections.Counter()
    for path in sorted(lab_directory.glob("data/switches-*/tunnels.pcap")):
        for time, outer, _ in read_packets(path):
            source, port, datagram = switch_ids[outer[12:16]], outer[22] << 8 | outer[23], outer[OUTER_HEADER_SIZE:]
            if is_control_message(port, datagram):
                continue
            mark, frame = decode_tunnel(port, datagram)
            source_port, payload = decode_packet(frame[ETHERNET_HEADER_SIZE:])
            # Two tenants can send equal payloads in the same instant.
            payload_hash = hash((datagram[NETWORK_ID_SLICE], payload)) if payload else None
            sightings[payload_hash].append(time)
            flow_number = int.from_bytes(frame[8:12], "big")
            unmarked_count += mark is None and is_probe(frame) and flow_number not in stripped_numbers
            if (flow_number, source) in retransmitters:
                transmission_counts[decode_packet_key(frame)] += 1
            identity, has_compact_mark = (None if mark else decode_trailer(frame)) or (None, False)
            decoded = decode_mark(mark) if mark else identity if has_compact_mark else None
            if identity and identity[0] and not has_compact_mark:
                markless_sends[identity[0]].append((time, *identity[1:], source, switch_ids[outer[16:20]], payload_hash))
            if decoded and not mark:
                compact_counts[flows[(flow_number & ~REPLY_BIT) - 1]["name"], bool(decoded[0])] += 1
            if decoded and decoded[0]:
                tag, packet_id, hop_index = decoded
                marks[tag].append((time, packet_id, hop_index, source, switch_ids[outer[16:20]], payload_hash))
                if key := decode_packet_key(frame):
                    marked_keys[tag][packet_id] = key
            elif not mark and (name := healthy_flows.get((source, source_port))):
                first_times[payload_hash] = name, time
    record.append("unmarked_probes", count=unmarked_count)
    for name in sorted({name for name, _ in compact_counts}):
        record.append("compact_marks", flow=name, granted_count=compact_counts[name, True], other_count=compact_counts[name, False])
    guests = read_guest_traffic(lab_directory)
    record_guest_traffic(record, guests, flows)
    record_late_packets(record, guests, flows)
    for tag, datagrams in marks.items():
        record.append("marks", tag=str(tag), datagrams=sorted(datagrams, key=operator.itemgetter(0)))
        # A probe has no sender, and a retransmission or a reply to a duplicate shares its identity with another.
        record.append("guest_marks", tag=str(tag), packets=[[packet_id, guests.sent[key][0][0], key in guests.received]
                                                            for packet_id, key in marked_keys[tag].items()
                                                            if len(guests.sent.get(key, [])) == 1 and transmission_counts[key] <= 1])
    for tag, datagrams in markless_sends.items():
        record.append("markless_sends", tag=str(tag), datagrams=sorted(datagrams, key=operator.itemgetter(0)))
    packets = collections.defaultdict(list)
    for payload_hash, (name, time) in first_times.items():
        packets[name].append([time, len(sightings[payload_hash]), max(sightings[payload_hash]) - time])
    for name, rows in packets.items():
        record.append("unmarked_packets", flow=name, packets=rows)
    for path in lab_directory.glob("data/switches-*/*.pcap"):
        path.unlink()
