"""Vague tickets, drop histories, the inventory by switch, webhooks and a token that is limited to tenants, while nodes and switches fail."""

import concurrent.futures
import contextlib
import itertools
import json
import pathlib
import random
import threading
import time

from . import network
from .api import Client
from .bulkrun import VerdictStream
from .faultrun import FAULT_FREE_DURATION, inject_faults
from .guards import TRACE_SERVICE, record_expectation
from .lab import Lab, wait_until
from .record import Json, RecordWriter
from .tunnelcapture import record_captures
from .upgraderun import run_command
from .webhooks import STALLED_NAME, WebhookReceiver
from .workload import RequestMix, Workload, record_drops, record_final_state

FLOW_COUNT, TRACES_PER_SECOND, POLL_INTERVAL = 28, 6, 0.1
MIX = RequestMix(packet_caps=(20, 40, 90), mark_rates=(20, 40), deadlines=(25, 45), skew=0.3)
# A failed request is repeated within a minute.
DELIVERY_TIMEOUT, DESTINATION_OUTAGE_DURATION, INCIDENT_DELAY = 75, 14, 5
# Each controller is killed, so the one that delivers is too. The destinations' outage begins at the second list, so that events wait when all crash.
NODE_FAULTS = [("kill controller=controller-1 duration=9s", 12), ("kill controller=controller-2 collector=busiest duration=9s", 12),
               ("kill controller=controller-3 duration=9s", 12), ("pause controller=leader duration=8s", 11)]
CRASH_FAULTS = [("partition controller=leader duration=6s", 8), ("kill controller=all duration=2s", 12), ("empty_disk controller=follower duration=1s", 15)]
SWITCH_FAULT_KINDS = ("restart", "stop_agent duration=5s", "partition duration=6s", "kill duration=3s")
SWITCH_FAULT_INTERVAL = 9


def build_vague_request(flow: Json, request: Json) -> Json:
    """request has both addresses of flow."""
    lone_address = request["flow"]["source_address" if flow["variant"] == "private-address" else "destination_address"]
    any_flow = {"flow": {"protocol": "any", "destination_address": lone_address}}
    return {"whole-nic": {"vm": request["vm"]}, "private-address": {"tenant": flow["name"], **any_flow}, "public-address": any_flow,
            "vm-and-address": {"vm": request["vm"], **any_flow}}[flow["variant"]]


def list_switch_faults(flows: list[Json]) -> list[tuple[str, float]]:
    """Returns faults of switches that drop packets."""
    switch_ids = sorted({flow["path"][fault["hop"]]["switch"] for flow in flows for fault in flow["faults"] if fault["kind"] in ("acl_deny", "logged_drop")})
    return [(f"{kind} switch={switch_id}", SWITCH_FAULT_INTERVAL) for kind, switch_id in zip(SWITCH_FAULT_KINDS * 2, switch_ids)]


