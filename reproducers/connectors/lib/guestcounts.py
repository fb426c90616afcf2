"""Compares what the guests of traffic.py have sent and received during each trace.

A script's own faults lose packets too. A loss is therefore charged to the trace only if the flow loses nothing after it, and
the script has run no command in between that could have changed the network.
"""
import glob
import struct
import time

# A sender keeps its number of sent datagrams in the file SENT_PREFIX + its process ID. Each datagram begins with a RECORD, its
# sequence number and that ID, which its receiver appends to RECEIVED_PATH.
SENT_PREFIX, RECEIVED_PATH, RECORD = "sent-count-", "received-records", struct.Struct(">II")
DELIVERY_TIMEOUT, CONTROL_TIMEOUT = 2.0, 20.0
# The control period has CONTROL_FACTOR times as many packets as the trace had for each lost one.
CONTROL_FACTOR = 10


def read_sent_counts() -> dict[int, int]:
    """Returns the number of datagrams that each sender has sent, by process ID."""
    counts = {}
    for path in glob.glob(SENT_PREFIX + "*"):
        with open(path, "rb") as file:
            counts[int(path.removeprefix(SENT_PREFIX))] = int.from_bytes(file.read(), "big")
    return counts


def list_missing(sender_id: int, sequences: range) -> list[int]:
    """Returns the sequences of the sender that no guest has received."""
    with open(RECEIVED_PATH, "ab+") as file:
        file.seek(0)
        content = file.read()
    received = set(RECORD.iter_unpack(content[:len(content) - len(content) % RECORD.size]))
    return [sequence for sequence in sequences if (sequence, sender_id) not in received]


def list_lost(sender_id: int, sequences: range) -> list[int]:
    """Is list_missing after a wait for the datagrams in flight."""
    deadline = time.monotonic() + DELIVERY_TIMEOUT
    while (missing := list_missing(sender_id, sequences)) and time.monotonic() < deadline:
        time.sleep(0.1)
    return missing


def is_lossless_from(sender_id: int, first_sequence: int, packet_count: int) -> bool:
    """Reports whether the sender loses none of its next packet_count datagrams, or of those within CONTROL_TIMEOUT."""
    deadline, end_sequence = time.monotonic() + CONTROL_TIMEOUT, first_sequence
    while end_sequence < first_sequence + packet_count and time.monotonic() < deadline:
        time.sleep(0.3)
        end_sequence = read_sent_counts()[sender_id]
        if list_lost(sender_id, range(first_sequence, end_sequence)):
            return False
    return end_sequence > first_sequence


def find_harm(start_counts: dict[int, int]) -> list[str]:
    """Describes each flow that has lost packets only to a trace that has just ended. start_counts were read at its submission."""
    descriptions = []
    for sender_id, end_count in read_sent_counts().items():
        start_count = start_counts.get(sender_id, 0)
        sequences = range(start_count, end_count)
        # Such a flow was still being set up, or has a fault or no receiver.
        was_losing = start_count > 0 and bool(list_missing(sender_id, range(start_count - 1, start_count)))
        lost_count = 0 if was_losing else len(list_lost(sender_id, sequences))
        if lost_count and is_lossless_from(sender_id, end_count, CONTROL_FACTOR * len(sequences) // lost_count):
            descriptions.append(f"a guest lost {lost_count} of {len(sequences)} packets during a trace, and none after it")
    return descriptions
