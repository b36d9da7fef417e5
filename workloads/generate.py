#!/usr/bin/env python3
"""Print a random workload, so that tuning cannot fit one graph.

Usage: generate.py SHAPE SEED > workload.json
Every workload fits one 32-core machine. Its storms are far enough apart that they do not overlap
in a system that meets the limits of check_report.py.
"""

import json
import math
import random
import sys
from collections.abc import Callable
from typing import Any

Json = dict[str, Any]

SLOT_COUNT = 400
BACKGROUND_SLOT_FRACTION = 0.08
RATE_COUNT = 8
P99_OVER_MEDIAN = 4
MEAN_OVER_MEDIAN = math.exp((math.log(P99_OVER_MEDIAN) / 2.326) ** 2 / 2)


def create_input(source: str, select: str = "modulo", **fields: Any) -> Json:
    return {"from": source, "select": select, **fields}


def create_evidence(name: str, count: int, value_bytes: int = 24) -> Json:
    return {"name": name, "count": count, "value_bytes": value_bytes}


def create_family(name: str, count: int, median_ms: float, inputs: list[Json], value_bytes: int = 40) -> Json:
    compute_ms = {"median": median_ms, "p99": median_ms * P99_OVER_MEDIAN}
    return {"name": name, "count": count, "value_bytes": value_bytes, "compute_ms": compute_ms, "inputs": inputs}


def create_base_family(count: int, median_ms: float) -> Json:
    return create_family("base", count, median_ms, [create_input("rate"), create_input("cost")])


def create_storm(at_s: float, evidence: str, index: int) -> Json:
    return {"at_s": at_s, "type": "storm", "evidence": evidence, "indexes": [index]}


def create_rate_storms(*times_s: float) -> list[Json]:
    return [create_storm(at_s, "rate", index) for index, at_s in enumerate(times_s)]


def generate_deep(rng: random.Random) -> Json:
    """Long chains, in which a level may also read a level further down."""
    depth = rng.randint(16, 48)
    count = 600_000 // depth // RATE_COUNT * RATE_COUNT
    facts = [create_base_family(count, 2)]
    for level in range(2, depth):
        inputs = [create_input(facts[-1]["name"])]
        if level > 2 and rng.random() < 0.7:
            inputs.append(create_input(rng.choice(facts[-5:-1])["name"]))
        if rng.random() < 0.2:
            inputs.append(create_input("table", "uniform"))
        facts.append(create_family(f"level_{level}", count, rng.choice([1, 2, 4]), inputs))
    facts.append(create_family("quote", count * rng.randint(4, 10), 3, [create_input(facts[-1]["name"])]))
    events = [create_storm(at_s, "cost", rng.randrange(count)) for at_s in (3, 5)] + create_rate_storms(8, 18)
    return {"evidence": [create_evidence("table", 500)], "facts": facts, "events": events}


def generate_wide(rng: random.Random) -> Json:
    """Aggregates over many facts, which many facts read in turn."""
    fan_in = rng.choice([96, 240, 480])
    group_count = 96_000 // fan_in
    facts = [
        create_base_family(96_000, 1),
        create_family("group", group_count, 10, [create_input("base", count=fan_in)], 200),
        create_family(
            "quote", 240_000, rng.choice([1, 2, 3]), [create_input("group"), create_input("table", "uniform")]
        ),
    ]
    events = [create_storm(at_s, "cost", rng.randrange(96_000)) for at_s in (3, 5)] + create_rate_storms(8, 18)
    return {"evidence": [create_evidence("table", 5_000)], "facts": facts, "events": events}


def generate_mesh(rng: random.Random) -> Json:
    """Randomly wired levels, for which no placement puts a fact beside all of its inputs."""
    count = rng.choice([64_000, 96_000])
    facts = [create_base_family(count, 2)]
    for name in [f"level_{level}" for level in range(2, rng.randint(3, 4))] + ["quote"]:
        inputs = [create_input(facts[-1]["name"], "uniform", count=rng.randint(2, 3))]
        facts.append(create_family(name, count, rng.choice([2, 3, 5]), inputs))
    return {"evidence": [], "facts": facts, "events": create_rate_storms(3, 11, 19)}


def generate_dynamic(rng: random.Random) -> Json:
    """A rule selects the inputs, so a change of the rule changes the graph."""
    count = rng.choice([80_000, 120_000])
    facts = [
        create_base_family(count, 2),
        create_family("route", count, 3, [create_input("base", count=rng.randint(1, 3), switch_on="rule")]),
        create_family(
            "quote", count * rng.randint(3, 5), 3, [create_input("route"), create_input("table", switch_on="rule")]
        ),
    ]
    events = [create_storm(3, "rule", 0), create_storm(11, "rate", 1), create_storm(19, "rule", 2)]
    return {"evidence": [create_evidence("rule", 4), create_evidence("table", 5_000)], "facts": facts, "events": events}


def generate_burst(rng: random.Random) -> Json:
    """For 10 s, lookups triple and concentrate on the facts that have just become stale."""
    value_bytes = rng.choice([512, 1024, 1536])
    facts = [create_base_family(160_000, 2), create_family("quote", 800_000, 5, [create_input("base")], value_bytes)]
    burst = {
        "at_s": 8,
        "type": "lookup_burst",
        "from": "quote",
        "dependents_of": "rate/1",
        "select": "zipf",
        "duration_s": 10,
    }
    events = [
        *create_rate_storms(2, 8, 24),
        {**burst, "rate_per_s": rng.randrange(90000, 130000, 10000), "theta": 1.3},
        {**burst, "rate_per_s": rng.randrange(15000, 35000, 5000), "theta": 1.0, "wait_ms": 3000},
    ]
    return {"evidence": [], "facts": facts, "events": events}


