"""Run defective tracers under the attachment check with and without its rule for attempts, from the repository's root.

Each output line has the defect, the schedules that only the rule for attempts excuses, and those that fail anyway.
"""

import json
import re
import subprocess
import sys
import tempfile
from pathlib import Path

TRACER = "internal/collector/tracer/"
DEFECTS = {
    "none": (TRACER + "hop.go", "package tracer", "package tracer"),
    "a poll asks for no resend": (TRACER + "attachment.go", "ResendEpoch: subscribe.GetResumeEpoch(), ", ""),
    "flush after 500 ms": (TRACER + "requests.go", "= 10 * time.Millisecond", "= 499 * time.Millisecond"),
    "backoff after a timeout": (TRACER + "hop.go", "\t\th.subscribeTime = unset\n", ""),
    "fixed answer timeout": (TRACER + "answerbackoff.go", "= 20 * time.Second", "= 5 * time.Second"),
    "retries 4 s apart": (TRACER + "requests.go", "maxRetryDelay  = 2", "maxRetryDelay  = 4"),
    "polls 3 s apart": (TRACER + "attachment.go", "minPollInterval     = time", "minPollInterval     = 3 * time"),
    "unconditional release": (TRACER + "attachment.go", "\tif isExpired {\n\t\treturn release", "\tif true {\n\t\treturn release"),
}
BOTH_CHECKS = (
    "internal/lab/checker/attachment.go",
    "\treturn hasOpening && c.findAnswerTime(hop, faults.Records, c.findDiscoveryTime(hop), recordTime) <= lastTime",
    "\tisDue := hasOpening && c.findAnswerTime(hop, faults.Records, c.findDiscoveryTime(hop), recordTime) <= lastTime\n"
    '\tif hasOpening && !isDue { c.addFinding("excused", 1, "") }\n\treturn isDue',
)

for name, defect in DEFECTS.items():
    with tempfile.TemporaryDirectory() as directory:
        overlay = {}
        for index, (path, original, replacement) in enumerate([defect, BOTH_CHECKS]):
            source = Path(path).read_text()
            assert original in source, (path, original)
            overlay[path] = f"{directory}/{index}.go"
            Path(overlay[path]).write_text(source.replace(original, replacement, 1))
        Path(directory, "overlay.json").write_text(json.dumps({"Replace": overlay}))
        command = ["go", "run", "-overlay", f"{directory}/overlay.json", "./cmd/hoptrace-lab", "simulate", "--attachment-faults"]
        output = subprocess.run(command + sys.argv[1:], capture_output=True, text=True, check=False).stdout
    failed = set(re.findall(r"seed (\d+) failed: unattached", output))
    print(name, sorted(set(re.findall(r"seed (\d+) failed: excused", output)) - failed), len(failed), sorted(failed)[:3], flush=True)
