"""A cluster that is set up with the commands of docs/install.md."""

import functools
import os
import pathlib
import subprocess
from typing import Self

from .api import Client
from .lab import COMMAND_TIMEOUT, START_TIMEOUT, fetch_text, wait_until
from .record import RecordWriter

# Node i listens on FIRST_PORT + PORT_STRIDE * i and the next ports, on the deployment's address.
FIRST_PORT, PORT_STRIDE = 7500, 10
PORT_OFFSETS = {"service": 0, "store": 1, "peer": 2, "metrics": 3}
ROLES = ("viewer", "tracer", "admin")


class Deployment:
    """A context manager that kills its nodes on exit."""

    def __init__(self, binary_directory: pathlib.Path, directory: pathlib.Path, authority: pathlib.Path, host: str) -> None:
        self.binary, self.directory, self.authority, self._host = binary_directory / "hoptrace", directory, authority, host
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._node_names: list[str] = []
        directory.mkdir()
        self.tokens = {role: self.create_token(role, role) for role in ROLES}

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for name in list(self.processes):
            self.kill_node(name)

    def run_command(self, *arguments: str | pathlib.Path, client: Client | None = None) -> subprocess.CompletedProcess[str]:
        environment = {"HOPTRACE_SERVER": ",".join(client.servers), "HOPTRACE_TOKEN": client.token} if client else {}
        return subprocess.run([self.binary, *arguments], capture_output=True, text=True, check=False,
                              timeout=COMMAND_TIMEOUT, env={**os.environ, **environment, "HOPTRACE_CA_FILE": str(self.authority / "ca.pem")})

    def create_token(self, name: str, role: str, *arguments: str) -> str:
        result = self.run_command("token", "create", "--token-file", self.directory / "tokens", "--name", name, "--role", role, *arguments)
        result.check_returncode()
        return result.stdout.strip()

    def issue_certificate(self, role: str, name: str, authority: pathlib.Path | None = None) -> pathlib.Path:
        """Returns the node's directory."""
        directory = self.directory / name
        if not directory.exists():
            self.run_command("certs", "issue", "--ca-directory", authority or self.authority, "--role", role, "--name", name,
                             *(["--host", self._host] if role == "controller" else []), "--output-directory", directory).check_returncode()
        return directory

    def get_address(self, name: str, listener: str) -> str:
        if name not in self._node_names:
            self._node_names.append(name)
        return f"{self._host}:{FIRST_PORT + PORT_STRIDE * self._node_names.index(name) + PORT_OFFSETS[listener]}"

    def create_client(self, names: list[str], role: str, record: RecordWriter) -> Client:
        return Client([self.get_address(name, "service") for name in names], self.authority / "ca.pem", self.tokens[role], record)

    def start_controller(self, name: str, member_names: list[str], *arguments: str | pathlib.Path) -> None:
        self._start_node("controller", name, "--data-directory", self.directory / f"{name}.data", "--token-file", self.directory / "tokens",
                         "--api-address", self.get_address(name, "service"), "--store-address", self.get_address(name, "store"),
                         "--initial-cluster", ",".join(f"{member}={self.get_address(member, 'peer')}" for member in member_names),
                         "--attachment-period", "15s", *arguments)

    def initialize_cluster(self, name: str) -> None:
        self.run_command("cluster", "init", "--certificate-directory", self.directory / name, self.get_address(name, "peer")).check_returncode()

    def start_collector(self, name: str, controller_names: list[str]) -> None:
        self._start_node("collector", name, "--listen-address", self.get_address(name, "service"),
                         "--store-endpoints", ",".join(self.get_address(controller, "store") for controller in controller_names))

    def _start_node(self, role: str, name: str, *arguments: str | pathlib.Path) -> None:
        self.start_process(name, self.binary, role, "--certificate-directory", self.issue_certificate(role, name),
                           "--metrics-address", self.get_address(name, "metrics"), *arguments)

    def start_process(self, name: str, *command: str | pathlib.Path) -> None:
        with (self.directory / f"{name}.log").open("a") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def wait_until_ready(self, *names: str) -> None:
        for name in names:
            wait_until(functools.partial(fetch_text, self.get_address(name, "metrics"), "/readyz"), START_TIMEOUT, f"the readiness of {name}")

    def kill_node(self, name: str) -> None:
        process = self.processes.pop(name)
        process.kill()
        process.wait()

    def list_listening_ports(self, name: str) -> list[int]:
        process = pathlib.Path("/proc", str(self.processes[name].pid))
        sockets = {os.path.realpath(link).rpartition("/")[2] for link in (process / "fd").iterdir()}
        rows = [line.split() for table in ("tcp", "tcp6") for line in (process / "net" / table).read_text().splitlines()[1:]]
        return sorted(int(row[1].split(":")[1], 16) for row in rows if row[3] == "0A" and f"socket:[{row[9]}]" in sockets)
