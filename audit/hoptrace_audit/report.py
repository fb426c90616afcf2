"""Applies the checks to a record, and prints the result."""

import collections
import pathlib
from collections.abc import Iterator

from . import (checks_api, checks_bulk, checks_explanation, checks_guests, checks_health, checks_list, checks_sample, checks_support, checks_time,
               checks_verdict, checks_webhooks, checks_zone)
from .guestcapture import merge_intervals
from .history import Check, History
from .mutations import MUTATIONS_BY_RUN, check_mutations
from .record import read_entries

MAX_EXAMPLE_COUNT = 5
# In a shorter soak, the second sixth begins before the store is full.
MIN_RESOURCE_CHECK_DURATION = 3000
COMMON_CHECKS: list[Check] = [
    checks_api.check_one_verdict, checks_api.check_durability, checks_api.check_idempotency, checks_api.check_immutability,
    checks_api.check_read_order, checks_api.check_statuses, checks_list.check_list_completeness, checks_api.check_inconclusive_reasons,
    checks_verdict.check_named_sites, checks_verdict.check_site_evidence, checks_verdict.check_no_loss, checks_sample.check_packet_fates,
    checks_sample.check_sample_size, checks_api.check_lab_health, checks_time.check_deadlines, checks_sample.check_grants,
    checks_explanation.check_outcomes, checks_explanation.check_paths, checks_explanation.check_true_reasons, checks_health.check_early_ends,
    checks_support.check_customer_lines,
]
WORKLOAD_CHECKS = [*COMMON_CHECKS, checks_list.check_list_filters, checks_api.check_watches, checks_verdict.check_tenant_counters]
FAULT_CHECKS = [*WORKLOAD_CHECKS, checks_list.check_incidents, checks_sample.check_link_counters, checks_verdict.check_conclusiveness]
MARK_CHECKS = [checks_verdict.check_site_packets, checks_verdict.check_packet_cap, checks_verdict.check_mark_rate]
GUEST_CHECKS = [checks_guests.check_guest_loss, checks_guests.check_guest_fates, checks_guests.check_sample_periods, checks_guests.check_path_counts,
                checks_guests.check_site_counts, checks_guests.check_guest_reasons, checks_guests.check_replaced_packets]
HEALTH_CHECKS = [checks_health.check_switch_reasons, checks_health.check_switch_health]
SHORT_OUTAGE_CHECKS = [checks_health.check_switch_reasons, checks_health.check_health_polls]
CAPTURE_CHECKS = [*FAULT_CHECKS, *MARK_CHECKS, *GUEST_CHECKS, *HEALTH_CHECKS, checks_api.check_late_records, checks_verdict.check_unmarked_packets]
CHECKS_BY_RUN: dict[str, list[Check]] = {
    "traffic": [*WORKLOAD_CHECKS, *MARK_CHECKS, *GUEST_CHECKS, *SHORT_OUTAGE_CHECKS, checks_list.check_incidents, checks_sample.check_link_counters],
    "health": [*FAULT_CHECKS, *MARK_CHECKS, *GUEST_CHECKS, *HEALTH_CHECKS, checks_health.check_dead_switch_notices],
    "archive": [*WORKLOAD_CHECKS, checks_api.check_retention, checks_api.check_repeated_keys, checks_api.check_expectations],
    "soak": [*WORKLOAD_CHECKS, checks_api.check_late_records, checks_sample.check_link_counters, checks_time.check_sample_coverage],
    "faults": CAPTURE_CHECKS,
    "restarts": [*CAPTURE_CHECKS, checks_sample.check_restart_survival, checks_health.check_unreachable_waits],
    "backlog": [*FAULT_CHECKS, checks_verdict.check_backlog],
    "processes": FAULT_CHECKS,
    "switch_clocks": FAULT_CHECKS,
    "tickets": [*FAULT_CHECKS, *MARK_CHECKS, *GUEST_CHECKS],
    "probes": [*FAULT_CHECKS, *MARK_CHECKS, checks_verdict.check_probes],
    "late_records": [*WORKLOAD_CHECKS, *MARK_CHECKS, checks_api.check_late_records, checks_verdict.check_attachment],
    "peak": [*WORKLOAD_CHECKS, checks_list.check_incidents, checks_verdict.check_backlog, checks_time.check_peak],
    "overload": [*COMMON_CHECKS, checks_list.check_incidents, checks_api.check_refusals],
    "upgrade": [*WORKLOAD_CHECKS, *MARK_CHECKS, *GUEST_CHECKS, checks_verdict.check_unmarked_packets, checks_list.check_incidents,
                checks_sample.check_link_counters, checks_api.check_expectations, checks_api.check_repeated_keys, checks_time.check_upgrade],
    "compact": [*FAULT_CHECKS, *MARK_CHECKS, *GUEST_CHECKS, *SHORT_OUTAGE_CHECKS, checks_verdict.check_unmarked_packets, checks_verdict.check_compact_marks],
    # CI runs it, so it has no check of a delay, a rate or the share of conclusive verdicts, which depend on the machine's load.
    "short_compact": [checks_api.check_one_verdict, checks_api.check_durability, checks_api.check_immutability, checks_api.check_inconclusive_reasons,
                      checks_api.check_lab_health, checks_verdict.check_named_sites, checks_verdict.check_site_evidence, checks_verdict.check_site_packets,
                      checks_verdict.check_no_loss, checks_verdict.check_packet_cap, checks_verdict.check_compact_marks, checks_guests.check_guest_fates,
                      checks_explanation.check_outcomes, checks_health.check_early_ends, checks_health.check_switch_reasons],
    "rare_loss": [*WORKLOAD_CHECKS, *MARK_CHECKS, *GUEST_CHECKS, checks_list.check_incidents, checks_guests.check_unmarked_sites],
    "zone": [*FAULT_CHECKS, *MARK_CHECKS, *GUEST_CHECKS, *HEALTH_CHECKS, checks_zone.check_live_zones, checks_zone.check_lost_zone_waits,
             checks_zone.check_zone_incidents, checks_health.check_unreachable_waits],
    "bulk": [*WORKLOAD_CHECKS, *MARK_CHECKS, checks_api.check_refusals, checks_api.check_expectations, checks_bulk.check_verdict_streams,
             checks_bulk.check_priorities, checks_bulk.check_switch_budgets],
    "support": [*FAULT_CHECKS, *MARK_CHECKS, *GUEST_CHECKS, checks_api.check_expectations, checks_bulk.check_verdict_streams,
                checks_support.check_vague_traces, checks_support.check_drop_gaps, checks_support.check_drop_counts, checks_support.check_tenant_views,
                checks_webhooks.check_webhook_signatures, checks_webhooks.check_webhook_verdicts, checks_webhooks.check_webhook_incidents,
                checks_webhooks.check_stalled_webhook],
    "real_hosts": [*(check for check in COMMON_CHECKS if check is not checks_api.check_lab_health), checks_list.check_incidents,
                   checks_verdict.check_conclusiveness, checks_health.check_switch_reasons, checks_guests.check_host_counts,
                   checks_api.check_expectations, checks_support.check_drop_gaps],
    "guards": [checks_api.check_expectations, checks_api.check_refusals, checks_api.check_idempotency, checks_api.check_immutability],
    "wrong_clock": [checks_api.check_durability, checks_api.check_one_verdict, checks_list.check_list_completeness, checks_api.check_lab_health],
    "recovery": [*WORKLOAD_CHECKS, checks_api.check_expectations],
}


