"""Checks real nodes against exact models while they fail. Exits with 1 if a scenario fails, and keeps its files."""

import argparse
import os
import random
import shutil
import signal
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path

from blocked_waits import run_blocked_waits
from exact_model import ExactModel
from forced_recovery import ForcedRecovery
from freshness import run_freshness_load
from kafka_sink import KafkaPipeline
from local_cluster import ClusterOptions, LocalCluster
from node_faults import DEFAULT_FAULTS, FAULTS
from postgres_source import PostgresPipeline
from record_table import RecordTable
from release_upgrade import ReleaseUpgrade
from write_load import run_write_load

Scenario = Callable[[LocalCluster, random.Random, argparse.Namespace], str]
SCENARIOS: dict[str, Scenario] = {
    "model": lambda cluster, generator, options: ExactModel(cluster, generator, options.facts).run_rounds(
        options.duration
    ),
    "writes": lambda cluster, generator, options: run_write_load(cluster, generator, options.duration),
    "records": lambda cluster, generator, options: RecordTable(cluster, generator).run_rounds(options.duration),
    "waits": lambda cluster, generator, options: run_blocked_waits(cluster, generator, options.duration),
    "freshness": lambda cluster, generator, options: run_freshness_load(cluster, generator, options.duration),
    "recovery": lambda cluster, generator, options: ForcedRecovery(cluster, generator, options.facts).run_rounds(
        options.duration
    ),
    "kafka": lambda cluster, generator, options: KafkaPipeline(cluster, generator).run_model(
        ExactModel(cluster, generator, options.facts), options.duration
    ),
    "postgres": lambda cluster, generator, options: PostgresPipeline(cluster, generator).run_load(options.duration),
    "upgrade": lambda cluster, generator, options: ReleaseUpgrade(
        cluster, generator, options.facts, options.previous_release.resolve()
    ).run_upgrade(),
}


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="experiments/verification/run", description=__doc__)
    parser.add_argument("scenarios", nargs="*", help=f"any of {', '.join(SCENARIOS)}; by default, all that can run")
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="odd seeds add snapshots and sweeps")
    parser.add_argument("--duration", type=float, default=120, help="the seconds of load in each scenario")
    parser.add_argument("--nodes", type=int, default=3, choices=range(3, 10))
    parser.add_argument("--facts", type=int, default=8000, help="the size of the graph; at most 16,000 for upgrade")
    parser.add_argument("--previous-release", type=Path, help="a built checkout or an unpacked archive, for upgrade")
    parser.add_argument("--base-port", type=int, default=os.environ.get("FACTD_BASE_PORT", "7400"), help="of 100")
    parser.add_argument("--server-flags", default="", help="further options of each node")
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=DEFAULT_FAULTS, help="the random node faults")
    parser.add_argument("--tls", action="store_true", help="secures the cluster with TLS and tokens")
    parser.add_argument(
        "--next-build", type=Path, help="a built checkout with a higher feature level, for rolling_upgrade"
    )
    options = parser.parse_args()
    if "rolling_upgrade" in options.faults and not options.next_build:
        parser.error("the fault rolling_upgrade needs --next-build")
    if "renew_certificates" in options.faults and not options.tls:
        parser.error("the fault renew_certificates needs --tls")
    missing_inputs = {
        "postgres": None if "POSTGRES_BIN" in os.environ else "POSTGRES_BIN",
        "upgrade": None if options.previous_release else "--previous-release",
    }
    for name in options.scenarios:
        if name not in SCENARIOS or missing_inputs.get(name):
            parser.error(f"{name} needs {missing_inputs[name]}" if name in SCENARIOS else f"unknown scenario {name}")
    if not options.scenarios:
        options.scenarios = [name for name in SCENARIOS if not missing_inputs.get(name)]
        for name in SCENARIOS.keys() - options.scenarios:
            print(f"SKIP {name}: it needs {missing_inputs[name]}")
    return options


def run_scenario(name: str, options: argparse.Namespace) -> bool:
    generator = random.Random(options.seed)
    server_flags = ["--shards", str(generator.choice([2, 4, 6])), *options.server_flags.split()]
    if options.seed % 2:
        server_flags += ["--snapshot-log-bytes", "262144", "--sweep-interval-ms", "1000"]
    directory = Path(tempfile.mkdtemp(prefix=f"factd-{name}-{options.seed}-"))
    next_build = options.next_build and options.next_build.resolve()
    cluster = LocalCluster(
        directory,
        ClusterOptions(options.base_port, options.nodes, server_flags, options.faults, options.tls, next_build),
    )
    try:
        with cluster.cleanup:
            summary = SCENARIOS[name](cluster, generator, options)
            cluster.check_logs()
    except Exception as error:
        traceback.print_exc(file=sys.stdout)
        print(f"FAIL {name}, seed {options.seed}, files in {directory}: {' '.join(str(error).split())[:1000]}")
        return False
    shutil.rmtree(directory)
    print(f"PASS {name}, seed {options.seed}: {summary}; faults {dict(cluster.fault_counts)}")
    return True


def main() -> None:
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    sys.setrecursionlimit(100_000)
    options = parse_options()
    results = [run_scenario(name, options) for name in options.scenarios]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
