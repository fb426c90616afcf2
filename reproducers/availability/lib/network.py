"""Packet filters between the loopback addresses of a Deployment. Run it only in a private network namespace."""

import contextlib
import itertools
import subprocess

from harness import Deployment, HarnessError

LISTEN_PORTS = "{ 7379, 7380, 7440, 7443 }"
table_numbers = itertools.count()


def run_nft(script):
    result = subprocess.run(["nft", "-f", "-"], input=script, capture_output=True, text=True)
    if result.returncode:
        raise HarnessError(f"nft: {result.stderr}")


def format_rules(first_hosts, second_hosts, mode):
    """Returns the rules of mode for the packets between two lists of addresses."""
    first, second = ("{ " + ", ".join(hosts) + " }" for hosts in (first_hosts, second_hosts))
    forward, backward = f"ip saddr {first} ip daddr {second}", f"ip saddr {second} ip daddr {first}"
    both = [f"{pair} tcp {port} {LISTEN_PORTS}" for pair in (forward, backward) for port in ("dport", "sport")]
    return {
        "two_way": [f"{match} drop" for match in both],
        "outgoing": [f"{match} drop" for match in both[:2]],
        "reset": [f"{match} tcp flags & rst == 0 reject with tcp reset" for match in both],
        "large_out": [f"{match} meta length > 1400 drop" for match in both[:2]],
        "large_in": [f"{match} meta length > 1400 drop" for match in both[2:]],
    }[mode]


@contextlib.contextmanager
def apply_rules(rules):
    table = f"fault{next(table_numbers)}"
    run_nft(f"table ip {table} {{\n chain input {{\n type filter hook input priority 0;\n" + "\n".join(rules) + "\n}\n}\n")
    try:
        yield
    finally:
        run_nft(f"delete table ip {table}\n")


class FilteredDeployment(Deployment):
    """Gives each node its own --source-address, so that filters can tell the nodes apart."""

    def start_process(self, name, command_line, environment=None):
        if command_line[1] in ("controller", "collector") and "--source-address" not in command_line:
            command_line = [*command_line, "--source-address", self.get_host(name)]
        super().start_process(name, command_line, environment)

    def find_leader(self, names):
        for name in names:
            for member in self.call_api(name, "GetStatus", {}, timeout=1.5)[1].get("controllers", []):
                if member.get("leader"):
                    return member["name"]
        return None

    def cut(self, first_names, second_names, mode="two_way"):
        return apply_rules(format_rules(*([name if name[0].isdigit() else self.get_host(name) for name in names] for names in (first_names, second_names)), mode))
