"""Generates flows on which a sample or a flow counter can mislead: bursts, rare loss, reordering, duplicates and stripped marks."""

import random

from .network import generate_flows
from .record import Json

JITTER = {"kind": "link_delay", "delay": {"min": "0s", "max": "300ms"}}
STRAGGLERS = {"kind": "link_delay", "delay": "700ms", "probability": 0.05}
DUPLICATES = {"kind": "duplicate", "probability": 0.04, "on_link": True}
RECURRING = {"duration": "250ms", "repeat_count": 150, "repeat_interval": "2300ms"}
# A fault's direction defaults to forward. Each name starts those of its flows.
TEMPLATES: dict[str, list[Json]] = {
    "healthy": [],
    "jitter": [JITTER],
    "stragglers": [STRAGGLERS],
    "hop-stragglers": [{"kind": "hop_delay", "delay": "400ms", "probability": 0.1}],
    "reply-jitter": [{**JITTER, "direction": "reply"}],
    "duplicates": [DUPLICATES],
    "duplicates-and-jitter": [DUPLICATES, JITTER],
    "duplicates-and-loss": [DUPLICATES, {"kind": "silent_drop", "probability": 0.04}],
    "jitter-and-loss": [JITTER, {"kind": "link_drop", "probability": 0.03}],
    "rare-hop-loss": [{"kind": "silent_drop", "probability": 0.02}],
    "rare-link-loss": [{"kind": "link_drop", "probability": 0.02}],
    "rare-reply-loss": [{"kind": "link_drop", "probability": 0.03, "direction": "reply"}],
    "periodic-loss": [{"kind": "silent_drop", "packet_interval": 25}],
    "recurring-loss": [{"kind": "link_drop", **RECURRING}],
    "large-packet-loss": [{"kind": "logged_drop", "reason": "mtu_exceeded", "mtu": 600, "probability": 0.2}],
    "tail-drop": [{"kind": "exhaust_queue", "queue": "transmit", "capacity": 16, "packets_per_second": 1000}],
    "first-hop-loss": [{"kind": "silent_drop", "probability": 0.03, "hop": 0}],
    "last-hop-loss": [{"kind": "exhaust_queue", "queue": "vm_nic", "probability": 0.03, "hop": -1}],
    "some-marks-stripped": [{"kind": "strip_mark", "on_link": True, "probability": 0.15}],
    "stripped-and-jitter": [{"kind": "strip_mark", "on_link": True, "probability": 0.15, "hop": 1}, {**JITTER, "hop": 1}],
    "stripped-and-stragglers": [{"kind": "strip_mark", "on_link": True, "probability": 0.1, "hop": 1}, {**STRAGGLERS, "hop": 1}],
    "stripped-and-duplicates": [{"kind": "strip_mark", "on_link": True, "probability": 0.15, "hop": 1}, {**DUPLICATES, "hop": 1}],
    "recurring-stripping": [{"kind": "strip_mark", "on_link": True, **RECURRING}],
    "beyond-the-bound": [{**STRAGGLERS, "probability": 0.2, "hop": 1}, {"kind": "link_delay", "delay": "800ms", "probability": 0.3, "hop": 1}],
    "two-sites": [{"kind": "link_drop", "probability": 0.4}, {"kind": "silent_drop", "probability": 0.15}],
    "total-loss": [{"kind": "link_drop"}],
    "denied-reply": [{"kind": "acl_deny", "rule_id": "9", "rule_group": "sg-audit", "direction": "reply"}],
}


def generate_traffic_flows(seed: int, flow_count: int) -> list[Json]:
    """Returns flows of 1 to 250 packets a second. A quarter have many connections, which a wildcard traces."""
    generator, names = random.Random(seed), list(TEMPLATES)
    flows = generate_flows(seed, flow_count, list(TEMPLATES.values()))
    for index, flow in enumerate(flows):
        name = names[index % len(names)]
        flow["name"], flow["trace"] = f"{name}-{index}", {}
        flow["traffic"] = traffic = {
            "packets_per_second": generator.choice([1, 12, 40, 40, 100, 250]), "pattern": generator.choice(["steady", "poisson", "burst"]),
            "replies": "reply" in name or generator.random() < 0.3, "sizes": [128, 128, 128, 128, 900] if name == "large-packet-loss" else [128]}
        if name == "tail-drop":
            traffic.update(pattern="burst", packets_per_second=100)
        elif traffic["packets_per_second"] == 1:
            traffic["pattern"] = "sparse"
        if generator.random() < 0.25:
            traffic["source_port_count"] = generator.choice([3, 40])
        if name == "large-packet-loss" and index >= len(names):
            flow["trace"]["filter"] = {"min_size": 800}
        elif generator.random() < 0.15:
            flow["trace"]["wait_for_loss"] = True
    return flows
