"""Two sinks and their broker fail during the exact model. The topic must be in order, and end in the exact state."""

import random
import signal
import subprocess
import threading
import time

from checks import check, wait_until
from exact_model import ExactModel
from local_cluster import HOST, JAVA, LocalCluster, Process, kill_process
from node_faults import pause_process
from sdk import CHECKOUT

_TOPIC = "facts"
_FAULTS = ["pause", "pause", "kill", "stop", "kill_broker", "pause_broker", "unsubscribe"]
_BROKER_PROPERTIES = """
process.roles=broker,controller
node.id=1
listeners=PLAINTEXT://{broker},CONTROLLER://{controller}
controller.listener.names=CONTROLLER
controller.quorum.voters=1@{controller}
log.dirs=kafka
auto.create.topics.enable=false
offsets.topic.replication.factor=1
offsets.topic.num.partitions=1
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=1
group.initial.rebalance.delay.ms=0
log.cleaner.enable=false
"""


class KafkaPipeline:
    def __init__(self, cluster: LocalCluster, generator: random.Random) -> None:
        self._cluster = cluster
        self._random = random.Random(generator.random())
        self._address = f"{HOST}:{cluster.base_port + 90}"
        self._classpath = f"{cluster.directory}/kafka-lib/*"
        self._is_stopping = threading.Event()
        goal = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:copy-dependencies"
        output_option = f"-DoutputDirectory={cluster.directory}/kafka-lib"
        subprocess.run(["mvn", "-q", "-f", CHECKOUT / "examples/pipeline/pom.xml", goal, output_option], check=True)
        properties = _BROKER_PROPERTIES.format(broker=self._address, controller=f"{HOST}:{cluster.base_port + 91}")
        (cluster.directory / "kafka.properties").write_text(properties)
        self._start_kafka("kafka.tools.StorageTool", "format", "-t", "ZmFjdGQtdGVzdC1rYWZrYQ", "-c").wait()
        self._broker = self._start_kafka("kafka.Kafka")

    def run_model(self, model: ExactModel, duration_s: float) -> str:
        self._sinks = [self._start_sink(index) for index in range(2)]
        fault_thread = threading.Thread(target=self._inject_faults)
        fault_thread.start()
        try:
            summary = model.run_rounds(duration_s)
        finally:
            self._is_stopping.set()
            fault_thread.join()
        expected = {key: state.value for key, state in model.states.items() if state.value is not None}
        check(wait_until(lambda: self._read_topic() == expected, 150, 3), "the topic differs from the model")
        check(all(sink.poll() is None for sink in self._sinks), "a sink has exited")
        return f"{summary}, {len(self._read_lines())} records"

    def _inject_faults(self) -> None:
        while not self._is_stopping.wait(self._random.uniform(6, 14)):
            index = self._random.randrange(2)
            fault = self._random.choice(_FAULTS)
            print(time.strftime("%H:%M:%S"), "fault", fault, "on sink", index)
            if fault == "pause":
                pause_process(self._sinks[index], self._random.choice([3, 10, 14]))
            elif fault == "pause_broker":
                pause_process(self._broker, 7)
            elif fault == "kill_broker":
                kill_process(self._broker)
                self._broker = self._start_kafka("kafka.Kafka")
            elif fault == "unsubscribe":
                self._cluster.run_command("subscription", "delete", f"kafka/{_TOPIC}", must_succeed=False)
            elif self._sinks[index].poll() is None:
                self._sinks[index].send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                self._sinks[index].wait()
                self._sinks[index] = self._start_sink(index)

    def _read_topic(self) -> dict[str, str]:
        """Returns the last value of each key that has one."""
        self._cluster.start_java("TopicReader", self._address, _TOPIC, "topic.txt", classpath=self._classpath).wait()
        values: dict[str, str] = {}
        versions: dict[str, int] = {}
        for key, version_text, value in map(str.split, self._read_lines()):
            values[key] = value
            if version := int(version_text):
                check(version >= versions.get(key, 0), f"{key} has version {version} after {versions.get(key)}")
                versions[key] = version
        return {key: value for key, value in values.items() if value != "null"}

    def _read_lines(self) -> list[str]:
        return (self._cluster.directory / "topic.txt").read_text().splitlines()

    def _start_kafka(self, *arguments: str) -> Process:
        return self._cluster.start_process("kafka", [*JAVA, "-cp", self._classpath, *arguments, "kafka.properties"])

    def _start_sink(self, index: int) -> Process:
        options = ["--bootstrap-servers", self._address, "--topic", _TOPIC]
        return self._cluster.start_command(f"sink-{index}", "sink", "kafka", *options)
