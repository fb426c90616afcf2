#!/usr/bin/env python3
"""Changes NICs beside imports and faults. After each acknowledged change, every kind of read must show it. Exits 1 on a violation."""

import collections
import concurrent.futures
import json
import random
import sys
import threading
import time

from cluster import Cluster, HarnessError, build_scenario
from store_load import FAULTS
from streams import read_stream

DURATION, WRITER_COUNT, SWITCH_COUNT = int(sys.argv[1]), 10, 8
counts, violations = collections.Counter(), []


def check(name, holds, *detail):
    counts[name] += 1
    if not holds:
        violations.append((name, detail))
        print("FAIL", name, str(detail)[:700], flush=True)


def call(cluster, method, request, service="InventoryService"):
    """Returns the first definite answer, and whether an attempt was indeterminate."""
    for attempt in range(300):
        status, response = cluster.call_server(random.choice(cluster.servers), method, request, random.choice([1, 6]), service)
        if status not in (0, 429, 503):
            return status, response, attempt > 0
        time.sleep(0.1)
    raise HarnessError(f"{method} got no answer")


def check_reads(cluster, writer, key, old, new, tenant):
    status, response, _ = call(cluster, "GetVM", {"vm": key[0]})
    check("GetVM", next((nic for nic in response.get("nics", []) if nic["name"] == key[1]), None) == new, response, new)
    for switch_id in {nic["switch_id"] for nic in (old, new) if nic}:
        listed = [(entry.get("tenant"), nic) for entry in call(cluster, "ListSwitchTenants", {"switch_id": switch_id})[1].get("tenants", []) for nic in entry.get("nics", []) if (nic["vm"], nic["name"]) == key]
        check("ListSwitchTenants", listed == ([(tenant, new)] if new and new["switch_id"] == switch_id else []), listed, new, tenant)
    if new and random.random() < 0.4:
        lookup = random.choice([{"tenant": tenant}, {"network": new["network_id"]}])
        status, response, _ = call(cluster, "CreateTrace", {"request": {**lookup, "deadline": "1s", "flow": {
            "protocol": "udp", "source_address": new["addresses"][0], "destination_address": "198.51.100.1"}}}, "TraceService")
        check("lookup by address", status == 200 and response["trace"]["request"]["vm"] == key[0], response, new, lookup)


def run_writer(cluster, writer, stop):
    nics, source, tenant = {}, f"source-{writer % 3}", f"tenant-{writer}-0"
    for count in range(1, 60000):
        if stop.is_set():
            return nics
        key = (f"vm-{writer}-{random.randrange(30)}", random.choice("ab"))
        name, old = {"vm": key[0], "name": key[1]}, nics.get(key)
        new = None if old and random.random() < 0.3 else {
            **name, "switch_id": f"switch-{random.randrange(SWITCH_COUNT)}", "network_id": f"network-{writer}", "addresses": [f"10.{writer}.{count >> 8}.{count & 255}"], "source": source}
        request = {"expected_nics": [old or name], **({"put": {"nics": [new]}} if new else {"remove": {"nics": [name]}})}
        if new and random.random() < 0.2:
            tenant = f"tenant-{writer}-{count}"
            request["put"]["networks"] = [{"id": f"network-{writer}", "tenant": tenant, "source": source}]
        status, response, is_repeated = call(cluster, "UpdateInventory", request)
        check("UpdateInventory", status == 200 or status == 409 and is_repeated, request, response)
        nics[key] = new
        check_reads(cluster, writer, key, old, new, tenant)


def run_imports(cluster, source, stop):
    while not stop.wait(random.uniform(0, 3)):
        (path := cluster.directory / f"{source}.csv").write_text(f"kind,id,agent_address,tenant,vm,name,switch_id,network_id,addresses\nswitch,{source},127.0.0.1:9\nnetwork,{source},,{source}\n" + "".join(
            f"nic,,,,vm-{index % WRITER_COUNT}-{index // WRITER_COUNT},{source},{source},{source},10.200.{index >> 8}.{index & 255}\n" for index in random.sample(range(5000), 3000)))
        counts[f"import with exit code {cluster.run_cli('inventory', 'import', str(path), '--source', source, '--allow-removal').returncode}"] += 1


def run_faults(cluster, stop):
    while sys.argv[2:] and not stop.wait(random.uniform(2, 6)):
        duration = random.choice([1, 3, 6])
        cluster.inject_fault(random.choice([fault for fault in FAULTS[sys.argv[2]] if "duration={" in fault]).format(duration=duration, role=random.choice(["leader", "follower"]), delay=300))
        counts["faults"] += 1
        time.sleep(duration)


def main():
    with Cluster(build_scenario([{"name": "web", "path": ["host-1", "host-2"]}], controller_count=3, attachment_period="1s")) as cluster, concurrent.futures.ThreadPoolExecutor(20) as executor:
        cluster.put_inventory(switches=[{"id": f"switch-{index}", "agent_address": "127.0.0.1:9", "source": "switches"} for index in range(SWITCH_COUNT)],
                              networks=[{"id": f"network-{writer}", "tenant": f"tenant-{writer}-0", "source": f"source-{writer % 3}"} for writer in range(WRITER_COUNT)])
        stop = threading.Event()
        writers = [executor.submit(run_writer, cluster, writer, stop) for writer in range(WRITER_COUNT)]
        others = [executor.submit(run_faults, cluster, stop), *(executor.submit(run_imports, cluster, source, stop) for source in ("east", "west"))]
        try:
            time.sleep(DURATION)
        finally:
            stop.set()
        expected = {key: nic for writer in writers for key, nic in writer.result().items() if nic}
        for future in others:
            future.result()
        time.sleep(5)
        for server in cluster.servers:
            nics = [nic for message in read_stream(cluster, server, "InventoryService/ExportInventory", {}, 10) for nic in message.get("entries", {}).get("nics", [])]
            check("export", {(nic["vm"], nic["name"]): nic for nic in nics if nic.get("source", "").startswith("source-")} == expected and len(nics) == len({json.dumps(nic) for nic in nics}), server)
            status = cluster.call_server(server, "GetStatus", {})[1]
            check("vm_count", int(status["vm_count"]) == len({nic["vm"] for nic in nics}), status["vm_count"], len({nic["vm"] for nic in nics}))
        for key, nic in expected.items():
            status, response, _ = call(cluster, "CreateTrace", {"request": {"network": nic["network_id"], "deadline": "1s", "flow": {
                "protocol": "udp", "source_address": nic["addresses"][0], "destination_address": "198.51.100.1"}}}, "TraceService")
            check("final lookup by address", status == 200 and response["trace"]["request"]["vm"] == key[0], response, nic)
    print(dict(counts), len(violations), "violations")
    return int(bool(violations))


if __name__ == "__main__":
    sys.exit(main())
