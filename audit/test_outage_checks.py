"""The checks of a lost zone, which is without power from time -50 to 50, and of an upgrade."""

from histories import CheckTestCase, build_fault, build_trace
from hoptrace_audit import checks_time, checks_zone
from hoptrace_audit.record import Json

POWER_LOSS = build_fault("power_loss switch=router-3 duration=100s", -50)
UNREACHABLE: Json = {"outcome": "inconclusive", "reason": "hop_unreachable"}


class OutageChecksTest(CheckTestCase):
    def test_live_zones(self) -> None:
        self.assert_results(checks_zone.check_live_zones, {"no_loss": [POWER_LOSS, *build_trace()]}, {"inconclusive": [POWER_LOSS, *build_trace(UNREACHABLE)]},
                            lost_switch_ids=["router-9"])

    def test_lost_zone_waits(self) -> None:
        self.assert_results(checks_zone.check_lost_zone_waits, {"20 s": [POWER_LOSS, *build_trace(UNREACHABLE, 20)]},
                            {"30 s": [POWER_LOSS, *build_trace(UNREACHABLE, 30)]}, lost_switch_ids=["router-3"], switch_down_after=30)

    def test_zone_incidents(self) -> None:
        def build_entries(*zones: str) -> list[Json]:
            return [{"kind": "incident_groups", "causes": [{"scope": "scope_zone", "symptom": "symptom_outage", "zone": zone} for zone in zones]}]

        self.assert_results(checks_zone.check_zone_incidents, {"the lost zone": build_entries("zone-0")},
                            {"none": build_entries(), "a live zone too": build_entries("zone-0", "zone-1")}, lost_zone="zone-0")

    def test_upgrade(self) -> None:
        def build_entries(restart_time: float, format_version: int) -> list[Json]:
            return [*build_trace(evidence={"format_version": 4}), *build_trace(name="b", evidence={"format_version": format_version}),
                    build_fault("restart collector=collector-1", restart_time)]

        self.assert_results(checks_time.check_upgrade, {"under load": build_entries(3, 5)},
                            {"no running trace": build_entries(9, 5), "one release": build_entries(3, 4)})
