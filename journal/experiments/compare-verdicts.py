"""Runs scripts with two builds of hoptrace-lab, and counts the kinds of differences between their verdicts.

Usage: compare-verdicts.py OLD_BINARY NEW_BINARY SCRIPT...
"""

import collections
import concurrent.futures
import subprocess
import sys


def read_verdicts(binary: str, path: str) -> tuple[dict[str, list[str]], bool]:
    """Return the words of each trace's verdict, and whether the checker accepted the run."""
    result = subprocess.run([binary, "simulate", "--schedule", path], capture_output=True, text=True, check=False)
    lines = [line.split() for line in result.stdout.splitlines() if line.startswith("trace-")]
    return {words[0]: words[1:] for words in lines}, result.returncode == 0


def get_kind(words: list[str]) -> str:
    """Return the reason of a verdict, or its outcome if it has none."""
    return [word for word in words if word.startswith(("outcome=", "reason="))][-1].split("=")[1]


def main() -> None:
    old_binary, new_binary, *paths = sys.argv[1:]
    examples = collections.defaultdict(list)
    with concurrent.futures.ThreadPoolExecutor(6) as executor:
        runs = executor.map(lambda path: (read_verdicts(old_binary, path), read_verdicts(new_binary, path)), paths)
        for path, ((old, has_old_passed), (new, has_new_passed)) in zip(paths, runs, strict=True):
            examples[f"schedules: old passes {has_old_passed}, new passes {has_new_passed}"].append(path)
            for name in old.keys() & new.keys():
                old_kind, new_kind = get_kind(old[name]), get_kind(new[name])
                kind = "same" if old[name] == new[name] else "other sites" if old_kind == new_kind else f"{old_kind} -> {new_kind}"
                examples[kind].append(f"{path} {name}")
    for kind, found in sorted(examples.items(), key=lambda item: -len(item[1])):
        print(len(found), kind, found[0], sep="\t")


if __name__ == "__main__":
    main()
