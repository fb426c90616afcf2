"""The guests' programs. Each request has a reply, and no client stops at an error.

usage: hosttraffic.py server KIND | client KIND ADDRESS CLIENT_PORT GUEST_MTU
"""
import contextlib
import itertools
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable

SERVER_PORT, UDP_SEGMENT, UDP_SEGMENT_SIZE = 7000, 103, 1000
# The sizes of a request and of its reply, in bytes.
TCP_SIZES = {"tcp-messages": (200, 200), "tcp-upload": (65536, 0), "tcp-download": (100, 32768), "tcp-connections": (100, 3000)}
REQUEST_INTERVAL = 0.02


def repeat_request(send_request: Callable[[int], object]) -> None:
    for sequence in itertools.count():
        with contextlib.suppress(OSError):
            send_request(sequence)
        time.sleep(REQUEST_INTERVAL)


def answer_requests(connection: socket.socket, request_size: int, reply_size: int) -> None:
    with connection, contextlib.suppress(OSError):
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while connection.recv(request_size, socket.MSG_WAITALL):
            connection.sendall(b"a" * reply_size)


def run_server(kind: str) -> None:
    if kind in TCP_SIZES:
        listener = socket.create_server(("::", SERVER_PORT), family=socket.AF_INET6, backlog=256, dualstack_ipv6=True)
        print("listening", flush=True)
        while True:
            threading.Thread(target=answer_requests, args=(listener.accept()[0], *TCP_SIZES[kind]), daemon=True).start()
    server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    server.bind(("::", SERVER_PORT))
    print("listening", flush=True)
    while True:
        with contextlib.suppress(OSError):
            request, address = server.recvfrom(65536)
            server.sendto(request[:60], address)


def exchange_messages(connection: socket.socket, request_size: int, reply_size: int) -> None:
    connection.sendall(b"q" * request_size)
    while reply_size > 0 and (reply := connection.recv(reply_size)):
        reply_size -= len(reply)


def run_tcp_client(kind: str, address: str, client_port: int) -> None:
    def send_single_request() -> None:
        with contextlib.suppress(OSError), socket.create_connection((address, SERVER_PORT), timeout=2) as connection:
            exchange_messages(connection, *TCP_SIZES[kind])

    if kind == "tcp-connections":
        repeat_request(lambda _: threading.Thread(target=send_single_request, daemon=True).start())
    stream = socket.create_connection((address, SERVER_PORT), source_address=("", client_port))
    stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    repeat_request(lambda _: exchange_messages(stream, *TCP_SIZES[kind]))


def run_datagram_client(kind: str, address: str, client_port: int, guest_mtu: int) -> None:
    family, header_size = (socket.AF_INET6, 48) if ":" in address else (socket.AF_INET, 28)
    size = 3000 if kind.endswith("fragments") else {"udp-full": guest_mtu - header_size, "udp-segments": 5 * UDP_SEGMENT_SIZE}.get(kind, 100)
    if kind.startswith("ping"):
        protocol, echo_type = (socket.IPPROTO_ICMPV6, 128) if ":" in address else (socket.IPPROTO_ICMP, 8)
        clients = [socket.socket(family, socket.SOCK_DGRAM, protocol)]
        clients[0].bind(("", client_port))
        repeat_request(lambda sequence: clients[0].sendto(struct.pack(">B5xH", echo_type, sequence).ljust(size, b"q"), (address, 0)))
    clients = [socket.socket(family, socket.SOCK_DGRAM) for _ in range(500 if kind == "udp-queries" else 1)]
    if kind != "udp-queries":
        clients[0].bind(("", client_port))
    if kind == "udp-segments":
        clients[0].setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, UDP_SEGMENT_SIZE)
    repeat_request(lambda sequence: clients[sequence % len(clients)].sendto((struct.pack(">I", sequence) * size)[:size], (address, SERVER_PORT)))


if __name__ == "__main__":
    if sys.argv[1] == "server":
        run_server(sys.argv[2])
    elif sys.argv[2] in TCP_SIZES:
        run_tcp_client(sys.argv[2], sys.argv[3], int(sys.argv[4]))
    else:
        run_datagram_client(sys.argv[2], sys.argv[3], int(sys.argv[4]), int(sys.argv[5]))