def generate_feed(rng: random.Random) -> Json:
    """Every rate changes all the time, and an unrelated storm arrives meanwhile."""
    count = rng.choice([16_000, 32_000])
    facts = [
        create_base_family(count, 2),
        create_family("tax", 400_000, 3, [create_input("table")]),
        create_family("quote", count * 8, 3, [create_input("base")]),
    ]
    churn = {"at_s": 3, "type": "churn", "evidence": "rate", "indexes": list(range(RATE_COUNT)), "duration_s": 20}
    events = [{**churn, "rate_per_s": rng.choice([5, 20, 50])}, create_storm(12, "table", 0)]
    return {"evidence": [create_evidence("table", 4)], "facts": facts, "events": events}


def generate_stream(rng: random.Random) -> Json:
    """Thousands of small changes a second, on a random graph with a skewed fan-out."""
    count = rng.choice([160_000, 240_000])
    facts = [
        create_base_family(count, 1),
        create_family("item", count, 2, [create_input("base", "zipf", theta=0.6, count=rng.randint(2, 3))]),
        create_family(
            "quote",
            count // 2,
            2,
            [create_input("item", "uniform", count=rng.randint(3, 5)), create_input("table", "uniform")],
        ),
    ]
    events = [
        create_storm(4, "table", 0),
        create_storm(8, "rate", 0),
        create_storm(18, "table", 1),
        create_storm(21, "rate", 1),
    ]
    return {
        "evidence": [create_evidence("table", 40)],
        "facts": facts,
        "events": events,
        "background_slot_fraction": 0.25,
    }


def generate_inventory(rng: random.Random) -> Json:
    """Tens of thousands of writes a second, each of which has two dependents."""
    count = rng.choice([1_200_000, 2_000_000])
    facts = [
        create_base_family(count, rng.choice([0.5, 1])),
        create_family(
            "quote", count, 1, [create_input("base"), create_input("table", "uniform")], rng.choice([40, 200])
        ),
    ]
    events = [create_storm(at_s, "cost", rng.randrange(count)) for at_s in (6, 24)] + [create_storm(14, "table", 0)]
    return {
        "evidence": [create_evidence("table", 40)],
        "facts": facts,
        "events": events,
        "background_slot_fraction": 0.25,
    }


def generate_revalue(rng: random.Random) -> Json:
    """One write makes seven eighths of all facts stale, and is corrected. Single other records change meanwhile."""
    count = rng.choice([800_000, 1_200_000])
    facts = [create_base_family(count, 1), create_family("quote", count * 4, 1, [create_input("base")])]
    events = [
        {"at_s": at_s, "type": "storm", "evidence": "rate", "indexes": list(range(1, RATE_COUNT))} for at_s in (3, 4.5)
    ]
    events += [create_storm(at_s, "cost", rng.randrange(0, count, RATE_COUNT)) for at_s in (4, 8, 12)]
    return {"evidence": [], "facts": facts, "events": events}


GENERATORS: dict[str, Callable[[random.Random], Json]] = {
    "deep": generate_deep,
    "wide": generate_wide,
    "mesh": generate_mesh,
    "dynamic": generate_dynamic,
    "burst": generate_burst,
    "feed": generate_feed,
    "stream": generate_stream,
    "inventory": generate_inventory,
    "revalue": generate_revalue,
}


def compute_write_cost_ms(facts: list[Json]) -> float:
    """Return the mean compute time that one write to `cost` causes."""
    cost_counts = {"cost": 1}  # The number of `cost` records that one fact of a family depends on.
    total_ms = 0.0
    for family in facts:
        cost_counts[family["name"]] = max(
            cost_counts.get(item["from"], 0) * item.get("count", 1) for item in family["inputs"]
        )
        total_ms += family["count"] * cost_counts[family["name"]] * family["compute_ms"]["median"] * MEAN_OVER_MEDIAN
    return total_ms / int(facts[0]["count"])


def generate_workload(shape: str, seed: int) -> Json:
    rng = random.Random(f"{shape}/{seed}")
    graph = GENERATORS[shape](rng)
    facts = graph["facts"]
    lookups = {"from": "quote", "select": "zipf", "theta": rng.choice([0.7, 0.99, 1.2])}
    slot_fraction = graph.get("background_slot_fraction", BACKGROUND_SLOT_FRACTION)
    write_rate = round(slot_fraction * SLOT_COUNT * 1000 / compute_write_cost_ms(facts))
    return {
        "name": f"{shape}-{seed}",
        "seed": seed,
        "duration_s": 30,
        "cluster": {"nodes": rng.choice([3, 5, 6]), "replicas": 3},
        "evidence": [
            create_evidence("rate", RATE_COUNT),
            create_evidence("cost", facts[0]["count"]),
            *graph["evidence"],
        ],
        "facts": facts,
        "workers": {"processes": 10, "workers_per_process": SLOT_COUNT // 10, "slots": 1, "lease_ms": 10000},
        "lookups": [{**lookups, "rate_per_s": 54_000}, {**lookups, "rate_per_s": 6_000, "wait_ms": 3000}],
        "writes": [{"to": "cost", "rate_per_s": write_rate, "select": "uniform"}],
        "subscribers": 2,
        "events": sorted(graph["events"], key=lambda event: event["at_s"]),
    }


if __name__ == "__main__":
    if len(sys.argv) != 3 or sys.argv[1] not in GENERATORS:
        sys.exit(f"usage: generate.py {'|'.join(GENERATORS)} SEED")
    print(json.dumps(generate_workload(sys.argv[1], int(sys.argv[2])), indent=1))
