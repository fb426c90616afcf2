"""The checks of switch health, early ends and retention."""

from histories import FLOW, SECOND, CheckTestCase, build_call, build_fault, build_site_verdict, build_trace
from hoptrace_audit import checks_api, checks_health, lab
from hoptrace_audit.record import Json

KILL = "kill switch=router-3 duration=100s"
UNREACHABLE = {"directions": [{"cause": {"reason": "hop_unreachable", "switch_id": "router-3"}}], "outcome": "inconclusive"}


def build_poll(time: float, *switches: Json) -> Json:
    return {"kind": "health", "server": "", "start": time, "end": time + 0.1, "switches": switches}


def build_late_packets(start: float, end: float) -> Json:
    return {"kind": "late_packets", "flow": "flow", "intervals": [[start, end]]}


def build_unreachable_trace(end_cause: str, duration: str, *address_periods: Json) -> list[Json]:
    cause = {"reason": "hop_unreachable", "switch_id": "router-3", "unreachable_duration": duration}
    return build_trace({"outcome": "inconclusive", "end_cause": end_cause, "directions": [{"cause": cause}]},
                       evidence={"epochs": [{"watermark": {"address_periods": address_periods}}]})


class HealthChecksTest(CheckTestCase):
    def test_switch_reasons(self) -> None:
        def build_entries(*faults: Json) -> list[Json]:
            return [*build_trace(UNREACHABLE), *faults]

        self.assert_results(checks_health.check_switch_reasons, {
            "killed": build_entries(build_fault(KILL, 1)),
            "drawn": build_entries({**build_fault("kill switch=random duration=9s", 1), "output": "kill-1  host-1, router-3\n"}),
        }, {
            "another switch": build_entries({**build_fault("kill switch=random duration=9s", 1), "output": "kill-1  host-1\n"}),
            "the tracer's outage": build_entries(build_fault("pause collector=all duration=9s", 1)), "a later fault": build_entries(build_fault(KILL, 30)),
        })

    def test_restart_before_the_trace(self) -> None:
        def build_entries(kill_time: float, detail: str = "a late packet with the compact mark may be of another trace", **leave: object) -> list[Json]:
            """One link follows router-3, so its doubt lasts 5 s and FAULT_AFTERMATH."""
            cause = {"reason": "hop_restarted", "switch_id": "router-3", "detail": detail}
            evidence = {"transit_bound": SECOND, "events": [{"kind": "leave", "peer": "host-2", "has_compact_mark": True, **leave}]}
            return [*build_trace({"directions": [{"direction": "forward", "cause": cause}]}, evidence=evidence),
                    build_fault("kill switch=router-3 duration=1s", kill_time)]

        self.assert_results(checks_health.check_switch_reasons, {"doubt": build_entries(-13)}, {
            "no doubt": build_entries(-13, ""), "an old restart": build_entries(-15), "no compact link": build_entries(-13, has_compact_mark=False),
            "a compact link before the switch": build_entries(-13, peer="router-3"),
        })

    def test_health_polls(self) -> None:
        self.assert_results(checks_health.check_health_polls, {"an empty listing": [build_poll(4)]},
                            {"no answer": [], "a healthy switch": [build_poll(4, {"switch_id": "host-1", "duration": "2s"})]})

    def test_panics(self) -> None:
        def build_entries(log: str) -> list[Json]:
            return [{"kind": "lab_exit", "exit_code": 0, "log": "", "panics": lab.PANIC.findall(log)}]

        self.assert_results(checks_api.check_lab_health, {"a name with the word": build_entries('{"msg":"starting","name":"panic: 1"}')}, {
            "a crash": build_entries("\npanic: nil map\n"), "a contained panic": build_entries('{"stack":"goroutine 7 [running]:"}')})

    def test_stalls(self) -> None:
        calls = build_trace({"directions": [{"interruptions": [{"reason": "hop_stalled", "switch_id": "host-1", "period": {"start": "1s", "end": "3s"}}]}]})
        self.assert_results(checks_health.check_switch_reasons, {"starved": [*calls, build_late_packets(2, 4)]}, {
            "starved later": [*calls, build_late_packets(4, 5)],
            "another switch stalled": [*calls, build_late_packets(2, 4), build_fault("stall_datapath switch=router-3 duration=2s", 2)],
        })

    def test_starved_switches(self) -> None:
        poll = build_poll(4, {"switch_id": "host-1", "duration": "2s"})
        self.assert_results(checks_health.check_switch_health, {"starved": [poll, build_late_packets(2, 4)]}, {
            "starved earlier": [poll, build_late_packets(0, 1)],
            "another switch paused": [poll, build_late_packets(2, 4), build_fault("pause switch=router-3 duration=2s", 2)],
        })

    def test_switch_health(self) -> None:
        def build_entries(time: float, duration: str, switch_id: str = "router-3", is_down: bool = False) -> list[Json]:
            return [build_fault(KILL, 10), build_poll(time, {"switch_id": switch_id, "duration": duration, "is_down": is_down})]

        self.assert_results(checks_health.check_switch_health, {"unreachable": build_entries(20, "9s"), "down": build_entries(80, "65s", is_down=True)}, {
            "a healthy switch": build_entries(20, "9s", "router-1"), "too long": build_entries(20, "15s"), "recovered": build_entries(130, "119s"),
            "down too early": build_entries(60, "45s", is_down=True),
        })

    def test_dead_switch_notices(self) -> None:
        entries = [build_fault(KILL, -1), *build_trace(UNREACHABLE, 60)]
        self.assert_results(checks_health.check_dead_switch_notices, {"listed": [*entries, build_poll(10), build_poll(20, {"switch_id": "router-3"})]},
                            {"not listed": [*entries, build_poll(20)]})

    def test_early_ends(self) -> None:
        def build_entries(end_cause: str, verdict_time: float, outcome: str = "dropped", **fields: object) -> list[Json]:
            verdict = build_site_verdict("at_hop", "router-1", "router-3")
            verdict["directions"][0].update(fields)
            calls = build_trace({**verdict, "end_cause": end_cause, "outcome": outcome}, verdict_time)
            calls[0]["response"]["trace"]["request"]["packet_cap"] = 300
            return calls

        self.assert_results(checks_health.check_early_ends, {
            "total loss": build_entries("total_loss", 6, marked_count=66), "a sparse flow": build_entries("total_loss", 11, marked_count=3),
            "a whole denial": build_entries("total_loss", 2, "denied", marked_count=16),
            "the window ended": build_entries("lasting_loss", 11, marked_count=20, delivered_count=1, sample_period={"end": "10.2s"}),
            "a lossy link": build_entries("link_loss", 3, marked_count=66, loss_sites=[{"kind": "before_hop"}]),
            "a switch that is down": [*build_entries("path_unobservable", 65), build_fault(KILL, 1)],
        }, {
            "65 marks": build_entries("total_loss", 6, marked_count=65), "2 marks": build_entries("total_loss", 11, marked_count=2),
            "link_loss at a hop": build_entries("link_loss", 3, marked_count=66),
            "15 denials": build_entries("total_loss", 2, "denied", marked_count=15),
            "a partial denial": build_entries("total_loss", 2, "denied", marked_count=16, delivered_count=1),
            "few marks and a delivery": build_entries("lasting_loss", 11, marked_count=20, delivered_count=1, sample_period={"end": "9s"}),
            "under 5 s": build_entries("lasting_loss", 4, marked_count=66), "no_loss": build_entries("lasting_loss", 6, "no_loss", marked_count=66),
            "a switch that is not yet down": [*build_entries("path_unobservable", 50), build_fault(KILL, 1)],
        })
        wildcard = {**FLOW, "traffic": {"source_port_count": 8}}
        self.assert_results(checks_health.check_early_ends, {}, {"a denied wildcard": build_entries("total_loss", 2, "denied", marked_count=16)},
                            flows=[wildcard])

    def test_unreachable_waits(self) -> None:
        self.assert_results(checks_health.check_unreachable_waits, {
            "the deadline": build_unreachable_trace("deadline_reached", "1s"), "down": build_unreachable_trace("sample_complete", "60s"),
        }, {"a restart": build_unreachable_trace("sample_complete", "0.02s")})

    def test_only_its_own_silence_ends_the_wait_for_a_switch(self) -> None:
        def build_entries(silent_switch_id: str, silence: int = 4 * SECOND) -> list[Json]:
            period = {"silent_switch_id": silent_switch_id, "start": SECOND, "end": SECOND + silence}
            return [*build_unreachable_trace("path_unobservable", "0.01s", period), build_fault(f"kill switch={silent_switch_id} duration=9s", 1)]

        for check in (checks_health.check_unreachable_waits, checks_health.check_early_ends):
            self.assert_results(check, {"a dead switch answers no echo": build_entries("router-3")}, {
                "a running switch answers no echo": build_entries("router-3")[:-1], "a dead standby": build_entries("router-1"),
                "a short silence": build_entries("router-3", 4 * SECOND - 1)})

    def test_retention(self) -> None:
        def build_entries(time: float, status: int) -> list[Json]:
            calls = build_trace()
            return [*calls, build_call("GetTrace", {"id": "a"}, time, status, calls[-1]["response"]["trace"] if status == 200 else None)]

        self.assert_results(checks_api.check_retention, {"expired": build_entries(106, 404)},
                            {"removed early": build_entries(104, 404), "never removed": build_entries(300, 200)}, retention=100)

    def test_repeated_keys(self) -> None:
        def build_entries(trace_id: str) -> list[Json]:
            calls = build_trace(attachment_finished=True)
            return [*calls, build_call("CreateTrace", {"idempotency_key": "flow#a"}, 30, trace={**calls[0]["response"]["trace"], "id": trace_id})]

        self.assert_results(checks_api.check_repeated_keys, {"the same trace": build_entries("a")}, {"a new trace": build_entries("b")})