class Fleet:
    """The inventory as this run has written it. The portal's token is limited to tenants."""

    def __init__(self, admin: Client, portal: Client, entries: list[Json]) -> None:
        self._admin, self._portal = admin, portal
        self._networks = {entry["id"]: entry for entry in entries if entry["kind"] == "network"}
        self._switch_ids = [entry["id"] for entry in entries if entry["kind"] == "switch"]
        self.nics = [entry for entry in entries if entry["kind"] == "nic"]
        self._added_nics: dict[str, Json] = {}

    def get_tenant(self, nic: Json) -> str:
        return str(self._networks[nic["network_id"]]["tenant"])

    def list_foreign_names(self) -> list[str]:
        return [name for nic in self.nics if self.get_tenant(nic) not in self._portal.tenants
                for name in (self.get_tenant(nic), nic["vm"], nic["network_id"], *nic.get("public_addresses", []))]

    def poll_drops(self, stop: threading.Event) -> None:
        while not stop.wait(POLL_INTERVAL):
            nic = random.choice(self.nics)
            record_drops(self._admin, random.choice([{"vm": nic["vm"]}, {"switch_id": random.choice(self._switch_ids)}]))
            if self.get_tenant(nic) in self._portal.tenants:
                record_drops(self._portal, {"vm": nic["vm"]})

    def move_nics(self, stop: threading.Event) -> None:
        """Adds and moves NICs, and lists the tenants of their switches after each. expected_nics keeps a late attempt from undoing a later one."""
        for number in itertools.count():
            if stop.wait(POLL_INTERVAL):
                return
            vm, template = f"vm-added-{random.randint(0, number // 3)}", random.choice(self.nics)
            old = self._added_nics.get(vm, {"vm": vm, "name": "eth0"})
            new = {**old, "switch_id": template["switch_id"], "network_id": template["network_id"], "addresses": [f"10.99.{number // 256}.{number % 256}"]}
            status, _ = self._admin.call_with_retries("UpdateInventory", {"put": {"nics": [new]}, "expected_nics": [old]}, service="InventoryService")
            record_expectation(self._admin.record, f"the update of {vm} succeeds, or an earlier attempt has", status in (200, 409), True)
            self._added_nics[vm] = new
            for switch_id in (new["switch_id"], old.get("switch_id", random.choice(self._switch_ids))):
                self._compare_switch_tenants(random.choice([self._admin, self._portal]), switch_id)

    def transfer_nic(self, nic: Json) -> None:
        """Gives another tenant's nic, which has drops, to the portal."""
        network_id = next(network["id"] for network in self._networks.values() if network["tenant"] in self._portal.tenants)
        self._admin.update_inventory({"nics": [{**{name: nic[name] for name in ("vm", "name", "switch_id", "addresses")}, "network_id": network_id}]})
        # post records nothing, as the other checks take the NIC for its first tenant's.
        responses = [client.post(client.servers[0], TRACE_SERVICE + "ListDrops", json.dumps({"vm": nic["vm"]}).encode())[2]
                     for client in (self._admin, self._portal)]
        has_drops = ["series" in json.loads(response)["histories"][0] for response in responses]
        record_expectation(self._admin.record, "the admin and a NIC's new tenant see its earlier drops", has_drops, [True, False])

    def _compare_switch_tenants(self, client: Client, switch_id: str) -> None:
        status, response = client.call_with_retries("ListSwitchTenants", {"switch_id": switch_id}, service="InventoryService")
        actual = [[row["tenant"], name] for row in response.get("tenants", [])
                  for name in [nic["vm"] for nic in row.get("nics", [])] + row.get("routed_network_ids", [])]
        expected = [[self.get_tenant(nic), nic["vm"]] for nic in [*self.nics, *self._added_nics.values()]
                    if switch_id in (nic["switch_id"], *nic.get("gateway_ids", []))]
        expected += [[network["tenant"], network["id"]] for network in self._networks.values()
                     if switch_id in network.get("router_ids", []) + network.get("gateway_ids", [])]
        record_expectation(client.record, f"the tenants of {switch_id} for the tenants {client.tenants}", [status, sorted(actual)],
                           [200, sorted(row for row in expected if not client.tenants or row[0] in client.tenants)])


def exercise_portal(portal: Client, requests: dict[str, Json], vms: dict[str, str]) -> list[str]:
    """Submits each flow's request alone and in bulk, and reads its VM's drops. Returns the IDs of the new traces."""
    bodies = {name: {"idempotency_key": f"{name}#portal", "request": {**request, "note": f"{name}#portal", "packet_cap": 20}}
              for name, request in requests.items()}
    results, trace_ids = portal.call_with_retries("CreateTraces", {"requests": list(bodies.values())})[1]["results"], []
    for (name, body), result in zip(bodies.items(), results, strict=True):
        status, response = portal.call_with_retries("CreateTrace", body)
        actual = [result.get("error", {}).get("code"), status, portal.call_with_retries("ListDrops", {"vm": vms[name]})[0]]
        expected: list[object] = [None, 200, 200] if name in portal.tenants else ["invalid_argument", 400, 404]
        record_expectation(portal.record, f"the portal's requests for {name}", actual, expected)
        trace_ids += [response["trace"]["id"]] if status == 200 else []
    record_expectation(portal.record, "the portal reads a switch's drops", portal.call_with_retries("ListDrops", {"switch_id": "router-1"})[0], 403)
    return trace_ids


