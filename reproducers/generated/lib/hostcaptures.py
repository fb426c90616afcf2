"""Counts the packets that the guests sent and received, from their own captures. A buffer counts as its segments."""
import math
import re
import signal
import struct
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass

from hostcase import Case
from hosttraffic import SERVER_PORT, UDP_SEGMENT_SIZE
from testbed import Testbed, wait_until
from underlay import format_mac

TCP, UDP, IPV6_FRAGMENT = 6, 17, 44
ECHO_DIRECTIONS = {(1, 8): "forward", (1, 0): "reply", (58, 128): "forward", (58, 129): "reply"}


@dataclass
class Packet:
    """sequence is None if the packet has no position in its connection. direction is None for a later fragment."""
    direction: str | None
    segment_count: int = 1
    connection: bytes = b""
    sequence: int | None = None


@dataclass
class Counts:
    """late_count is the number of packets that follow a higher sequence of their connection, at the receiver less at the sender."""
    sent_count: int = 0
    received_count: int = 0
    late_count: int = 0

    @property
    def missing_count(self) -> int:
        return max(0, self.sent_count - self.received_count)


def read_frames(path: str) -> Iterator[tuple[int, bytes]]:
    """Yields the length and the captured bytes of each frame of a pcap file."""
    with open(path, "rb") as file:
        file.seek(24)
        while len(header := file.read(16)) == 16:
            captured_size, size = struct.unpack("=8xII", header)
            yield size, file.read(captured_size)


def parse_packet(size: int, frame: bytes, case: Case) -> Packet | None:
    """Returns None for a packet that is not of the case's traffic."""
    if frame[12:14] == b"\x08\x00":
        protocol, offset, fragment_offset = frame[23], 34, int.from_bytes(frame[20:22]) & 0x1FFF
    elif frame[12:14] == b"\x86\xdd":
        protocol, offset, fragment_offset = (frame[54], 62, int.from_bytes(frame[56:58]) >> 3) if frame[20] == IPV6_FRAGMENT else (frame[20], 54, 0)
    else:
        return None
    if fragment_offset:
        return Packet(None)
    header = frame[offset:]
    if protocol not in (TCP, UDP):
        direction = ECHO_DIRECTIONS.get((protocol, header[0]))
        return Packet(direction, 1, header[4:6], int.from_bytes(header[6:8])) if direction else None
    direction = "forward" if int.from_bytes(header[2:4]) == SERVER_PORT else "reply"
    if protocol == UDP:
        segment_count = math.ceil((size - offset - 8) / UDP_SEGMENT_SIZE) if case.traffic == "udp-segments" else 1
        return Packet(direction, segment_count, header[:4], int.from_bytes(header[8:12]))
    header_size = offset + 4 * (header[12] >> 4)
    segment_count = max(1, math.ceil((size - header_size) / (case.guest_mtu + 14 - header_size)))
    return Packet(direction, segment_count, header[:4], int.from_bytes(header[4:8]) if size > header_size else None)


class Captures:
    """Captures on eth0 of vm1 and vm2 from its creation until stop()."""

    def __init__(self, testbed: Testbed, case: Case, name: str) -> None:
        self.testbed, self.case = testbed, case
        self.names = {number: f"capture-{name}-{number}" for number in (1, 2)}
        self.processes = [testbed.start(name, f"tcpdump -Z root -i eth0 -p -n -s 128 -B 16384 --immediate-mode -w - >{name}.pcap", f"vm{number}")
                          for number, name in self.names.items()]
        wait_until("tcpdump listens", lambda: all("listening" in testbed.read_file(name + ".log") for name in self.names.values()), 60)

    def stop(self) -> dict[str, Counts]:
        """Returns the counts by direction. The guests must have stopped sending."""
        time.sleep(1.5)
        for process, name in zip(self.processes, self.names.values()):
            wait_until(f"{name} has all packets", lambda: self.has_all_packets(process, name), 30)
            process.terminate()
            process.wait()
        counts = {"forward": Counts(), "reply": Counts()}
        for number, name in self.names.items():
            if not re.search(r"^0 packets dropped by kernel", text := self.testbed.read_file(name + ".log"), re.MULTILINE):
                raise RuntimeError(f"the capture of vm{number} is incomplete: {text}")
            self.count_packets(number, counts)
        return counts

    def has_all_packets(self, process: subprocess.Popen[bytes], name: str) -> bool:
        """tcpdump prints its counts at SIGUSR1, and discards the unread packets at its end."""
        counts = re.findall(r"(\d+) packets? captured, (\d+) packets? received by filter, (\d+)", self.testbed.read_file(name + ".log"))
        process.send_signal(signal.SIGUSR1)
        return any(int(captured) + int(dropped) >= int(received) for captured, received, dropped in counts)

    def count_packets(self, number: int, counts: dict[str, Counts]) -> None:
        sent_direction, received_direction = ("forward", "reply") if number == 1 else ("reply", "forward")
        highest_sequences: dict[tuple[bool, bytes], int] = {}
        for size, frame in read_frames(self.names[number] + ".pcap"):
            is_sent = frame[6:12].hex(":") == format_mac(number)
            direction = sent_direction if is_sent else received_direction
            packet = parse_packet(size, frame, self.case)
            if packet is None or packet.direction not in (None, direction):
                continue
            counts[direction].sent_count += packet.segment_count * is_sent
            counts[direction].received_count += packet.segment_count * (not is_sent)
            if packet.sequence is not None:
                key = is_sent, packet.connection
                if (packet.sequence - highest_sequences.get(key, packet.sequence)) % 2**32 < 2**31:
                    highest_sequences[key] = packet.sequence
                else:
                    counts[direction].late_count += -1 if is_sent else 1
