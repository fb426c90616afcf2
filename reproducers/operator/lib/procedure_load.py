#!/usr/bin/env python3
"""Runs the documented procedures one after another under client load, and checks every acknowledged write after each.

The arguments are names of PROCEDURES. The first may be upgrade=DIRECTORY, with the programs of the release to start from."""

import collections
import json
import random
import shutil
import signal
import sys
import threading
import time
import uuid

from harness import Deployment, format_outcome, log

EXPECTED_OUTCOMES = {"healthy": "no_loss", "dropped": "dropped", "denied": "denied"}
STABLE_FIELDS = ("id", "request", "submit_time", "submitter", "tenant", "verdict", "verdict_time", "summary", "next_step", "lead", "wording")


class Load:
    def __init__(self, deployment):
        self.deployment, self.names, self.last_number = deployment, ["ctl-1", "ctl-2", "ctl-3"], 3
        self.records, self.acknowledged_vms, self.violations = {}, set(), collections.defaultdict(list)
        self.stop, self.threads, self.bucket_arguments = threading.Event(), [], []

    def call(self, method, request, **options):
        deadline = time.monotonic() + 90
        while True:
            status, response = self.deployment.call_api(random.choice(self.names), method, request, **options)
            if status not in (0, 429, 503) or time.monotonic() > deadline:
                return status, response
            time.sleep(0.2)

    def check(self, name, holds, detail):
        if not holds:
            self.violations[name].append(detail)
        return holds

    def run_client(self):
        while not self.stop.wait(random.random()):
            flow, key = random.choice(list(EXPECTED_OUTCOMES)), uuid.uuid4().hex
            body = {"idempotency_key": key, "request": {**self.deployment.requests[flow], "packet_cap": 60, "marks_per_second": 15, "note": f"{flow} n{key}"}}
            status, response = self.call("CreateTrace", body)
            if not self.check("submission", status == 200, response):
                continue
            trace_id, start_time = response["trace"]["id"], time.monotonic()
            while status == 200 and "verdict" not in response["trace"] and time.monotonic() < start_time + 60:
                status, response = self.call("GetTrace", {"id": trace_id, "wait": "5s"})
            if self.check("verdict within 60 s", "verdict" in response.get("trace", {}), (trace_id, status, response)):
                trace = response["trace"]
                self.check("outcome", trace["verdict"]["outcome"] == EXPECTED_OUTCOMES[flow], (flow, format_outcome(trace), trace["summary"]))
                self.records[trace_id] = (body, trace)

    def run_inventory_writer(self):
        template = self.call("GetVM", {"vm": self.deployment.requests["healthy"]["vm"]}, service="InventoryService")[1]["nics"][0]
        while not self.stop.wait(0.2):
            nic = {**template, "vm": uuid.uuid4().hex, "addresses": [f"10.200.{random.randrange(256)}.{random.randrange(256)}"], "public_addresses": []}
            status, response = self.call("UpdateInventory", {"put": {"nics": [nic]}}, service="InventoryService")
            if self.check("update", status == 200, response):
                self.acknowledged_vms.add(nic["vm"])

    def start_clients(self):
        self.stop.clear()
        self.threads = [threading.Thread(target=target, daemon=True) for target in [self.run_client] * 8 + [self.run_inventory_writer]]
        for thread in self.threads:
            thread.start()
        time.sleep(3)

    def stop_clients(self):
        self.stop.set()
        for thread in self.threads:
            thread.join()

    def run_command(self, *arguments, **options):
        result = self.deployment.run_command(*arguments, servers=self.names, check=False, **options)
        self.check("command", result.returncode == 0, (arguments, result.stderr))
        return result.stdout

    def verify_records(self):
        listed, page_token = {}, ""
        while page_token is not None:
            page = self.call("ListTraces", {"page_token": page_token})[1]
            listed.update({trace["id"]: trace for trace in page.get("traces", [])})
            page_token = page.get("next_page_token")
        self.check("the list has exactly the acknowledged traces", set(listed) == set(self.records), set(listed) ^ set(self.records))
        for trace_id, (body, expected) in self.records.items():
            views = {"list": listed.get(trace_id, {})}
            if random.random() < 60 / len(self.records):
                views.update(get=self.call("GetTrace", {"id": trace_id})[1].get("trace", {}), repeat=self.call("CreateTrace", body)[1].get("trace", {}),
                             search=(self.call("ListTraces", {"note": expected["request"]["note"]})[1].get("traces") or [{}])[0])
            for name, trace in views.items():
                changed = [field for field in STABLE_FIELDS if trace.get(field) != expected.get(field)]
                self.check(f"{name} is unchanged", not changed, (trace_id, changed))
        for trace_id in random.sample(list(self.records), min(4, len(self.records))):
            (self.deployment.directory / "export.json").write_text(self.run_command("get", trace_id, "-o", "json"))
            result = self.deployment.run_command("verify", "export.json", check=False)
            self.check("verify", result.returncode == 0, result.stdout + result.stderr)
        expected_count = sum(trace["verdict"]["outcome"] in ("dropped", "denied") for _, trace in self.records.values())
        for name in self.names:
            incidents = self.deployment.call_with_retries([name], "ListIncidents", {})[1].get("incidents", [])
            self.check("incidents", sum(incident["trace_count"] for incident in incidents) == expected_count, (name, expected_count, incidents))
        vms = {json.loads(line).get("vm") for line in self.run_command("inventory", "export", "-o", "json").splitlines()}
        self.check("inventory", self.acknowledged_vms <= vms, self.acknowledged_vms - vms)

    def restart_node(self, name):
        self.deployment.stop_process(name, signal.SIGTERM)
        self.deployment.start_again(name)
        self.deployment.wait_until_ready(name)

    def set_initial_cluster(self, names):
        for name in self.names:
            command_line = self.deployment.command_lines[name]
            command_line[command_line.index("--initial-cluster") + 1] = ",".join(f"{member}={self.deployment.get_address(member, 'peer')}" for member in names)

    def upgrade_nodes(self):
        for name in [*self.names, "col-1"]:
            self.deployment.command_lines[name][0] = self.deployment.binary_directory / "hoptrace"
            self.restart_node(name)
            time.sleep(3)

    def add_member(self):
        self.last_number += 1
        name = f"ctl-{self.last_number}"
        self.deployment.add_controller(name, self.names)
        self.names = [*self.names, name]

    def remove_member(self):
        name = next(member["name"] for member in self.call("GetStatus", {})[1]["controllers"] if member.get("leader"))
        self.run_command("member", "remove", name)
        self.names = [other for other in self.names if other != name]
        self.deployment.stop_process(name, signal.SIGTERM)
        if len(self.names) == 1:
            self.set_initial_cluster(self.names)

    def add_absent_member(self):
        self.run_command("member", "add", "ctl-absent", self.deployment.get_address("ctl-absent", "peer"))

    def remove_absent_member(self):
        self.run_command("member", "remove", "ctl-absent")

    def restart_controllers(self):
        for name in self.names:
            self.restart_node(name)

    def readd_member(self, changes_address=False):
        """Removes a stopped controller, and adds it again with its old disk."""
        name = random.choice(self.names)
        self.deployment.stop_process(name)
        self.names = [other for other in self.names if other != name]
        self.run_command("member", "remove", name)
        if changes_address:
            self.deployment.hosts[uuid.uuid4().hex] = self.deployment.hosts.pop(name)
            shutil.rmtree(self.deployment.directory / name)
        self.run_command("member", "add", name, self.deployment.get_address(name, "peer"))
        self.deployment.start_controller(name, [*self.names, name], *self.bucket_arguments)
        self.deployment.wait_until_ready(name)
        self.names = [*self.names, name]

    def move_member(self):
        self.readd_member(changes_address=True)

    def reissue_certificates(self):
        """Revokes the key of each node in turn, and gives the node a new one."""
        for name in ["col-1", *self.names]:
            self.deployment.run_command("certs", "revoke", "--ca-directory", self.deployment.authority, name)
            for other in ["col-1", *self.names]:
                shutil.copy(self.deployment.authority / "ca.pem", self.deployment.directory / other)
            time.sleep(3)
            shutil.rmtree(self.deployment.directory / name)
            self.deployment.issue_certificate("collector" if name == "col-1" else "controller", name)
            self.restart_node(name)

    def expire_certificates(self):
        self.stop_clients()
        self.deployment.run_command("certs", "renew", "--ca-directory", self.deployment.authority, "--validity", "5s", *self.names, "col-1")
        time.sleep(12)
        self.renew_certificates()
        time.sleep(2)
        self.start_clients()

    def move_to_bucket(self):
        self.bucket_arguments = self.deployment.start_minio()
        for name in self.names:
            self.deployment.command_lines[name] += self.bucket_arguments
        self.restart_all()

    def import_fleet(self):
        """The clients' switches then share the inventory with 40,000 others, and 300,000 VMs."""
        lines = [f"switch,hv-{index},127.1.{index >> 8}.{index & 255}:7444\nnetwork,net-{index},,tenant-{index}\n" for index in range(40_000)]
        lines += [f"nic,,,,guest-{index},eth0,hv-{index % 40_000},net-{index % 40_000},10.0.0.{2 + index // 40_000}\n" for index in range(300_000)]
        (self.deployment.directory / "fleet.csv").write_text("kind,id,agent_address,tenant,vm,name,switch_id,network_id,addresses\n" + "".join(lines))
        self.run_command("inventory", "import", "fleet.csv", "--source", "fleet")

    def replace_disks(self):
        for name in self.names:
            self.deployment.stop_process(name)
            self.deployment.erase_data_directory(name)
            self.deployment.start_again(name)
            self.deployment.wait_until_ready(name)

    def renew_certificates(self):
        self.deployment.run_command("certs", "renew", "--ca-directory", self.deployment.authority, *self.names, "col-1")

    def restart_all(self):
        for name in self.names:
            self.deployment.stop_process(name)
        for name in self.names:
            self.deployment.start_again(name)
        self.deployment.wait_until_ready(*self.names)

    def restore_backup(self):
        self.stop_clients()
        self.run_command("backup", "cluster.backup")
        self.set_initial_cluster(self.names)
        for name in self.names:
            self.deployment.stop_process(name, signal.SIGTERM)
        keeps_segments = random.random() < 0.5
        for name in self.names:
            self.deployment.erase_data_directory(name, keeps_segments)
            self.deployment.start_again(name)
        self.deployment.initialize_cluster(self.names[0])
        self.run_command("restore", "cluster.backup")
        self.start_clients()


