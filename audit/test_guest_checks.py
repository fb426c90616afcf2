"""The checks against the guests' packets. The guest of FLOW sends 100 packets a second from time 0 to 10."""

from collections.abc import Sequence
from typing import Any

from histories import FLOW, CheckTestCase, build_fault, build_trace, encode_bitmap
from hoptrace_audit import checks_guests
from hoptrace_audit.record import Json

SENT_TIMES = [index / 100 for index in range(1000)]
LOST_TIMES = [3.0 + index / 100 for index in range(20)]
COMPLETE = {"coverage": "counts_complete", "entered_count": "400"}


def build_entries(lost_times: Sequence[float] = (), marks: Sequence[tuple[int, float, bool]] = ((0, 2.0, True),), **fields: Any) -> list[Json]:
    """fields replace those of a no_loss direction, whose sample lasts from time 1 to 5."""
    direction = {"direction": "forward", "outcome": "no_loss", "delivered_count": 20, "flow_counts": COMPLETE, "sample_period": {"start": "1s", "end": "5s"},
                 "packet_groups": [{"fate": "delivered", "packet_ids": encode_bitmap([0])}], **fields}
    packets = {"sent_times": SENT_TIMES, "all_sent_times": SENT_TIMES, "lost_times": lost_times, "all_lost_times": lost_times}
    return [*build_trace({"directions": [direction]}), {"kind": "guest_packets", "flow": "flow", "direction": "forward", **packets},
            {"kind": "guest_marks", "tag": "a", "packets": marks}]


class GuestChecksTest(CheckTestCase):
    def test_guest_loss(self) -> None:
        partial = {"coverage": "counts_partial"}
        self.assert_results(checks_guests.check_guest_loss, {
            "no loss": build_entries(), "two packets": build_entries(LOST_TIMES[:2]), "after the period": build_entries([6.0, 6.1, 6.2, 6.3, 6.4]),
            "a small sample with partial counts": build_entries(LOST_TIMES, flow_counts=partial),
            "a disclosed restart": build_entries(LOST_TIMES, interruptions=[{"period": {"start": "2.9s", "end": "3.3s"}}]),
        }, {
            "5% with complete counts": build_entries(LOST_TIMES), "a large sample": build_entries(LOST_TIMES, flow_counts=partial, delivered_count=300),
            "a restart at another time": build_entries(LOST_TIMES, interruptions=[{"period": {"start": "4s", "end": "4.3s"}}]),
        })

    def test_unmarked_sites(self) -> None:
        sites = [{"unmarked_packet_count": 5}]
        self.assert_results(checks_guests.check_unmarked_sites, {"5 lost": build_entries(LOST_TIMES[:5], loss_sites=sites)},
                            {"4 lost": build_entries(LOST_TIMES[:4], loss_sites=sites)})

    def test_host_counts(self) -> None:
        def build_counts(**fields: Any) -> list[Json]:
            counts = {"kind": "host_counts", "flow": "flow", "sent_counts": [100, 70], "received_counts": [70, 70], "drop_count": 30, "mark_count": 20}
            return [*build_trace(evidence={"grants": [{"packet_ids": {"count": 20}}]}), {**counts, **fields}]

        self.assert_results(checks_guests.check_host_counts, {"only the fault's drops": build_counts()}, {
            "a further loss": build_counts(received_counts=[70, 69]), "a lost reply": build_counts(received_counts=[69, 70]),
            "a duplicate": build_counts(received_counts=[71, 70]), "no marks": build_counts(mark_count=0), "a mark too many": build_counts(mark_count=21)})

    def test_guest_fates(self) -> None:
        lost = [{"fate": "lost", "packet_ids": encode_bitmap([0])}]
        self.assert_results(checks_guests.check_guest_fates, {"delivered": build_entries(), "lost": build_entries(marks=[(0, 2, False)], packet_groups=lost)},
                            {"not received": build_entries(marks=[(0, 2, False)]), "only the mark was lost": build_entries(packet_groups=lost)})

    def test_sample_periods(self) -> None:
        self.assert_results(checks_guests.check_sample_periods, {"inside": build_entries()}, {"a later mark": build_entries(marks=[(0, 5.4, True)])})

    def test_path_counts(self) -> None:
        self.assert_results(checks_guests.check_path_counts, {"true": build_entries(LOST_TIMES, flow_counts={**COMPLETE, "missing_count": "20"})}, {
            "too many missing": build_entries(LOST_TIMES, flow_counts={**COMPLETE, "missing_count": "21"}),
            "too many entered before an outage": [*build_entries(flow_counts={**COMPLETE, "entered_count": "800"}), build_fault("kill collector=all", 8)],
            "too many entered": build_entries(flow_counts={**COMPLETE, "entered_count": "800"}),
            "complete without most packets": build_entries(flow_counts={**COMPLETE, "entered_count": "100"}),
        })

    def test_overtaken_packets(self) -> None:
        def build_counts(missing_count: int) -> list[Json]:
            return build_entries(flow_counts={**COMPLETE, "missing_count": str(missing_count)})

        flow = {**FLOW, "faults": [{"kind": "link_delay", "hop": 0, "direction": "forward", "delay": "95ms"}]}
        self.assert_results(checks_guests.check_path_counts, {"those in flight": build_counts(10)}, {"more": build_counts(11)}, flows=[flow])

    def test_replaced_packets(self) -> None:
        def build_replacement(time: float, is_received: bool, **fields: Any) -> list[Json]:
            entries = build_entries(marks=[(0, time, is_received)], packet_groups=[{"fate": "discovery", "packet_ids": encode_bitmap([0])}], **fields)
            entries[2]["response"]["trace"]["evidence"] = {"grants": [{"packet_ids": {"count": 1}, "is_discovery": True, "is_provisional": True}]}
            return entries

        self.assert_results(checks_guests.check_replaced_packets, {
            "received": build_replacement(2, True), "lost before the period": build_replacement(0.5, False),
            "lost in a disclosed restart": build_replacement(2, False, interruptions=[{"period": {"start": "1.9s", "end": "2.1s"}}]),
        }, {"lost in the period": build_replacement(2, False)})

    def test_site_counts(self) -> None:
        missing = {"flow_counts": {"missing_count": "1"}}
        nodes = [{"switch_id": "host-1"}, {"switch_id": "router-1"}, {"switch_id": "router-3"}]
        self.assert_results(checks_guests.check_site_counts, {
            "a lossy link": build_entries(nodes=nodes, edges=[{"to_node_index": 1, **missing}]),
            "a hop that restarted": [*build_entries(nodes=[{**nodes[2], **missing}]), build_fault("restart switch=router-3", 2)],
        }, {
            "a healthy link": build_entries(nodes=nodes, edges=[{"from_node_index": 1, "to_node_index": 2, **missing}]),
            "a healthy hop": build_entries(nodes=[{**nodes[2], **missing}]),
            "unsampled_loss at a healthy hop": build_entries(cause={"reason": "unsampled_loss", "switch_id": "router-3"}),
        })

    def test_guest_reasons(self) -> None:
        self.assert_results(checks_guests.check_guest_reasons, {
            "unsampled loss": build_entries(LOST_TIMES, cause={"reason": "unsampled_loss"}),
            "no replies": build_entries(direction="reply", cause={"reason": "no_traffic"}),
        }, {
            "reordering": build_entries(cause={"reason": "unsampled_loss"}), "traffic": build_entries(cause={"reason": "no_traffic"}),
        })
