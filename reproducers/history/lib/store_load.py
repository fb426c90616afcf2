#!/usr/bin/env python3
"""Records submissions, reads, verdict streams, webhooks and inventory changes against a real cluster under faults of its nodes. store_check.py reads the record."""

import argparse
import concurrent.futures
import hashlib
import http.client
import ipaddress
import itertools
import json
import random
import threading
import time
import traceback

from cluster import Cluster, HarnessError, build_scenario
from launcher import call_procedure
from receiver import WebhookReceiver
from streams import read_stream

MINORITY_FAULTS = [
    "kill controller={role} duration={duration}s", "pause controller={role} duration={duration}s", "power_loss controller={role} duration={duration}s",
    "partition controller={role} duration={duration}s", "partition controller={role} one_way=incoming duration={duration}s",
    "partition controller={role} one_way=outgoing duration={duration}s", "partition controller=controller-1 peers=[controller-2] duration={duration}s",
    "partition controller=controller-2 peers=[controller-3] one_way=outgoing duration={duration}s", "slow_disk controller={role} delay={delay}ms duration={duration}s",
    "slow_disk controller={role} delay={delay}ms duration={duration}s", "full_disk controller={role} duration={duration}s", "empty_disk controller={role} duration={duration}s",
    "old_disk controller={role} age=8s start=8s duration=1s", "restart controller=all"]
FAULTS = {
    "none": [], "minority": MINORITY_FAULTS,
    "transient": [fault for fault in MINORITY_FAULTS if fault.startswith(("pause", "partition", "slow"))],
    "majority": ["kill controller=all duration={duration}s", "pause controller=all duration={duration}s", "slow_disk controller=all delay={delay}ms duration={duration}s",
                 "power_loss controller=all duration={duration}s", "full_disk controller=all duration={duration}s"],
    "long": ["pause controller={role} duration=40s", "partition controller={role} duration=40s", "slow_disk controller={role} delay={delay}ms duration=40s",
             "kill controller={role} duration=40s", "partition controller={role} one_way=incoming duration=40s"],
    "clocks": ["step_clock controller={role} offset=2m duration={duration}s", "step_clock controller={role} offset=-2m duration={duration}s"],
    "collectors": ["kill collector=random duration={duration}s", "pause collector=random duration={duration}s", "partition collector=random duration={duration}s",
                   "partition collector=random one_way=incoming duration={duration}s", "partition collector=random one_way=outgoing duration={duration}s", "restart collector=all"]}
LOSS_FAULTS = [None, None, {"kind": "silent_drop"}, {"kind": "acl_deny", "rule_id": "7", "rule_group": "sg-1"}, {"kind": "logged_drop", "reason": "no_route"}]
REGISTER_COUNT, IMPORTED_NIC_COUNT = 6, 3000


def hash_fields(trace, *names):
    return hashlib.sha256(json.dumps([trace.get(name) for name in names], sort_keys=True).encode()).hexdigest()[:12]


def summarize_trace(trace):
    summary = {"id": trace["id"], "note": trace["request"].get("note"), "request": hash_fields(trace, "request", "tenant", "submitter", "submit_time")}
    if "verdict" in trace:
        summary.update(verdict=hash_fields(trace, "verdict", "verdict_time", "summary", "next_step", "lead", "wording"), late_count=trace.get("late_record_count", 0),
                       is_finished=trace.get("attachment_finished", False))
    return summary


def encode_value(value):
    return str(ipaddress.IPv6Address((0xFD << 120) + value))


def decode_value(nic):
    return int(ipaddress.IPv6Address(nic["addresses"][0])) - (0xFD << 120)