def format_quantiles(values: list[float], unit: str) -> str:
    values = sorted(values)
    return f"p50 {values[len(values) // 2]:.2f}, p99 {values[len(values) * 99 // 100]:.2f}, max {values[-1]:.2f} {unit} (n={len(values)})" if values else "none"


def format_figures(history: History) -> Iterator[str]:
    """Yields lines. For each series of a soak they have the median of each sixth, the maximum, and the last value, which is idle."""
    outcomes = collections.Counter(trace["verdict"].get("reason", trace["verdict"]["outcome"]) for trace in history.list_decided_traces())
    yield f"{len(history.acknowledgement_times)} traces, {history.status_counts.total()} calls, {len(history.faults)} faults"
    yield "verdicts: " + ", ".join(f"{count} {name}" for name, count in outcomes.most_common())
    yield "time to verdict: " + format_quantiles(checks_time.list_verdict_delays(history), "s")
    for entry in history.entries["final_status"]:
        yield f"switch sockets: {entry['status']['switches']['receive_drop_count']} datagrams discarded"
    if history.guest_packets:
        yield f"switches starved by the machine: {sum(end - start for start, end in merge_intervals(history.starvation_intervals)):.0f} s"
    if packets := list(checks_verdict.list_judged_unmarked_packets(history)):
        start_time = min(history.acknowledgement_times.values())
        yield "unmarked delay before any trace: " + format_quantiles([1000 * delay for _, time, _, delay in packets if time < start_time], "ms")
        yield "unmarked delay while tracing:    " + format_quantiles([1000 * delay for _, time, _, delay in packets if time >= start_time], "ms")
    for node, name, values, medians in checks_time.list_series(history.entries["sample"]):
        if name != "start_time":
            *columns, greatest, last = (f"{value / (2**20 if name.endswith('bytes') else 1):8.1f}" for value in (*medians, max(values), values[-1]))
            yield f"{node:13} {name.replace('bytes', 'mib'):23} {' '.join(columns)}  max {greatest} last {last}"


def check_record(path: pathlib.Path) -> tuple[bool, str]:
    """Returns whether every check examined at least one item and found no violation, and the report."""
    history = History(read_entries(path))
    lines, has_passed, run = ["", str(path), *format_figures(history)], True, history.setup["run"]
    checks = CHECKS_BY_RUN[run] + [checks_time.check_resources] * (history.setup.get("duration", 0) >= MIN_RESOURCE_CHECK_DURATION)
    results_by_check = {check.__name__: list(check(history)) for check in checks}
    # Few runs have a site without marked packets. One that does is checked.
    if (results := list(checks_verdict.check_unmarked_site_evidence(history))) or run == "rare_loss":
        results_by_check["unmarked_site_evidence"] = results
    if run in MUTATIONS_BY_RUN:
        results_by_check["mutations"] = list(check_mutations(read_entries(path), MUTATIONS_BY_RUN[run]))
    for name, results in results_by_check.items():
        violations = [result for result in results if result]
        is_ok = bool(results) and not violations
        has_passed &= is_ok
        lines.append(f"  {'ok  ' if is_ok else 'FAIL'} {name.removeprefix('check_'):22} {len(results):7} examined, {len(violations)} violations")
        lines += [f"         {violation}" for violation in violations[:MAX_EXAMPLE_COUNT]]
    return has_passed, "\n".join(lines)
