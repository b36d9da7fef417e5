#!/usr/bin/env python3
"""Runs the scenarios and `factd verify` with varied options on the checkout in the working directory.

No job is repeated. The output directory gets a log for each job, results.jsonl, and the files of the failed jobs.
"""

import argparse
import contextlib
import json
import os
import queue
import shlex
import signal
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from next_release import build_next_release

_PORTS_PER_JOB = 200
_JOB_TIMEOUT_S = 900
_NODE_JVM_OPTIONS = "-Xmx512m -XX:ActiveProcessorCount=4"
_GRAY_FAULTS = "slow_node,slow_network,slow_receiver,slow_root_leader,cut_link,one_way_partition,stalled_disk,overload"
_DISK_FAULTS = (
    "wipe_node,rollback_node,torn_log_tail,corrupt_log_entry,corrupt_snapshot,crash_in_snapshot_transfer,full_disk"
)
_QUORUM_FAULTS = "empty_disk_without_majority,old_disk_without_majority,deposed_shard_leader,partition,pause_node"
# An odd count, so that each entry gets odd seeds, with 3 nodes, and even seeds, with 5.
_VERIFY_OPTIONS = [
    "",
    f"--faults {_DISK_FAULTS},kill_cluster",
    "",
    "--faults split_shards,add_node,remove_node,kill_node,wipe_node,pause_node --server-option=--shards=2",
    "--server-option=--shards=4",
    f"--faults {_GRAY_FAULTS}",
    "--nodes 5 --replicas 5 --server-option=--shards=4",
    f"--faults {_QUORUM_FAULTS},force_members,trust_disk",
    "--faults kill_cluster,kill_node,wipe_node,full_outbox,pause_all_workers --server-option=--shards=1",
]
_UPGRADE_OPTIONS = "--faults rolling_upgrade --next-build {next_build}"
_SCENARIO_OPTIONS = [
    "model",
    "writes --nodes 6 --faults kill_zone partition_zone wipe",
    "kafka --facts 4000",
    "postgres",
    "recovery --facts 3000 --nodes 6",
    "freshness --tls",
    f"writes {_UPGRADE_OPTIONS}",
    "records",
    "waits",
    "writes --tls --faults rolling_restart renew_certificates kill wipe partition restart_all",
    "model --nodes 6 --faults kill_zone partition_zone split",
    "kafka --facts 4000 --tls --faults rolling_restart kill_zone split",
    "postgres --tls --faults rolling_restart kill_zone wipe",
    "recovery --facts 3000 --tls",
    "freshness --faults rolling_restart restart_all kill_zone pause",
    "records --faults restart_all wipe kill_during_start rolling_restart",
    f"model {_UPGRADE_OPTIONS}",
    "model --nodes 5 --faults restart_all wipe kill_during_start split",
]


@dataclass(frozen=True)
class Job:
    name: str
    command: str


def list_jobs(options: argparse.Namespace) -> list[Job]:
    """Interleaves the kinds of jobs, so that an interrupted check has some of each."""
    verify_jobs = []
    for index in range(options.verify_count):
        seed = options.first_seed + index
        # The optimizing compiler doubles a run's CPU time, but can expose data races.
        variables = "" if index % 5 == 2 else "JAVA_TOOL_OPTIONS=-XX:TieredStopAtLevel=1 "
        report_file = shlex.quote(str(options.output_directory / f"verify-{seed}.json"))
        command = f"{variables}FACTD_JAVA_OPTIONS='{_NODE_JVM_OPTIONS}' bin/factd verify"
        command += f" --seed {seed} --duration {options.duration}"
        command += f' --work-directory "$TMPDIR" --report {report_file} {_VERIFY_OPTIONS[index % len(_VERIFY_OPTIONS)]}'
        verify_jobs.append(Job(f"verify-{seed}", command))
    scenario_jobs = []
    for seed, template in enumerate(_SCENARIO_OPTIONS, options.first_seed + 100):
        arguments = template.format(next_build=shlex.quote(str(options.next_build)))
        command = f"{shlex.quote(str(Path(__file__).resolve().with_name('run')))} {arguments}"
        scenario_jobs.append(
            Job(f"{template.split()[0]}-{seed}", f"{command} --seed {seed} --duration {options.duration}")
        )
    extra_lines = options.extra_jobs.read_text().splitlines() if options.extra_jobs else []
    extra_jobs = [Job(*line.split(maxsplit=1)) for line in extra_lines if line.strip()]
    positioned_jobs = [
        (index / len(jobs), job) for jobs in (scenario_jobs, extra_jobs, verify_jobs) for index, job in enumerate(jobs)
    ]
    jobs = [job for _, job in sorted(positioned_jobs, key=lambda entry: entry[0])]
    return [job for job in jobs if job.name.startswith(tuple(options.only))]


