"""Prints the traces of a run with their violations, and sums them up."""

import collections

import labcluster
import labmodel as model
import laboracle
import labrunner
from labrunner import Observation


def format_connection(connection: model.Connection) -> str:
    loss = connection.loss
    fault = f"{loss.direction} {loss.kind} {loss.probability:.0%} at {loss.switch}" if loss else "healthy"
    if loss and loss.duration:
        fault += f" from {loss.start_time} s for {loss.duration} s"
    if connection.disturbance:
        fault += f", {connection.disturbance.kind} at {connection.disturbance.switch}"
    return (f"{connection.protocol} {connection.client.host}:{connection.source_port} -> {connection.destination_address}:{connection.destination_port}, {connection.shape} {connection.packets_per_second:g}/s"
            f"{'' if connection.has_replies else ', no replies'}, {fault}")


def format_outcome(observation: Observation, trace: model.Trace) -> str:
    verdict = observation.replies[trace.name].get("verdict", {"outcome": "running"})
    return str(verdict["reason"] if verdict["outcome"] == "inconclusive" else verdict["outcome"])


def report_run(workload: model.Workload, observation: Observation, is_verbose: bool) -> tuple[bool, str]:
    """Returns whether any verdict has a violation, and one line about the run. Without is_verbose only those verdicts are printed."""
    kind_counts: collections.Counter[str] = collections.Counter()
    outcome_counts: collections.Counter[str] = collections.Counter()
    print(f"offloading switches: {workload.offloading_switches}; {len(workload.compact_links)} compact links; tracer faults: {workload.tracer_faults}\n")
    for case in workload.cases:
        for trace in case.traces:
            violations = laboracle.judge_trace(workload, observation, case, trace)
            kind_counts.update({violation.kind for violation in violations})
            outcome_counts[format_outcome(observation, trace)] += 1
            if violations or is_verbose:
                print(f"{trace.name}: {trace.scope} with {labrunner.build_request(trace)}\n  verdict: {observation.replies[trace.name].get('summary')}")
                print(*(f"  flow: {format_connection(connection)}" for connection in case.connections if trace.selects(connection)), sep="\n")
                for result in observation.replies[trace.name].get("verdict", {}).get("directions", []):
                    packets = laboracle.DirectionJudge(workload, observation, case, trace, result).list_period_packets()
                    print(f"  guests: {result['direction']} is {result['outcome']}, and lost {labcluster.count_lost(packets)} of {len(packets)} packets in its period")
                print("".join(f"  VIOLATION {violation.kind}: {violation.detail}\n" for violation in violations))
    for line in observation.logged_errors:
        print("VIOLATION logged_error:", line)
        kind_counts["logged_error"] += 1
    return bool(kind_counts), f"{outcome_counts.total()} traces have the violations {dict(sorted(kind_counts.items()))} and the outcomes {dict(outcome_counts.most_common())}"
