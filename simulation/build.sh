# Sourced by the simulation's scripts, with $root set. Builds the module, and sets $class_path.
source "$root/bin/find-jdk.sh"
# SKIP_BUILD=1 uses the last build.
[[ -n ${SKIP_BUILD:-} ]] || (cd "$root" && mvn -q -B -pl simulation -am package -DskipTests >&2)
class_path=$root/simulation/target/classes:$(<"$root/simulation/target/classpath.txt")

# Usage: run_java JAVA_ARGUMENT...
run_java() {
  "$JAVA_HOME/bin/java" "@$root/launcher/src/main/resources/dev/factd/launcher/common.options" \
    -XX:+UseParallelGC -XX:ParallelGCThreads=4 "$@"
}

# Usage: run_simulation CLASS_PATH [OPTION...]
run_simulation() {
  run_java -Xmx3g -ea:dev.factd.core.table.WorkCounter -cp "$1" dev.factd.simulation.SimulationCommand "${@:2}"
}
