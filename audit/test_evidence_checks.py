"""The checks of sites against their stored evidence, and of the compact mark."""

from typing import Any

from histories import FLOW, SECOND, CheckTestCase, build_site_verdict, build_trace, encode_bitmap
from hoptrace_audit import checks_explanation, checks_verdict
from hoptrace_audit.record import Json

SENDER: Json = {"switch_id": "router-1", "confirmed": True, "clock_samples": [{}], "sequences": [{"count": 1}]}
RECEIVER: Json = {**SENDER, "switch_id": "router-3", "sequences": [], "armed_since": SECOND, "watermark": {"time": 4 * SECOND}}
# Changes of RECEIVER, each of which breaks a premise for the packets that left from 2 s to 3 s.
BROKEN_PREMISES: dict[str, Json] = {
    "not confirmed": {"confirmed": False}, "armed late": {"armed_since": 2 * SECOND + 1}, "an early watermark": {"watermark": {"time": 3 * SECOND - 1}},
    "a missing record": {"watermark": {"time": 4 * SECOND, "record_count": 1}}}


def build_unmarked_entries(kind: str, receiver_fields: Json | None = None, **loss_fields: Any) -> list[Json]:
    """The verdict names 6 unmarked packets."""
    verdict = build_site_verdict(kind, "router-1", "router-3")
    site = verdict["directions"][0]["loss_sites"][0]
    del site["packet_ids"], site["packet_count"]
    site["unmarked_packet_count"] = 6
    is_link = kind == "before_hop"
    loss = {"packet_count": 100, "matches": [{"switch_id": "router-3", "packet_count": 94}]} if is_link else {"packet_count": 6, "drop": site["drop"]}
    return build_trace(verdict, evidence={
        "transit_bound": SECOND, "epochs": [SENDER, {**RECEIVER, **(receiver_fields or {})}],
        "balances": [{"scope": "link_scope" if is_link else "hop_scope", "from_epoch_index": int(not is_link), "to_epoch_index": 1}],
        "unmarked_losses": [{**loss, "interval": {"start": 2 * SECOND, "end": 3 * SECOND}, **loss_fields}]})


def build_link_entries(receiver_fields: Json | None = None, mark_check: str = "no_equal_packet_arrived", has_compact_mark: bool = True) -> list[Json]:
    step = {"first_time": 2 * SECOND, "time_span": SECOND, "mark_check": mark_check}
    return build_trace(build_site_verdict("before_hop", "router-1", "router-3"), evidence={
        "format_version": 5, "transit_bound": SECOND, "epochs": [SENDER, {**RECEIVER, **(receiver_fields or {})}],
        "events": [{"kind": "leave", "peer": "router-3", "has_compact_mark": has_compact_mark}],
        "trails": [{"packet_ids": encode_bitmap([0]), "steps": [step]}]})


class EvidenceChecksTest(CheckTestCase):
    def test_unmarked_site_evidence(self) -> None:
        kinds = ("at_hop", "before_hop")
        self.assert_results(checks_verdict.check_unmarked_site_evidence, {kind: build_unmarked_entries(kind) for kind in kinds}, {
            **{f"{kind}: {name}": build_unmarked_entries(kind, fields) for kind in kinds for name, fields in BROKEN_PREMISES.items()},
            "5 discards": build_unmarked_entries("at_hop", packet_count=5), "another reason": build_unmarked_entries("at_hop", drop={"reason": "no_route"}),
            "no answer of the receiver": build_unmarked_entries("before_hop", matches=[{"switch_id": "router-2"}]),
            "a standby got one": build_unmarked_entries("before_hop", matches=[{"switch_id": "router-3", "packet_count": 94},
                                                                               {"switch_id": "router-2", "packet_count": 1}])})

    def test_site_evidence_of_a_compact_link(self) -> None:
        def build_entries(omitted_count: int) -> list[Json]:
            return build_link_entries({"watermark": {"time": 4 * SECOND, "record_count": 500}, "omitted_sequences": [{"count": omitted_count}]})

        self.assert_results(checks_verdict.check_site_evidence, {"proven": build_link_entries(), "visits of other traces": build_entries(500)}, {
            **{name: build_link_entries(fields) for name, fields in BROKEN_PREMISES.items()},
            **{name: build_link_entries(mark_check=name) for name in ("claim_awaited", "claim_incomplete", "compact_mark_unread", "only_marked_lost")},
            "0 of 500 records": build_entries(0), "499 of 500 records": build_entries(499),
            "a missing record with the 16-byte mark": build_link_entries(BROKEN_PREMISES["a missing record"], has_compact_mark=False)})

    def test_omitted_sequences_do_not_stand_for_the_records_of_a_trail(self) -> None:
        def build_entries(field_name: str) -> list[Json]:
            receiver = {**RECEIVER, "watermark": {"time": 4 * SECOND, "record_count": 1}, field_name: [{"count": 1}]}
            return build_trace(build_site_verdict("at_hop", "router-1", "router-3"), evidence={
                "epochs": [SENDER, receiver], "events": [{"kind": "leave", "peer": "router-3"}, {"kind": "arrive"}],
                "trails": [{"packet_ids": encode_bitmap([0]), "steps": [{"first_time": 0}, {"event_index": 1, "epoch_index": 1, "first_time": 0}]}]})

        self.assert_results(checks_verdict.check_site_evidence, {"held": build_entries("sequences")}, {"omitted": build_entries("omitted_sequences")})

    def test_compact_marks(self) -> None:
        granted, other = ([{"kind": "compact_marks", "flow": "flow", "granted_count": 5, "other_count": count}] for count in (0, 1))
        self.assert_results(checks_verdict.check_compact_marks, {"granted": granted}, {"a mark of no trace": other})
        self.assert_results(checks_verdict.check_compact_marks, {"forged by the underlay": other}, {}, flows=[{**FLOW, "faults": [{"kind": "false_mark"}]}])

    def test_mark_lost_on_plain_vxlan(self) -> None:
        def build_entries(count: int = 1, switch_id: str = "host-1", tag: str = "b", time: float = 0, payload_hash: int = 7, *others: Json) -> list[Json]:
            """The packet 0 of the trace leaves host-1 without a mark at time 1. tag has marked one with payload_hash at time."""
            cause = {"reason": "mark_lost", "switch_id": switch_id, "last_seen_switch_id": switch_id, "packet_count": count}
            direction = {"direction": "forward", "cause": cause, "uncertainties": [cause, *others]}
            sends = [[1, 0, 1, "host-1", "router-1", 7], [1.1, 0, 2, "router-1", "router-3", 7]]
            return [*build_trace({"outcome": "inconclusive", "reason": "mark_lost", "direction": "forward", "directions": [direction]}),
                    {"kind": "markless_sends", "tag": "a", "datagrams": sends},
                    {"kind": "marks", "tag": tag, "datagrams": [[time, 5, *send[2:5], payload_hash] for send in sends]}]

        flows = [{**FLOW, "faults": [{"kind": "retransmit"}]}]
        for check in (checks_explanation.check_true_reasons, checks_verdict.check_conclusiveness):
            self.assert_results(check, {"an equal packet of another trace": build_entries()}, {
                "more packets": build_entries(count=2), "a later switch": build_entries(switch_id="router-1"), "its own packet": build_entries(tag="a"),
                "over a minute earlier": build_entries(time=-60), "an unequal packet": build_entries(payload_hash=8)}, flows=flows)
        self.assert_results(checks_verdict.check_conclusiveness, {}, {
            "beside an unproven loss": build_entries(1, "host-1", "b", 0, 7, {"reason": "mark_unverified", "packet_count": 9})}, flows=flows)
