"""The record of a run: every call, fault and sample, as compressed JSON Lines."""

import gzip
import json
import pathlib
import threading
from collections.abc import Iterator
from typing import Any, TypeAlias

FORMAT_VERSION = 3
# A JSON object: a message of the API, a part of a scenario, or an entry.
Json: TypeAlias = dict[str, Any]


class RecordWriter:
    """Appends entries from any thread. Times in entries are seconds of time.time()."""

    def __init__(self, path: pathlib.Path) -> None:
        self._file = gzip.open(path, "wt", compresslevel=1)
        self._lock = threading.Lock()
        self.append("format", version=FORMAT_VERSION)

    def append(self, kind: str, **fields: Any) -> None:
        line = json.dumps({"kind": kind, **fields}) + "\n"
        with self._lock:
            if not self._file.closed:
                self._file.write(line)

    def close(self) -> None:
        with self._lock:
            self._file.close()


def read_entries(path: pathlib.Path) -> Iterator[Json]:
    with gzip.open(path, "rt") as file:
        version = json.loads(next(file))["version"]
        if version != FORMAT_VERSION:
            raise ValueError(f"{path} has format version {version}, expected {FORMAT_VERSION}")
        yield from map(json.loads, file)