def inject_node_faults(lab: Lab, receiver: WebhookReceiver) -> None:
    inject_faults(lab, NODE_FAULTS)
    receiver.outage_end = time.time() + DESTINATION_OUTAGE_DURATION
    inject_faults(lab, CRASH_FAULTS)


def run_support(binary_directory: pathlib.Path, directory: pathlib.Path, seed: int) -> None:
    flows, start_time = network.generate_support_flows(seed, FLOW_COUNT), time.time()
    # The third flow's NIC is transferred to the portal in the end.
    tenants = sorted(random.Random(seed).sample([flow["name"] for flow in flows if flow is not flows[2]], FLOW_COUNT // 2))
    record = RecordWriter(directory / "record.jsonl.gz")
    receiver = WebhookReceiver(record, directory, [{"name": "all"}, {"name": "portal", "tenants": tenants}, {"name": STALLED_NAME},
                                                   {"name": "losses", "events": ["verdict"], "outcomes": ["denied", "dropped"]}])
    scenario = network.build_scenario(flows, [f"--webhook-file={receiver.path}"])
    with Lab(binary_directory, directory, scenario, record, ["--seed", str(seed), "--capture"]) as lab:
        binary, status, stop_pollers, stop_stream = binary_directory / "hoptrace", lab.get_status(), threading.Event(), threading.Event()
        token = run_command(binary, lab, "token", "create", "--token-file", lab.directory / "token-hashes", "--name", "portal", "--role", "tracer",
                            *(f"--tenant={tenant}" for tenant in tenants)).stdout.strip()
        portal = Client(lab.client.servers, lab.directory / "authority/ca.pem", token, record, tenants)
        fleet = Fleet(lab.client, portal, [json.loads(line) for line in run_command(binary, lab, "inventory", "export", "-o", "json").stdout.splitlines()])
        record.append("setup", run="support", flows=flows, status=status, start_time=start_time, foreign_names=fleet.list_foreign_names(),
                      ports={flow["name"]: [f"{nic['vm']}/{nic['name']}" for nic in fleet.nics if fleet.get_tenant(nic) == flow["name"]] for flow in flows})
        requests = {flow["name"]: build_vague_request(flow, status["requests"][flow["name"]]) for flow in flows}
        time.sleep(2)  # A controller reads the token file once a second.
        streams = [VerdictStream(lab.client, {}), VerdictStream(portal, {})]
        with concurrent.futures.ThreadPoolExecutor(len(streams) + 3) as executor:
            tasks = [*(executor.submit(stream.follow_verdicts, stop_stream) for stream in streams),
                     executor.submit(fleet.poll_drops, stop_pollers), executor.submit(fleet.move_nics, stop_pollers)]
            try:
                with Workload(lab.client, requests, TRACES_PER_SECOND, seed, mix=MIX) as workload:
                    time.sleep(2 * FAULT_FREE_DURATION)
                    tasks.append(executor.submit(inject_faults, lab, list_switch_faults(flows)))
                    inject_node_faults(lab, receiver)
                stop_pollers.set()
                portal_ids = exercise_portal(portal, requests, {name: request["vm"] for name, request in status["requests"].items()})
                trace_ids = [*workload.trace_ids, *portal_ids]
                record_final_state(lab, lab.client, trace_ids)
                record.append("grouped_incidents", **lab.client.call_with_retries("ListIncidents", {"limit": 1000, "group_by_cause": True})[1])
                portal.call_with_retries("ListIncidents", {"limit": 1000, "group_by_cause": True})
                with contextlib.suppress(TimeoutError):  # check_webhook_verdicts reports the missing traces.
                    wait_until(lambda: receiver.accepted_ids["all"].issuperset(trace_ids), DELIVERY_TIMEOUT, "the last verdict's webhook")
                time.sleep(INCIDENT_DELAY)
            finally:
                stop_pollers.set()
                stop_stream.set()
        for task in tasks:
            task.result()
        fleet.transfer_nic(next(nic for nic in fleet.nics if fleet.get_tenant(nic) == flows[2]["name"] and nic["switch_id"] == flows[2]["path"][-1]["switch"]))
    receiver.shutdown()
    record_captures(record, lab.directory, status, flows)
    record.close()
