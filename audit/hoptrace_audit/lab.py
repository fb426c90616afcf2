"""Runs `hoptrace-lab up` and injects faults through its command line."""

import json
import pathlib
import re
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable
from typing import Self

from .api import Client
from .record import Json, RecordWriter

START_TIMEOUT = 120
COMMAND_TIMEOUT = 120
# Captures the time of a collector's first membership after a start. It lists the running traces meanwhile.
COLLECTOR_START = re.compile(r'"msg":"starting".*?"time":"([^"]+)","level":"INFO","msg":"live collectors changed"', re.S)
# The stack of a panic, also of one that the node has contained and logged.
PANIC = re.compile(r"^(?:panic|fatal error): .*|^.*goroutine \d+ \[running\].*", re.M)


def wait_until(get_result: Callable[[], object], timeout: float, description: str) -> None:
    deadline = time.monotonic() + timeout
    while not get_result():
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description} did not happen within {timeout} s")
        time.sleep(0.1)


def fetch_text(address: str, path: str) -> str:
    """Returns the body of path on a metrics address, or "" unless the status is 200."""
    try:
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://{address}{path}", timeout=2) as response:
            return str(response.read(), "utf-8")
    except OSError:
        return ""


class Lab:
    """A context manager. The lab keeps its files in directory/lab."""

    def __init__(self, binary_directory: pathlib.Path, directory: pathlib.Path, scenario: Json, record: RecordWriter,
                 arguments: list[str | pathlib.Path]) -> None:
        self.binary_directory, self.record = binary_directory, record
        self.directory = directory / "lab"
        scenario_path = directory / "scenario.yaml"
        scenario_path.write_text(json.dumps(scenario, indent=1))
        self._log_path = directory / "up.log"
        with self._log_path.open("w") as log:
            self.process = subprocess.Popen(
                [binary_directory / "hoptrace-lab", "up", scenario_path, "--work-directory", self.directory, *arguments],
                stdout=log, stderr=log)

    def __enter__(self) -> Self:
        try:
            wait_until(lambda: self.process.poll() is not None or "Ctrl-C" in self._log_path.read_text(), START_TIMEOUT, "the lab's start")
            if self.process.poll() is not None:
                raise RuntimeError(f"hoptrace-lab up failed: {self._log_path.read_text()}")
        except BaseException:
            self.process.kill()
            raise
        servers = re.findall(r"HOPTRACE_SERVER=(\S+)", self._log_path.read_text())[0].split(",")
        self.client = Client(servers, self.directory / "authority/ca.pem", (self.directory / "token").read_text().strip(), self.record)
        return self

    def __exit__(self, *_: object) -> None:
        self.process.send_signal(signal.SIGINT)
        exit_code = self.process.wait(COMMAND_TIMEOUT)
        panics = [f"{path.name}: {text}" for path in self.directory.glob("logs/*") for text in PANIC.findall(path.read_text(errors="replace"))]
        self.record.append("lab_exit", exit_code=exit_code, log=self._log_path.read_text(), panics=panics)
        logs = [path.read_text() for path in self.directory.glob("logs/collector-*")]
        self.record.append("collector_starts", times=[text for log in logs for text in COLLECTOR_START.findall(log)])

    def run_command(self, *arguments: str | pathlib.Path) -> subprocess.CompletedProcess[str]:
        return subprocess.run([self.binary_directory / "hoptrace-lab", *arguments, "--work-directory", self.directory],
                              capture_output=True, text=True, timeout=COMMAND_TIMEOUT, check=False)

    def get_status(self) -> Json:
        result = self.run_command("status")
        result.check_returncode()
        return dict(json.loads(result.stdout))

    def inject_fault(self, definition: str) -> None:
        """definition is a kind, followed by KEY=VALUE words."""
        start = time.time()
        result = self.run_command("fault", "inject", *definition.split(" "))
        self.record.append("fault", definition=definition, start=start, end=time.time(), exit_code=result.returncode,
                           output=result.stdout + result.stderr)
