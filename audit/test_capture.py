"""Run with `python3 -m unittest discover audit`."""

import unittest

from hoptrace_audit.capture import (ETHERNET_HEADER_SIZE, GENEVE_PORT, compute_crc32c, decode_mark, decode_packet, decode_packet_key, decode_trailer,
                                    decode_tunnel, is_control_message)

# A Geneve datagram from a capture, cut after 8 bytes of its TCP payload.
DATAGRAM = bytes.fromhex(
    "050065580003f400fff6010481028000803dafeef71dc367d47c10c00200000000010ea90000000d0800"
    "4500008000cf00003e0667a10a0000040a000005a9e301bbcef04728000000015018ffff393f000080000077625a00cf")
EXPECTED_MARK = 8681707231175143, 0, 2


class CaptureTest(unittest.TestCase):
    def test_checksum_has_the_standard_check_value(self) -> None:
        self.assertEqual(compute_crc32c(b"123456789"), 0xE3069283)

    def test_decodes_geneve(self) -> None:
        mark, frame = decode_tunnel(GENEVE_PORT, DATAGRAM)
        assert mark
        self.assertEqual(decode_mark(mark), EXPECTED_MARK)
        self.assertEqual(decode_packet(frame[ETHERNET_HEADER_SIZE:]), (0xA9E3, DATAGRAM[-8:]))
        self.assertEqual(decode_packet_key(frame), (13, DATAGRAM[-8:]))

    def test_decodes_the_compact_mark(self) -> None:
        frame = decode_tunnel(GENEVE_PORT, DATAGRAM)[1].ljust(ETHERNET_HEADER_SIZE + 0x80, b"\0")
        trailer = bytes.fromhex("b7020005" "00000001" "0000000000000009")
        self.assertEqual([decode_trailer(frame + trailer + bytes([ttl])) for ttl in (160, 161, 192, 193)],
                         [((9, 5, 2), has_mark) for has_mark in (False, True, True, False)])
        self.assertIsNone(decode_trailer(frame))

    def test_tells_an_echo_from_a_packet(self) -> None:
        self.assertTrue(is_control_message(GENEVE_PORT, bytes.fromhex("008088b6000000000100000010d754360e726f757465722d31")))
        self.assertFalse(is_control_message(GENEVE_PORT, DATAGRAM))

    def test_accepts_swapped_fields_and_refuses_a_changed_bit(self) -> None:
        mark, _ = decode_tunnel(GENEVE_PORT, DATAGRAM)
        assert mark
        self.assertEqual(decode_mark(mark[:2] + mark[2:4][::-1] + mark[4:12][::-1] + mark[12:]), EXPECTED_MARK)
        self.assertIsNone(decode_mark(mark[:3] + bytes([mark[3] ^ 1]) + mark[4:]))