PROCEDURES = {"upgrade": Load.upgrade_nodes, "add": Load.add_member, "remove": Load.remove_member, "disks": Load.replace_disks,
              "renew": Load.renew_certificates, "crash": Load.restart_all, "restore": Load.restore_backup,
              "add-absent": Load.add_absent_member, "remove-absent": Load.remove_absent_member, "restart": Load.restart_controllers, "readd": Load.readd_member,
              "move": Load.move_member, "reissue": Load.reissue_certificates, "expire": Load.expire_certificates, "bucket": Load.move_to_bucket,
              "fleet": Load.import_fleet}


def main():
    violation_count = 0
    with Deployment(reuses_connections=True) as deployment:
        load, old_directory = Load(deployment), sys.argv[1].partition("=")[2] or None
        for name in load.names:
            deployment.start_controller(name, load.names, binary_directory=old_directory)
        deployment.initialize_cluster(load.names[0])
        deployment.start_collector("col-1", load.names, old_directory)
        deployment.wait_until_ready(*load.names, "col-1")
        load.run_command("inventory", "import", deployment.inventory_file)
        for argument in sys.argv[1:]:
            load.start_clients()
            for name in argument.partition("=")[0].split("+"):
                PROCEDURES[name](load)
            time.sleep(2)
            load.stop_clients()
            load.verify_records()
            log(argument, load.names, len(load.records), "traces", len(load.acknowledged_vms), "updates")
            for name, details in load.violations.items():
                log("FAIL", name, len(details), str(details[:2])[:900])
                violation_count += len(details)
            load.violations.clear()
    return int(violation_count > 0)


if __name__ == "__main__":
    sys.exit(main())