class Load:
    def __init__(self, cluster, output, arguments):
        self.cluster, self.output, self.arguments = cluster, output, arguments
        self.lock, self.stop, self.stop_streams, self.local = threading.Lock(), threading.Event(), threading.Event(), threading.local()
        self.numbers, self.acknowledged, self.executor = itertools.count(1), [], concurrent.futures.ThreadPoolExecutor(64)

    def write_event(self, kind, **fields):
        with self.lock:
            self.output.write(json.dumps({"kind": kind, **fields}) + "\n")

    def call(self, method, request, timeout=6.0, server=None, service="TraceService"):
        """Makes one attempt. Returns the fields of an event, and the response."""
        server, connections = server or random.choice(self.cluster.servers), self.local.__dict__.setdefault("connections", {})
        connection = connections.pop(server, None) or http.client.HTTPSConnection(server, context=self.cluster.tls_context)
        connection.timeout = timeout
        if connection.sock:
            connection.sock.settimeout(timeout)
        start_time = time.time()
        status, response = call_procedure(connection, self.cluster.token, f"{service}/{method}", request)
        connections.__setitem__(server, connection) if status else connection.close()
        if status not in (200, 409):
            time.sleep(0.02)
        return {"server": server, "start": start_time, "end": time.time(), "code": "ok" if status == 200 else response.get("code", str(status)),
                **({} if status in (0, 200) else {"message": response.get("message")})}, response

    def build_request(self):
        flow_name = random.choice(list(self.cluster.requests))
        base = {key: value for key, value in self.cluster.requests[flow_name].items() if key in ("vm", "nic", "flow")}
        window = random.choice([20, 40]) if flow_name == "idle" else 3
        return {**base, "packet_cap": 24, "marks_per_second": 50, "window": f"{window}s", "deadline": f"{window + 20}s", "directions": "forward_only",
                "note": f"n{next(self.numbers)} {flow_name}", "is_batch": random.random() < 0.3}

    def record_creation(self, event, body, result):
        trace = result.get("trace")
        self.write_event("create", **event, note=body["request"]["note"], key=body.get("idempotency_key"), earlier=body.get("earlier_attempts"),
                         submission=body.get("submission_id"), trace=trace and summarize_trace(trace), is_repeated=result.get("is_repeated", False))
        if trace:
            self.acknowledged.append((trace["id"], body))

    def create_once(self, body, timeout):
        event, response = self.call("CreateTrace", body, timeout)
        self.record_creation(event, body, response)
        return event["code"]

    def submit_with_retries(self):
        """Follows docs/api.md: all attempts share a submission_id, and a refusal ends the submission."""
        request = self.build_request()
        body = {"request": request, "idempotency_key": request["note"], "submission_id": str(random.getrandbits(63) + 1), "earlier_attempts": "none_accepted"}
        if random.random() < 0.3:
            self.executor.submit(self.create_once, body, 8)
            body = {**body, "earlier_attempts": "some_unanswered"}
        for _ in range(200):
            if self.create_once(body, random.choice([0.01, 0.3, 1, 6])) in ("ok", "resource_exhausted"):
                return
            body = {**body, "earlier_attempts": "some_unanswered"}

    def submit_bulk(self):
        bodies = [{"request": (request := self.build_request()), "idempotency_key": request["note"]} for _ in range(random.randint(2, 12))]
        bodies.append(random.choice(bodies))
        for _ in range(3):
            event, response = self.call("CreateTraces", {"requests": bodies}, random.choice([0.02, 1, 7]))
            for body, result in zip(bodies, response.get("results", [{}] * len(bodies)), strict=True):
                self.record_creation({**event, **({"code": result["error"]["code"], "message": result["error"]["message"]} if "error" in result else {})}, body, result)
            if event["code"] == "ok":
                return

    def submit_trace(self):
        draw, earlier = random.random(), self.acknowledged and random.choice(self.acknowledged[-random.choice([50, 1000, 10**6]):])[1]
        if draw < 0.5:
            self.submit_with_retries()
        elif draw < 0.65:
            self.create_once({"request": self.build_request()}, 6)
        elif draw < 0.73:
            self.submit_bulk()
        elif earlier and "idempotency_key" in earlier and draw < 0.95:
            self.create_once({"request": earlier["request"], "idempotency_key": earlier["idempotency_key"]}, 6)
        elif earlier and "idempotency_key" in earlier:
            self.create_once({"request": {**earlier["request"], "note": "conflict"}, "idempotency_key": earlier["idempotency_key"]}, 6)

    def read_trace(self):
        if not self.acknowledged:
            return
        trace_id, draw = random.choice(self.acknowledged[-random.choice([3, 100, 600, 10**6]):])[0], random.random()
        method, request = ("CancelTrace", {"id": trace_id}) if draw < 0.05 else ("GetTrace", {"id": trace_id, **({"wait": "1s"} if draw < 0.1 else {})})
        event, response = self.call(method, request, random.choice([0.5, 7]))
        self.write_event("read", **event, method=method, id=trace_id, trace=summarize_trace(response["trace"]) if "trace" in response else None)

    def watch_trace(self):
        if self.acknowledged:
            trace_id, start_time = self.acknowledged[-1][0], time.time()
            messages = list(read_stream(self.cluster, random.choice(self.cluster.servers), "TraceService/WatchTrace", {"id": trace_id}, 6))
            self.write_event("watch", id=trace_id, start=start_time, end=time.time(), code=messages[-1]["end"], trace=summarize_trace(messages[-2]["trace"]) if messages[1:] else None)

    def list_traces(self):
        flow = random.choice(list(self.cluster.requests.values()))
        filters = random.choice([{"running_only": True}, {"vm": flow["vm"]}, {"vm": flow["vm"], "outcome": random.choice(["denied", "dropped", "no_loss"])}])
        start_time, traces, page_token = time.time(), [], ""
        for _ in range(500):
            event, response = self.call("ListTraces", {**filters, "page_size": 100, "page_token": page_token}, 2)
            self.write_event("other", **event, method="ListTraces")
            if event["code"] == "ok":
                traces += [{"id": trace["id"], "has_verdict": "verdict" in trace} for trace in response.get("traces", [])]
                if not (page_token := response.get("next_page_token")):
                    return self.write_event("listing", filters=filters, start=start_time, end=time.time(), traces=traces, omitted=response.get("omitted_trace_count"))

    def list_incidents(self):
        event, response = self.call("ListIncidents", {"limit": 1000}, 3)
        self.write_event("incidents", **event, counts={incident["site"]["switch_id"] + " " + incident["site"]["drop"]["reason"]: incident["trace_count"]
                                                       for incident in response.get("incidents", []) if incident.get("site", {}).get("kind") == "at_hop"})

    def follow_verdicts(self, name, filters, max_message_count, max_pause):
        token = ""
        while not self.stop_streams.is_set():
            server, previous_time, limit = random.choice(self.cluster.servers), time.time(), random.randint(1, max_message_count)
            for index, message in enumerate(read_stream(self.cluster, server, "TraceService/WatchVerdicts", {**filters, "resume_token": token}, 4)):
                self.write_event("stream", name=name, filters=filters, server=server, start=previous_time, end=(previous_time := time.time()), code=message.get("end"),
                                 is_first=index == 0, traces=[summarize_trace(trace) for trace in message.get("traces", [])], omitted=int(message.get("omitted_trace_count", 0)))
                token = message.get("resume_token", token)
                if index >= limit and not self.stop.is_set() or self.stop_streams.is_set():
                    break
            self.stop.wait(random.uniform(0, max_pause))
            time.sleep(0.05)

    def build_nic(self, vm, name, value):
        return {"vm": vm, "name": name, "switch_id": "host-1", "network_id": "live", "addresses": [encode_value(value)], "source": "live"}

    def read_register(self, vm):
        event, response = self.call("GetVM", {"vm": vm}, random.choice([0.5, 6]), service="InventoryService")
        values = [decode_value(nic) for nic in response.get("nics", [])]
        self.write_event("register_read", **event, vm=vm, values=values)
        return values

    def write_register(self, vm, expected_value):
        value, request = next(self.numbers), {}
        if expected_value is not None:
            request["expected_nics"] = [self.build_nic(vm, "a", expected_value)]
        request["put"] = {"nics": [self.build_nic(vm, name, value) for name in "ab"]}
        event, _ = self.call("UpdateInventory", request, random.choice([0.5, 7, 7]), service="InventoryService")
        self.write_event("register_write", **event, vm=vm, value=value, expected=expected_value)

    def swap_register(self):
        if values := self.read_register(vm := f"swap-{random.randrange(REGISTER_COUNT)}"):
            self.write_register(vm, values[0])

    def overwrite_register(self, vm):
        self.write_register(vm, None)
        self.read_register(vm)

    def import_inventory(self):
        value, path, start_time = next(self.numbers), self.cluster.directory / "import.jsonl", time.time()
        entries = [{"kind": "switch", "id": "imported", "agent_address": "127.0.0.1:9"}, {"kind": "network", "id": "imported", "tenant": "imported"}] + [
            {"kind": "nic", "vm": f"imported-{index}", "name": "a", "switch_id": "imported", "network_id": "imported", "addresses": [encode_value((index << 40) + value)]}
            for index in range(IMPORTED_NIC_COUNT)]
        path.write_text("".join(json.dumps(entry) + "\n" for entry in entries))
        result = self.cluster.run_cli("inventory", "import", str(path), "--source", "imported", "--retry-timeout", "3s")
        self.write_event("register_write", vm="imported-0", value=value, expected=None, start=start_time, end=time.time(), server="cli",
                         code="ok" if result.returncode == 0 else "unavailable", message=result.stderr[-300:])
        self.read_register("imported-0") if self.has_imported or result.returncode == 0 else None
        self.has_imported |= result.returncode == 0
        messages = list(read_stream(self.cluster, random.choice(self.cluster.servers), "InventoryService/ExportInventory", {}, 6))
        if messages[-1]["end"] == "ok":
            nics = [nic for message in messages[:-1] for nic in message.get("entries", {}).get("nics", [])]
            imported = [decode_value(nic) % (1 << 40) for nic in nics if nic.get("source") == "imported"]
            self.write_event("export", imported_count=len(imported), imported_value_count=len(set(imported)), live_count=sum(nic.get("source") == "live" for nic in nics))

    def repeat(self, action, interval, *arguments):
        while not self.stop.wait(random.expovariate(1 / interval)):
            try:
                action(*arguments)
            except Exception:
                self.write_event("client_error", error=traceback.format_exc())

    def inject_fault(self, name):
        duration = random.choice([1, 3, 6, 12])
        definition = random.choice(FAULTS[name]).format(duration=duration, role=random.choice(["leader", "leader", "follower"]), delay=random.choice([80, 300, 1200, 4000]))
        start_time = time.time()
        try:
            output = self.cluster.run_lab_command("fault", "inject", *definition.split(" "))
        except HarnessError as error:
            return self.write_event("failed_fault", error=str(error))
        time.sleep(12 if "old_disk" in definition or definition.startswith("restart") else int(definition.split("duration=")[1][:-1]))
        self.write_event("fault", definition=definition, start=start_time, end=time.time(), output=output)
        time.sleep(self.arguments.fault_gap)

    def run(self, receiver):
        cluster, rate, self.has_imported = self.cluster, self.arguments.rate, False
        registers = [f"{kind}-{index}" for kind in ("swap", "blind") for index in range(REGISTER_COUNT)]
        cluster.put_inventory(networks=[{"id": "live", "tenant": "live", "source": "live"}], nics=[self.build_nic(vm, name, 0) for vm in registers for name in "ab"])
        tenant = cluster.call("GetVM", {"vm": cluster.requests["flow-0"]["vm"]}, service="InventoryService")["tenant"]
        self.write_event("setup", arguments=vars(self.arguments), register_count=len(registers), imported_count=IMPORTED_NIC_COUNT, time=time.time())
        streams = [threading.Thread(target=self.follow_verdicts, args=arguments) for arguments in [
            ("steady", {}, 10**6, 0), ("short", {"own_only": True}, 5, 0.3), ("paused", {}, 30, 25), ("tenant", {"tenant": tenant}, 10, 8)]]
        for thread in streams:
            thread.start()
        time.sleep(3)
        actions = [(self.submit_trace, 16 / rate)] * 16 + [(self.read_trace, 0.06)] * 6 + [(self.watch_trace, 0.5)] * 2 + [(self.list_traces, 1), (self.list_incidents, 1)]
        actions += [(self.swap_register, 0.1)] * 8 + [(self.overwrite_register, 0.15, f"blind-{index}") for index in range(REGISTER_COUNT)] + [(self.import_inventory, 6)]
        actions += [(self.inject_fault, 1.5, name) for name in self.arguments.faults if name != "none"]
        threads = [threading.Thread(target=self.repeat, args=action) for action in actions]
        for thread in threads:
            thread.start()
        time.sleep(self.arguments.duration)
        self.stop.set()
        for thread in threads:
            thread.join()
        self.executor.shutdown()
        deadline = time.time() + 100
        while cluster.call("ListTraces", {"running_only": True}).get("traces") and time.time() < deadline:
            time.sleep(1)
        time.sleep(15)
        self.stop_streams.set()
        for thread in streams:
            thread.join()
        for server in cluster.servers:
            page_token, traces = "", []
            while page_token is not None:
                event, response = self.call("ListTraces", {"page_size": 1000, "page_token": page_token}, 20, server)
                traces += [{**summarize_trace(trace), "vm": trace["request"]["vm"], "tenant": trace["tenant"], "deadline": trace["request"]["deadline"], "has_wording": "wording" in trace,
                            **{name: trace.get(name) for name in ("submit_time", "verdict_time", "summary")}, "outcome": trace.get("verdict", {}).get("outcome"),
                            "reason": trace.get("verdict", {}).get("reason"), "sites": sorted({
                                site["switch_id"] + " " + site["drop"]["reason"] for direction in trace.get("verdict", {}).get("directions", [])
                                for site in direction.get("loss_sites", []) if site["kind"] == "at_hop"})} for trace in response.get("traces", [])]
                page_token = response.get("next_page_token")
            self.write_event("final", **event, traces=traces)
        for vm in registers:
            self.read_register(vm)
        for request in list(receiver.requests):
            body = request.pop("body")
            self.write_event("webhook", **request, type=body["type"], trace="trace" in body and summarize_trace(body["trace"]), incident=body.get("incident"), omitted=body.get("omitted_trace_count"))
        self.write_event("status", status=cluster.call("GetStatus", {}), crashes=[line for path in cluster.lab_directory.rglob("*.log") for line in path.open(errors="replace")
                                                                                  if line.startswith(("panic:", "fatal error:"))])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_file")
    parser.add_argument("--duration", type=int, default=120, help="seconds of load")
    parser.add_argument("--rate", type=float, default=30, help="submissions a second")
    parser.add_argument("--faults", nargs="+", default=["minority"], choices=FAULTS, help="one thread of faults for each word")
    parser.add_argument("--fault-gap", type=float, default=5, help="seconds after each fault")
    parser.add_argument("--controller-count", type=int, default=3)
    parser.add_argument("--attachment-period", default="4s")
    parser.add_argument("--uses-bucket", action="store_true")
    parser.add_argument("--controller-argument", action="append", default=[])
    arguments = parser.parse_args()
    flows = [{"name": f"flow-{index}", "tenant": f"tenant-{index % 4}", "path": [f"host-{index + 1}", f"router-{index % 5 + 1}", f"host-{index + 21}"], "traffic": {"packets_per_second": 100},
              "faults": [{**fault, "hop": 1}] if (fault := LOSS_FAULTS[index % 5]) else []} for index in range(15)]
    flows.append({"name": "idle", "path": ["host-50", "host-51"], "traffic": {"pattern": "idle"}})
    receiver = WebhookReceiver(lambda path, _: (503 if path == "/flaky" and random.random() < 0.01 else 200, {}))
    cluster = Cluster(build_scenario(flows, arguments.controller_count, 3, attachment_period=arguments.attachment_period, uses_bucket=arguments.uses_bucket))
    webhook_file = receiver.write_configuration(cluster.directory, {"all": {}, "flaky": {"outcomes": ["denied"]}})
    cluster.scenario["cluster"]["controller_arguments"] = [f"--webhook-file={webhook_file}", *arguments.controller_argument]
    with cluster, open(arguments.output_file, "w") as output:
        Load(cluster, output, arguments).run(receiver)


if __name__ == "__main__":
    main()
