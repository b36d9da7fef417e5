# Sourced by the simulation's scripts, with $root set. Builds the module, and sets $class_path.
source "$root/bin/find-jdk.sh"
(cd "$root" && mvn -q -B -pl simulation -am package -DskipTests >&2)
class_path=$root/simulation/target/classes:$(<"$root/simulation/target/classpath.txt")

# Usage: run_simulation CLASS_PATH [OPTION...]
run_simulation() {
  "$JAVA_HOME/bin/java" "@$root/launcher/src/main/resources/dev/factd/launcher/common.options" \
    -XX:+UseParallelGC -XX:ParallelGCThreads=4 -Xmx3g \
    -cp "$1" dev.factd.simulation.SimulationCommand "${@:2}"
}
