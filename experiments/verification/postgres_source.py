"""Transactions keep a sum constant while all parts fail. No commit may have another sum, and the mirror is exact."""

import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path
from typing import Any

from checks import check, repeat_concurrently, wait_until
from local_cluster import HOST, LocalCluster, Process, kill_process
from node_faults import inject_random_fault
from sdk import create_definition, factd

_ROW_COUNT = 40_000
_SUMMED_IDS = range(0, _ROW_COUNT, 400)
_EXPECTED_SUM = str(100 * len(_SUMMED_IDS)).encode()
_SCHEMA = f"""
    create table account(id int primary key, amount bigint);
    insert into account select i, 100 from generate_series(0, {_ROW_COUNT - 1}) i;
    create table reserve(id int primary key, amount bigint);
    insert into reserve values (0, 0);
    create type color as enum ('red');
    create table doc(region text, name text, n int, color color, body text, primary key (region, name));
    alter table doc alter body set storage external;
    insert into doc
      select 'r/%' || i, 'k {{é}} ' || i, 0, 'red', repeat(md5(i::text) || E'"\\n', 200) from generate_series(0, 19) i;
"""
_MAPPINGS = [
    {"table": "account", "key": "account/{id}", "value": "amount"},
    {"table": "reserve", "key": "reserve/{id}", "value": "amount"},
    {"table": "doc", "key": "doc/{region}/{name}", "value": ["n", "color", "body"]},
]
_EVIDENCE_QUERY = """
    select json_object_agg(key, value) from (
      select 'account/' || id as key, to_json(amount) as value from account
      union all select 'reserve/' || id, to_json(amount) from reserve
      union all select 'doc/' || replace(replace(region, '%', '%25'), '/', '%2F') || '/' || name,
        json_build_object('n', n, 'color', color, 'body', body) from doc) records
"""
_DEBIT = "update account set amount = amount - {amount} where id = {first};"
_CREDIT = "update account set amount = amount + {amount} where id = {second};"
_TRANSACTION_WEIGHTS = {
    _DEBIT + _CREDIT: 30,
    _DEBIT + "update reserve set amount = amount + {amount};": 10,
    _DEBIT + "update account set amount = amount + 1 where id % 400 <> 0;" + _CREDIT: 1,
    _DEBIT + "savepoint s; update account set amount = 0 where id = {second}; rollback to s;" + _CREDIT: 4,
    _DEBIT + _CREDIT + "prepare transaction 'p'; commit prepared 'p'; begin;": 2,
    _DEBIT + "prepare transaction 'p'; rollback prepared 'p'; begin;": 2,
    "update doc set n = n + 1 where random() < 0.3;": 6,
    "update doc set name = name || 'x' where random() < 0.1 and length(name) < 100; update doc set n = n + 1;": 3,
    """update account set id = -1 where id = {first}; update account set id = {first} where id = {second};
    update account set id = {second} where id = -1;""": 4,
    """create temp table copy as select * from account; truncate account;
    update reserve set amount = amount + {amount} * {count};
    insert into account select id, amount - {amount} from copy where id % 400 = 0 or random() < 0.99;""": 0.4,
    "alter table account alter amount type bigint using amount - 1; update reserve set amount = amount + {count};": 0.2,
}


class PostgresServer:
    """POSTGRES_BIN is the directory with initdb."""

    def __init__(self, cluster: LocalCluster) -> None:
        self.port = cluster.base_port + 92
        self._bin_directory = Path(os.environ["POSTGRES_BIN"])
        self._directory = Path(cluster.cleanup.enter_context(tempfile.TemporaryDirectory(prefix="factd-postgres-")))
        # PostgreSQL refuses to run as root.
        self._user = "nobody" if os.geteuid() == 0 else None
        if self._user:
            shutil.chown(self._directory, self._user)
        self._run_program("initdb", "-U", "factd", "-A", "trust", "--no-locale", "--no-sync", "-E", "UTF8")
        with open(self._directory / "data/postgresql.conf", "a") as configuration:
            configuration.write(f"listen_addresses='{HOST}'\nport={self.port}\nunix_socket_directories=''\n")
            configuration.write("wal_level=logical\nmax_prepared_transactions=5\n")
        self._run_program("pg_ctl", "-l", "log", "start")
        cluster.cleanup.callback(self._run_program, "pg_ctl", "-m", "immediate", "stop")

    def crash_and_restart(self) -> None:
        self._run_program("pg_ctl", "-l", "log", "-m", "immediate", "restart")

    def run_sql(self, statements: str, *, must_succeed: bool = True) -> str:
        url = f"postgresql://factd@{HOST}:{self.port}/postgres"
        command = [str(self._bin_directory / "psql"), "-qAtX", "-v", "ON_ERROR_STOP=1", url]
        return subprocess.run(command, input=statements, capture_output=True, text=True, check=must_succeed).stdout

    def _run_program(self, name: str, *arguments: str) -> None:
        command = [str(self._bin_directory / name), "-D", "data", *arguments]
        subprocess.run(command, cwd=self._directory, user=self._user, stdout=subprocess.DEVNULL, check=True)


