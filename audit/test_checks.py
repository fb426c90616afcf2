"""Each check accepts a small history that keeps its promise, and rejects one that breaks it. mutations.py does so on real records."""

from collections.abc import Callable, Iterable
from typing import Any

from histories import SECOND, CheckTestCase, build_call, build_fault, build_listing, build_site_verdict, build_trace, encode_bitmap, format_time
from hoptrace_audit import checks_api, checks_explanation, checks_list, checks_sample, checks_time, checks_verdict
from hoptrace_audit.record import Json


class ChecksTest(CheckTestCase):
    def test_deadlines(self) -> None:
        def build_entries(verdict_time: float, *faults: str, start_times: Iterable[float] = (15,), fault_time: float = 10, **fields: Any) -> list[Json]:
            return [*build_trace({"end_cause": "deadline_reached"}, verdict_time, **fields), *(build_fault(fault, fault_time) for fault in faults),
                    {"kind": "collector_starts", "times": [format_time(time) for time in start_times]}]

        step, kill = "step_clock collector=all offset=10m duration=60s", "kill collector=busiest duration=5s"
        self.assert_results(checks_time.check_deadlines, {
            "on time": build_entries(59.5), "late after an outage": build_entries(70, kill), "20 s early after a step": build_entries(39.5, step, kill),
            "a start that a stepped clock logged": build_entries(39.5, step, kill, start_times=[615]),
            "written by a stepped clock": build_entries(59.5, step, clock_offset=600),
            "after a long outage": build_entries(90, "pause collector=all duration=70s"),
        }, {
            "early": build_entries(50, kill), "30 s early after a step": build_entries(30, step, kill),
            "early after a step without a start": build_entries(50, step, start_times=[]),
            "40 s early after two starts": build_entries(19.5, step, kill, start_times=[15, 16]),
            "submitted just after the start": build_entries(39.5, step, kill, start_times=[-0.01], fault_time=-5.1),
            "early, and written by a stepped clock": build_entries(30, step, kill, clock_offset=600), "late": build_entries(64),
            "late after a switch's fault": build_entries(64, "restart switch=all"), "later than the outage": build_entries(80, kill),
            "long after a long outage": build_entries(96, "pause collector=all duration=70s"),
            "an impossible time": build_entries(59.5, clock_offset=600),
        })

    def test_resources(self) -> None:
        def build_samples(get_value: Callable[[int], int]) -> list[Json]:
            return [{"kind": "sample", "nodes": {"collector-1": {"goroutine_count": get_value(index)}}} for index in range(60)]

        self.assert_results(checks_time.check_resources, {"a plateau": build_samples(lambda index: min(100, 10 * index))},
                            {"a leak": build_samples(lambda index: 100 + 2 * index)})

    def test_list_completeness(self) -> None:
        def build_entries(filters: Json, time: float, trace_ids: Iterable[str], kind: str = "before_hop") -> list[Json]:
            return [*build_trace(build_site_verdict(kind, "router-1", "router-3")), build_listing(filters, time, trace_ids)]

        self.assert_results(checks_list.check_list_completeness, {
            "listed": build_entries({"vm": "vm-1"}, 1, ["a"]), "before the verdict was read": build_entries({"outcome": "dropped"}, 4, []),
            "no longer running": build_entries({"running_only": True}, 9, []), "a hop's sender": build_entries({"switch_id": "router-1"}, 9, [], "at_hop"),
        }, {
            "acknowledged": build_entries({"vm": "vm-1"}, 1, []), "decided": build_entries({"outcome": "dropped"}, 9, []),
            "a link's sender": build_entries({"switch_id": "router-1"}, 9, []), "running": build_entries({"running_only": True}, 1, []),
            "stale": build_entries({"running_only": True}, 9, ["a"]), "another outcome": build_entries({"outcome": "denied"}, 9, ["a"]),
            "repeated": build_entries({"vm": "vm-1"}, 1, ["a", "a"]),
        })

    def test_list_filters(self) -> None:
        def build_entries(fault: str, switch_id: str) -> list[Json]:
            calls = build_trace()
            page = {**build_call("ListTraces", {"switch_id": switch_id}, 2), "response": {"traces": [calls[0]["response"]["trace"]]}}
            return [*calls, page, build_fault(fault, 1)]

        self.assert_results(checks_list.check_list_filters, {"it waits": build_entries("kill switch=router-3", "router-3")}, {
            "a healthy switch": build_entries("kill switch=router-3", "router-1"), "off its path": build_entries("kill switch=router-9", "router-9")})

    def test_incidents(self) -> None:
        verdict = build_site_verdict("at_hop", "router-1", "router-3")

        def build_entries(incident_count: int) -> list[Json]:
            incidents = [{"site": verdict["directions"][0]["loss_sites"][0]}] * incident_count
            return [*build_trace(verdict), {"kind": "final_incidents", "server": "", "incidents": incidents}]

        self.assert_results(checks_list.check_incidents, {"equal": build_entries(1)}, {"missing": build_entries(0), "counted twice": build_entries(2)})
        cause = {"reason": "hop_unreachable", "switch_id": "router-3", "packet_count": 9}
        calls = build_trace({"directions": [{"uncertainties": [cause]}]})
        self.assert_results(checks_list.check_incidents, {"a row": [*calls, {"kind": "final_incidents", "server": "", "incidents": [{"unproven": cause}]}]},
                            {"no row": [*calls, {"kind": "final_incidents", "server": "", "incidents": []}]})
        self.assert_results(checks_list.check_list_completeness, {"listed": [*calls, build_listing({"switch_id": "router-3"}, 9, ["a"])]},
                            {"not listed": [*calls, build_listing({"switch_id": "router-3"}, 9, [])]})

    def test_refusals(self) -> None:
        def build_attempts(key: str, retry_after: str | None = "1") -> list[Json]:
            return [build_call("CreateTrace", {"idempotency_key": key}, 0, status=0),
                    build_call("CreateTrace", {"idempotency_key": key, "earlier_attempts": "some_unanswered"}, 1, status=429, retry_after=retry_after)]

        reads = build_trace()[1:]
        self.assert_results(checks_api.check_refusals, {"no trace": build_attempts("flow#b") + reads}, {
            "an unanswered attempt created the trace": build_attempts("flow#a") + reads, "no retry delay": build_attempts("flow#b", None)})

    def test_named_sites_of_replies(self) -> None:
        self.assert_results(checks_verdict.check_named_sites, {
            "a branch": build_trace(build_site_verdict("before_hop", "router-3", "router-2", "reply")),
        }, {
            "the forward link": build_trace(build_site_verdict("before_hop", "router-3", "host-2", "reply")),
            "the forward direction": build_trace(build_site_verdict("before_hop", "router-3", "router-2")),
        })

    def test_packet_fates(self) -> None:
        def build_entries(captured_ids: Iterable[int], delivered_count: int = 2, unproven_ids: Iterable[int] = (2,)) -> list[Json]:
            groups = [{"fate": "delivered", "packet_ids": encode_bitmap([0, 1])}, {"fate": "unproven", "packet_ids": encode_bitmap(unproven_ids)}]
            direction = {"packet_groups": groups, "delivered_count": delivered_count, "unproven_count": 1}
            return [*build_trace({"directions": [direction]}), {"kind": "marks", "tag": "a", "datagrams": [[0, packet_id] for packet_id in captured_ids]}]

        self.assert_results(checks_sample.check_packet_fates, {"complete": build_entries([0, 1, 2])}, {
            "a used ID is taken for unused": build_entries([0, 1, 3]), "a wrong count": build_entries([0, 1], delivered_count=3),
            "two fates": build_entries([0, 1], unproven_ids=[1])})

    def test_unused_ids(self) -> None:
        def build_entries(fault: str = "restart switch=host-1", fate: str = "discovery", logged_ids: Iterable[int] = (0,)) -> list[Json]:
            groups = [{"fate": "delivered", "packet_ids": encode_bitmap([0])}, {"fate": fate, "packet_ids": encode_bitmap([1]), "may_be_unused": True}]
            direction = {"direction": "forward", "packet_groups": groups, "delivered_count": 1, "unproven_count": int(fate == "unproven")}
            evidence = {"grants": [{"packet_ids": {"count": 2}}], "origins": [{"switch_id": "host-1"}], "trails": [{"packet_ids": encode_bitmap(logged_ids)}]}
            return [*build_trace({"directions": [direction]}, evidence=evidence), build_fault(fault, 1)]

        self.assert_results(checks_sample.check_packet_fates, {"a restart of the first hop": build_entries()}, {
            "a restart of the last hop": build_entries("restart switch=host-2"), "an ID with records": build_entries(logged_ids=[0, 1]),
            "an ID of the sample": build_entries(fate="unproven")})

    def test_sample_size(self) -> None:
        def build_entries(packet_ids: range, verdict_time: float = 5, complete_epoch: int | None = None, state: str = "sampler_cap_reached",
                          grant_counts: tuple[int, ...] = (30,), **fields: Any) -> list[Json]:
            """Origin i is at host-i in epoch i, and has one grant of grant_counts[i] IDs."""
            direction = {"outcome": "no_loss", "marked_count": len(packet_ids), "delivered_count": len(packet_ids), "excluded_loss_rate": 0.3,
                         "packet_groups": [{"fate": "delivered", "packet_ids": encode_bitmap(packet_ids)}], **fields}
            evidence = {"epochs": [{"switch_id": f"host-{index}", "epoch": index, "is_complete": index == complete_epoch} for index in range(2)],
                        "hops": [{"switch_id": "host-0", "samplers": [{"state": state}]}],
                        "origins": [{"switch_id": f"host-{index}"} for index in range(len(grant_counts))],
                        "grants": [{"origin_index": index, "epoch": index, "packet_ids": {"first": sum(grant_counts[:index]), "count": count}}
                                   for index, count in enumerate(grant_counts)]}
            return build_trace({"directions": [direction]}, verdict_time, evidence=evidence)

        self.assert_results(checks_sample.check_sample_size, {
            "the cap": build_entries(range(30)), "the window": build_entries(range(20), 11, state="sampler_window_ended"),
            "a third after a restart": build_entries(range(10), complete_epoch=0),
            "a third of the second origin": build_entries(range(20), complete_epoch=1, grant_counts=(15, 15)),
        }, {
            "an early end": build_entries(range(29)), "less than a third": build_entries(range(9), complete_epoch=0),
            "a window that ended early": build_entries(range(20), state="sampler_window_ended"),
            "a sampler that was stopped": build_entries(range(20), 11, state="sampler_stopped"),
            "a restart of another hop": build_entries(range(10), complete_epoch=1),
            "only one origin is complete": build_entries(range(19), complete_epoch=1, grant_counts=(15, 15)),
            "a part of the cap was not granted": build_entries(range(29), grant_counts=(29,)),
            "a third of a part of the cap": build_entries(range(9), complete_epoch=0, grant_counts=(20,)),
            "an overstated rate": build_entries(range(30), excluded_loss_rate=0.09), "too many discovery packets": build_entries(range(30), discovery_count=17),
        })

    def test_sample_size_with_replies(self) -> None:
        def build_entries(marked_count: int, reply_count: int, state: str = "sampler_cap_reached", grant_count: int = 0) -> list[Json]:
            direction = {"outcome": "no_loss", "marked_count": marked_count, "delivered_count": marked_count, "excluded_loss_rate": 0.3,
                         "packet_groups": [{"fate": "delivered", "packet_ids": encode_bitmap(range(marked_count))}]}
            evidence = {"format_version": 3, "epochs": [], "hops": [{"switch_id": "host-1", "samplers": [{"state": state}]}],
                        "origins": [{"switch_id": "host-1", "direction": "forward"}, {"switch_id": "host-2", "direction": "reply"}],
                        "grants": [{"packet_ids": {"count": grant_count or marked_count}}]}
            return build_trace({"directions": [direction, {"outcome": "inconclusive", "marked_count": reply_count}]}, evidence=evidence)

        self.assert_results(checks_sample.check_sample_size, {"a third, and replies": build_entries(10, 14), "no replies": build_entries(24, 0)}, {
            "under a third": build_entries(9, 21), "replies left their IDs unused": build_entries(10, 13),
            "stopped": build_entries(20, 9, "sampler_stopped", grant_count=21)})

    def test_sample_size_with_replaced_packets(self) -> None:
        def build_entries(replaced_ids: range, is_provisional: bool = True) -> list[Json]:
            groups = [{"fate": "discovery", "packet_ids": encode_bitmap(replaced_ids)},
                      {"fate": "delivered", "packet_ids": encode_bitmap(set(range(30)).difference(replaced_ids))}]
            direction = {"outcome": "no_loss", "marked_count": 30, "delivered_count": 30 - len(replaced_ids), "discovery_count": len(replaced_ids),
                         "excluded_loss_rate": 0.3, "packet_groups": groups}
            return build_trace({"directions": [direction]}, evidence={
                "epochs": [], "hops": [], "origins": [{"switch_id": "host-1"}], "grants": [{"packet_ids": {"count": 30}, "is_provisional": is_provisional}]})

        restart = build_fault("restart switch=router-3", 2)
        self.assert_results(checks_sample.check_sample_size, {"a restart": [*build_entries(range(20)), restart]}, {
            "no restart": build_entries(range(20)), "a restart elsewhere": [*build_entries(range(20)), build_fault("restart switch=router-9", 2)],
            "not provisional": [*build_entries(range(20), False), restart], "too few later packets": [*build_entries(range(19, 21)), restart]})

    def test_grants(self) -> None:
        def build_entries(*ranges: tuple[int, int], captured_id: int = 0) -> list[Json]:
            grants = [{"packet_ids": {"first": first, "count": count}} for first, count in ranges]
            return [*build_trace(evidence={"grants": grants}), {"kind": "marks", "tag": "a", "datagrams": [[0, captured_id]]}]

        self.assert_results(checks_sample.check_grants, {"the cap": build_entries((0, 10), (10, 20))}, {
            "an overlap": build_entries((0, 10), (9, 10)), "above the cap": build_entries((0, 31)), "no grant": build_entries((0, 10), captured_id=10)})

    def test_watches(self) -> None:
        def build_entries(trailer: Json | None, has_verdicts: list[bool], progress_fields: Iterable[str] = ()) -> list[Json]:
            return [{"kind": "watch", "trailer": trailer, "has_verdicts": has_verdicts, "progress_fields": progress_fields}]

        self.assert_results(checks_api.check_watches, {
            "complete": build_entries({}, [False, True]), "abandoned": build_entries(None, [False]),
            "failed": build_entries({"error": {"code": "unavailable"}}, []),
        }, {
            "no verdict": build_entries({}, [False]), "a message after the verdict": build_entries({}, [True, False]),
            "a lost trace": build_entries({"error": {"code": "not_found"}}, []), "a provisional site": build_entries({}, [False, True], ["loss_sites"]),
        })

    def test_outcomes(self) -> None:
        def build_entries(unproven_count: int, **fields: str) -> list[Json]:
            verdict = build_site_verdict("at_hop", "router-1", "router-3")
            verdict["directions"][0]["uncertainties"] = [{"last_seen_switch_id": "router-3", "packet_count": unproven_count}]
            return build_trace({**verdict, **fields})

        inconclusive = {"outcome": "inconclusive", "reason": "hop_unreachable"}
        accepted = {"a tenth": build_entries(10), "under a tenth": build_entries(11, **inconclusive)}
        self.assert_results(checks_explanation.check_outcomes, accepted, {"another outcome": build_entries(0, outcome="denied")})
        self.assert_results(checks_api.check_inconclusive_reasons, accepted,
                            {"a tenth": build_entries(10, **inconclusive), "under a tenth": build_entries(11)})

    def test_conclusiveness(self) -> None:
        def build_entries(reason: str, direction: str = "forward", **fields: object) -> list[Json]:
            return build_trace({"outcome": "inconclusive", "reason": reason, "direction": direction, "directions": [{"direction": direction, **fields}]})

        def build_unverified(packet_count: int, switch_id: str = "router-1") -> list[Json]:
            return build_entries("mark_unverified", cause={"last_seen_switch_id": "host-1", "switch_id": switch_id, "packet_count": packet_count})

        self.assert_results(checks_verdict.check_conclusiveness, {"a few marks": build_unverified(4)},
                            {"more": build_unverified(5), "a healthy link": build_unverified(1, "router-3"), "a stall": build_entries("hop_stalled")})
        thinned, competitor = build_entries("sample_incomplete", sample_limit="limited_by_competition"), build_trace(name="b")
        self.assert_results(checks_verdict.check_conclusiveness, {"a lossy flow": build_entries("unsampled_loss"), "competition": thinned + competitor}, {
            "total loss": build_entries("unsampled_loss", "reply"), "no competitor": thinned, "another reason": build_entries("hop_not_armed") + competitor})

    def test_paths(self) -> None:
        def build_entries(direction: str, hop_index: int) -> list[Json]:
            return build_trace({"directions": [{"direction": direction, "nodes": [{"switch_id": "router-2", "hop_index": hop_index}]}]})

        self.assert_results(checks_explanation.check_paths, {"forward": build_entries("forward", 1), "reply": build_entries("reply", 2)},
                            {"another hop index": build_entries("forward", 2)})

    def test_true_reasons(self) -> None:
        def build_entries(reason: str, packet_count: int = 1, switch_id: str = "router-1") -> list[Json]:
            cause = {"reason": reason, "last_seen_switch_id": "host-1", "switch_id": switch_id, "packet_count": packet_count}
            return build_trace({"reason": reason, "directions": [{"direction": "forward", "cause": cause}]})

        self.assert_results(checks_explanation.check_true_reasons, {"one packet on a lossy link": build_entries("mark_lost")}, {
            "many packets": build_entries("mark_lost", 20), "a healthy link": build_entries("mark_lost", switch_id="router-3"),
            **{reason: build_entries(reason) for reason in ("no_traffic", "nic_not_found", "cancelled", "store_restored")}})

    def test_attachment(self) -> None:
        def build_entries(late_packet_id: int, kind: str = "leave") -> list[Json]:
            evidence = {"events": [{"kind": "leave"}], "epochs": [{"switch_id": "host-1"}],
                        "trails": [{"packet_ids": encode_bitmap([0]), "steps": [{"first_time": 0}]}]}
            late = {"switch_id": "host-1", "batch": {"packet_ids": [late_packet_id], "event_indexes": [0], "events": [{"kind": kind}]}}
            return [*build_trace(evidence=evidence, late_records=[late]),
                    {"kind": "marks", "tag": "a", "datagrams": [[0, packet_id, 1, "host-1", "router-1", None] for packet_id in (0, 1)]}]

        self.assert_results(checks_verdict.check_attachment, {"attached": build_entries(1)},
                            {"missing": build_entries(2), "only the arrival": build_entries(1, "arrive")})

    def test_switch_counters(self) -> None:
        def build_entries(received_count: int = 0, altered: int = 0) -> list[Json]:
            unmarked = {"to_ports": 0, "altered": altered, "lost_to_errors": 0, "lost_to_queues": 0}
            return [{"kind": "marks", "tag": "a", "datagrams": []},
                    {"kind": "final_status", "status": {"switches": {"guests": {"received_count": received_count}, "unmarked": unmarked}}}]

        self.assert_results(checks_verdict.check_probes, {"withheld": build_entries()}, {
            "delivered": build_entries(received_count=1), "unmarked": [*build_entries(), {"kind": "unmarked_probes", "count": 1}]})
        self.assert_results(checks_verdict.check_tenant_counters, {"intact": build_entries()}, {"altered": build_entries(altered=1)})

    def test_sample_coverage(self) -> None:
        def build_entries(*sample_times: float) -> list[Json]:
            last_call = build_call("CreateTrace", {"idempotency_key": "b"}, 100, trace={"id": "b"})
            return [*build_trace(), last_call, *({"kind": "sample", "time": time} for time in sample_times)]

        self.assert_results(checks_time.check_sample_coverage, {"covered": build_entries(10, 60)}, {"the sampler ended": build_entries(10)})

    def test_link_counters(self) -> None:
        def build_entries(**fields: Any) -> list[Json]:
            clock: Json = {"clock_samples": [{}]}
            reading = {"peer": "router-1", "armed_since": SECOND, "read_time": 4 * SECOND, **fields}
            evidence = {"transit_bound": SECOND, "events": [{"kind": "arrive"}, {"kind": "leave", "peer": "router-3"}],
                        "epochs": [{"switch_id": "router-1", **clock}, {"switch_id": "router-3", "counter_readings": [reading], **clock}],
                        "trails": [{"packet_ids": encode_bitmap([0]), "steps": [{"first_time": 2 * SECOND}, {"event_index": 1, "first_time": 3 * SECOND}]}]}
            return build_trace(build_site_verdict("before_hop", "router-1", "router-3"), evidence=evidence)

        self.assert_results(checks_sample.check_link_counters, {"covered": build_entries()}, {
            "armed late": build_entries(armed_since=2 * SECOND + 1), "read early": build_entries(read_time=4 * SECOND - 1),
            "unmarked arrivals": build_entries(packet_count="1"), "another link": build_entries(peer="router-2"), "a send counter": build_entries(sent=True)})

        def build_checked_entries(mark_check: str) -> list[Json]:
            entries = build_entries()
            evidence = entries[-1]["response"]["trace"]["evidence"]
            evidence["format_version"], evidence["trails"][0]["steps"][1]["mark_check"] = 3, mark_check
            return entries

        self.assert_results(checks_sample.check_link_counters, {"nothing arrived": build_checked_entries("nothing_arrived")},
                            {"no counter": build_checked_entries("link_carries_marks")})

    def test_restart_survival(self) -> None:
        def build_entries(*reasons: str | None) -> list[Json]:
            verdicts = [{"directions": [{"nodes": [{"restarted": True}]}], "reason": reason} for reason in reasons]
            return [build_fault("restart switch=all loses_records=true", 50),
                    *(call for index, verdict in enumerate(verdicts) for call in build_trace(verdict, name=str(index)))]

        self.assert_results(checks_sample.check_restart_survival, {"seldom": build_entries("hop_restarted", None, None, None)},
                            {"often": build_entries("hop_restarted", None)})

    def test_backlog(self) -> None:
        self.assert_results(checks_verdict.check_backlog, {"conclusive": build_trace()},
                            {"records are missing": build_trace({"outcome": "inconclusive", "reason": "records_incomplete"})})