def read_cpu_ticks() -> tuple[int, int]:
    """Returns the idle and the total ticks of the cores that this process may use."""
    names = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines() if line.split()[0] in names]
    return sum(int(row[4]) + int(row[5]) for row in rows), sum(int(ticks) for row in rows for ticks in row[1:9])


class JobRunner:
    def __init__(self, options: argparse.Namespace) -> None:
        self._output_directory: Path = options.output_directory
        self._results_lock = threading.Lock()
        self._free_base_ports: queue.SimpleQueue[int] = queue.SimpleQueue()
        for index in range(options.jobs):
            self._free_base_ports.put(options.base_port + _PORTS_PER_JOB * index)

    def run_job(self, job: Job) -> bool:
        base_port = self._free_base_ports.get()
        start, (start_idle_ticks, start_total_ticks) = time.monotonic(), read_cpu_ticks()
        variables = {"FACTD_BASE_PORT": str(base_port), "TMPDIR": str(self._output_directory)}
        with open(self._output_directory / f"{job.name}.log", "w") as log_file:
            process = subprocess.Popen(
                job.command,
                shell=True,
                env=os.environ | variables,
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=subprocess.STDOUT,
                process_group=0,
            )
        load_averages = [os.getloadavg()[0]]
        while process.poll() is None and time.monotonic() - start < _JOB_TIMEOUT_S:
            time.sleep(1)
            load_averages.append(os.getloadavg()[0])
        outcome = {None: "TIMEOUT", 0: "PASS"}.get(process.poll(), "FAIL")
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()
        idle_ticks, total_ticks = read_cpu_ticks()
        result = {
            "outcome": outcome,
            "name": job.name,
            "duration_s": round(time.monotonic() - start),
            "max_load_average": round(max(load_averages)),
            "idle_percent": round(100 * (idle_ticks - start_idle_ticks) / max(1, total_ticks - start_total_ticks)),
        }
        with self._results_lock, open(self._output_directory / "results.jsonl", "a") as results_file:
            print(time.strftime("%H:%M:%S"), result, flush=True)
            print(json.dumps(result | {"command": job.command}), file=results_file)
        self._free_base_ports.put(base_port)
        return outcome == "PASS"


def parse_options() -> argparse.Namespace:
    def resolve_path(text: str) -> Path:
        return Path(text).resolve()

    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-directory", type=resolve_path, required=True)
    parser.add_argument("--first-seed", type=int, required=True, help="the first of 200 seeds")
    parser.add_argument("--next-build", type=resolve_path, required=True, help="as for run; it is built if missing")
    parser.add_argument("--jobs", type=int, default=4, help="the concurrent jobs; each needs about 3 cores")
    parser.add_argument("--duration", type=int, default=80, help="the seconds of faults in each job")
    parser.add_argument("--verify-count", type=int, default=30, help="the runs of factd verify, at most 100")
    parser.add_argument(
        "--base-port", type=int, default=7400, help=f"the first of {_PORTS_PER_JOB} for each concurrent job"
    )
    parser.add_argument("--extra-jobs", type=Path, help="a file with a name and a shell command on each line")
    parser.add_argument("--only", nargs="+", default=[""], help="runs the jobs whose names have one of these prefixes")
    return parser.parse_args()


def main() -> None:
    options = parse_options()
    options.output_directory.mkdir(parents=True)
    subprocess.run(["bin/factd", "--version"], check=True)
    if not options.next_build.exists():
        build_next_release(options.next_build)
    jobs = list_jobs(options)
    with ThreadPoolExecutor(options.jobs) as executor:
        results = list(executor.map(JobRunner(options).run_job, jobs))
    print(f"{sum(results)} of {len(results)} jobs passed")
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