class PostgresPipeline:
    def __init__(self, cluster: LocalCluster, generator: random.Random) -> None:
        self._cluster = cluster
        self._random = generator
        self._source_count = 0
        self._sums: list[bytes] = []
        self._postgres = PostgresServer(cluster)
        self._postgres.run_sql(_SCHEMA)
        url = f"jdbc:postgresql://{HOST}:{self._postgres.port}/postgres"
        configuration = {"name": "erp", "url": url, "user": "factd", "tables": _MAPPINGS}
        (cluster.directory / "source.json").write_text(json.dumps(configuration))
        cluster.start_all_nodes(is_founding=True)
        self._client = cluster.create_client()
        self._source = self._start_source()

    def run_load(self, duration_s: float) -> str:
        self._wait_for_source()
        worker = factd.Worker([factd.Function("sum", _compute_sum)], self._cluster.create_client_options())
        self._cluster.cleanup.enter_context(worker)
        self._client.subscribe("sums", "sum/", include_values=True)
        self._client.consume("sums", lambda batch: self._sums.extend(notice.value for notice in batch.notices))
        self._client.define_all(create_definition(key, "sum", "") for key in ("0", "1", "sum/direct", "sum/halves"))
        repeat_concurrently([self._run_transaction, self._inject_fault], duration_s)
        self._postgres.run_sql("rollback prepared 'p'", must_succeed=False)
        self._check_mirror()
        results = self._client.lookup_all(["sum/direct", "sum/halves"], wait_s=60)
        sums = {*self._sums, *(result.value for result in results)}
        check(sums == {_EXPECTED_SUM}, f"a commit has part of a transaction, or none is VALID: {sums}")
        self._postgres.run_sql("alter type color rename value 'red' to 'crimson'")
        self._check_mirror()
        return f"{len(self._sums)} commits, {self._source_count} source processes"

    def _run_transaction(self) -> None:
        template = self._random.choices(list(_TRANSACTION_WEIGHTS), list(_TRANSACTION_WEIGHTS.values()))[0]
        first, second = self._random.sample(_SUMMED_IDS, 2)
        amount = self._random.randrange(1, 50)
        statements = template.format(first=first, second=second, amount=amount, count=len(_SUMMED_IDS))
        # A crash may have left a prepared transaction, whose locks would block this one.
        self._postgres.run_sql("rollback prepared 'p'", must_succeed=False)
        self._postgres.run_sql(f"begin; {statements} commit;", must_succeed=False)
        time.sleep(self._random.random() * 0.25 + (3 if _TRANSACTION_WEIGHTS[template] <= 1 else 0))

    def _inject_fault(self) -> None:
        time.sleep(self._random.uniform(4, 10))
        check(self._source.poll() is None, f"source-{self._source_count} has exited")
        fault = self._random.choice(["kill_source", "kill_source", "second_source", "node", "node", "postgres"])
        print(time.strftime("%H:%M:%S"), "fault", fault)
        if fault == "kill_source":
            kill_process(self._source)
            self._source = self._start_source()
        elif fault == "second_source":
            old_source = self._source
            old_source.send_signal(signal.SIGSTOP)
            self._source = self._start_source()
            log_name = f"source-{self._source_count}"
            wait_until(lambda: any(word in self._cluster.read_log(log_name) for word in ("Following", "Taking")), 60)
            old_source.send_signal(signal.SIGCONT)
            check(wait_until(lambda: old_source.poll() is not None, 90), "a fenced source keeps running")
        elif fault == "node":
            inject_random_fault(self._cluster, self._random, len(self._client.get_topology().shards))
        else:
            self._postgres.crash_and_restart()

    def _check_mirror(self) -> None:
        self._wait_for_source()
        expected = json.loads(self._postgres.run_sql(_EVIDENCE_QUERY))
        records = [record for record in self._client.scan_evidence() if not record.key.startswith("factd/")]
        actual = {record.key: json.loads(record.value) for record in records}
        wrong_keys = [key for key in actual.keys() | expected.keys() if actual.get(key) != expected.get(key)]
        check(not wrong_keys, f"{len(wrong_keys)} records differ from their rows: {wrong_keys[:5]}")

    def _wait_for_source(self) -> None:
        self._client.wait_for_source("erp", self._postgres.run_sql("select pg_current_wal_lsn()").strip(), 180)

    def _start_source(self) -> Process:
        self._source_count += 1
        log_name = f"source-{self._source_count}"
        return self._cluster.start_command(log_name, "source", "postgres", "--config", "source.json")


def _compute_sum(context: Any) -> bytes:
    if context.key in ("0", "1"):
        values = context.read_evidence_records([f"account/{row_id}" for row_id in _SUMMED_IDS[int(context.key) :: 2]])
    elif context.key == "sum/halves":
        values = [context.read_fact("0"), context.read_fact("1"), context.read_evidence("reserve/0")]
    else:
        values = [context.read_evidence(key) for key in [*(f"account/{row_id}" for row_id in _SUMMED_IDS), "reserve/0"]]
    return str(sum(int(value or 0) for value in values)).encode()
