"""Decodes tunnel captures: Geneve (RFC 8926), VXLAN, VXLAN-GPE with NSH (RFC 8300), and both kinds of mark."""

import mmap
import pathlib
import struct
from collections.abc import Iterator
from typing import TypeAlias

PCAP_HEADER_SIZE, PCAP_RECORD_HEADER_SIZE, OUTER_HEADER_SIZE, ETHERNET_HEADER_SIZE = 24, 16, 28, 14
GENEVE_PORT, VXLAN_GPE_PORT = 6081, 4790
NEXT_PROTOCOL_NSH = 4
NETWORK_ID_SLICE = slice(4, 7)
MARK_OPTION = b"\xff\xf6\x01"
MARK_SIZE = 16
COMPACT_MARK_TTLS = range(161, 193)
# The lab appends this to a marked datagram: a magic number, the receiver's hop index, the packet ID, the tag and the outer TTL.
TRAILER, TRAILER_MAGIC = struct.Struct(">BBH4xQB"), 0xB7
TCP, IPV6_FRAGMENT = 6, 44
STAMP_SIZE = 8
# Identifies a guest's packet, whatever rewrites it.
PacketKey: TypeAlias = tuple[int, bytes]
# The seconds by which a fault may step the wall clock of a switch process, which timestamps the capture.
SWITCH_CLOCK_STEP = 3600


def compute_crc32c(data: bytes) -> int:
    checksum = 0xFFFFFFFF
    for value in data:
        checksum = CRC_TABLE[(checksum ^ value) & 0xFF] ^ checksum >> 8
    return checksum ^ 0xFFFFFFFF


def compute_crc_table_entry(value: int) -> int:
    for _ in range(8):
        value = value >> 1 ^ (0x82F63B78 if value & 1 else 0)
    return value


CRC_TABLE = [compute_crc_table_entry(value) for value in range(256)]


def decode_mark(mark: bytes) -> tuple[int, int, int] | None:
    """Returns the tag, the packet ID and the receiver's hop index, or None if the checksum fails."""
    fields = [field if field[0] & 0x80 else field[::-1] for field in (mark[2:4], mark[4:12])]
    if compute_crc32c(mark[:2] + b"".join(fields)) != int.from_bytes(mark[12:], "big"):
        return None
    packet_id, tag = ((int.from_bytes(field[:-1], "big") ^ 1 << 8 * len(field) - 9) << 7 | field[-1] for field in fields)
    return tag, packet_id, mark[1]


def is_control_message(port: int, datagram: bytes) -> bool:
    """Reports whether datagram has Geneve's bit O, as the echoes between switches do. It then has no tenant's frame."""
    return port == GENEVE_PORT and bool(datagram[1] & 0x80)


def decode_tunnel(port: int, datagram: bytes) -> tuple[bytes | None, bytes]:
    """Returns the mark's bytes or None, and the tenant's Ethernet frame."""
    option_offset = frame_offset = 8
    if port == GENEVE_PORT:
        frame_offset += 4 * (datagram[0] & 0x3F)
    elif port == VXLAN_GPE_PORT and datagram[3] == NEXT_PROTOCOL_NSH:
        option_offset, frame_offset = 16, 8 + 4 * (datagram[9] & 0x3F)
    has_mark = frame_offset >= option_offset + 4 + MARK_SIZE and datagram[option_offset:option_offset + 3] == MARK_OPTION
    mark = datagram[option_offset + 4:option_offset + 4 + MARK_SIZE] if has_mark else None
    return mark, datagram[frame_offset:]


def get_packet_size(packet: bytes) -> int:
    return packet[2] << 8 | packet[3] if packet[0] >> 4 == 4 else 40 + (packet[4] << 8 | packet[5])


def decode_trailer(frame: bytes) -> tuple[tuple[int, int, int], bool] | None:
    """Returns what decode_mark does, and whether the outer TTL is a compact mark. The tag is 0 if no first hop marked the packet.

    The compact mark has no ID, so the values are those of the lab's trailer, which no agent reads.
    """
    trailer = frame[ETHERNET_HEADER_SIZE + get_packet_size(frame[ETHERNET_HEADER_SIZE:]):]
    if len(trailer) != TRAILER.size:
        return None
    magic, hop_index, packet_id, tag, outer_ttl = TRAILER.unpack(trailer)
    return ((tag, packet_id, hop_index), outer_ttl in COMPACT_MARK_TTLS) if magic == TRAILER_MAGIC else None


def decode_packet(packet: bytes) -> tuple[int | None, bytes | None]:
    """Returns the source port and the transport payload, which no hop rewrites. Both are None for a fragment."""
    if packet[0] >> 4 == 4:
        is_fragment, protocol, offset = packet[6] & 0x3F or packet[7], packet[9], 4 * (packet[0] & 0x0F)
    else:
        is_fragment, protocol, offset = packet[6] == IPV6_FRAGMENT, packet[6], 40
    if is_fragment:
        return None, None
    return packet[offset] << 8 | packet[offset + 1], packet[offset + (4 * (packet[offset + 12] >> 4) if protocol == TCP else 8):get_packet_size(packet)]


def is_probe(frame: bytes) -> bool:
    """Reports whether the lab's label in the source MAC address is that of a probe."""
    return bool(frame[7] & 0x02)


def decode_packet_key(frame: bytes) -> PacketKey | None:
    """Returns the lab's number of the flow, which is in the source MAC address, and the guest's stamp. A later fragment has none."""
    packet = frame[ETHERNET_HEADER_SIZE:]
    if packet[0] >> 4 == 4:
        fragment_offset, protocol, offset = packet[6] & 0x1F or packet[7], packet[9], 4 * (packet[0] & 0x0F)
    elif packet[6] == IPV6_FRAGMENT:
        fragment_offset, protocol, offset = packet[42] or packet[43] >> 3, packet[40], 48
    else:
        fragment_offset, protocol, offset = 0, packet[6], 40
    offset += 20 if protocol == TCP else 8
    return None if fragment_offset else (int.from_bytes(frame[8:12], "big"), packet[offset:offset + STAMP_SIZE])


def read_packets(path: pathlib.Path) -> Iterator[tuple[float, bytes, int]]:
    """Yields the time, the captured bytes and the original size of each packet of a pcap file."""
    if path.stat().st_size <= PCAP_HEADER_SIZE:
        return
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ) as data:
        offset, first_seconds = PCAP_HEADER_SIZE, struct.unpack_from("<I", data, PCAP_HEADER_SIZE)[0]
        while offset + PCAP_RECORD_HEADER_SIZE <= len(data):
            seconds, nanoseconds, size, original_size = struct.unpack_from("<IIII", data, offset)
            seconds -= SWITCH_CLOCK_STEP if seconds >= first_seconds + SWITCH_CLOCK_STEP else 0
            offset += PCAP_RECORD_HEADER_SIZE + size
            if offset > len(data):  # The process ended while it wrote its last datagram.
                return
            yield seconds + nanoseconds / 1e9, data[offset - size:offset], original_size
