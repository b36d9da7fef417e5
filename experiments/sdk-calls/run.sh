#!/usr/bin/env bash
# Usage: experiments/sdk-calls/run.sh "PHASE..." VARIANT...
# Runs the phases of CallLoad.java with variants of the client SDK. A variant is "current", the class
# directory of another build of the client, or CONSTANT=VALUE, which changes one constant of this one.
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
source bin/find-jdk.sh
bin/factd --version >/dev/null
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
export CLASSPATH="$directory/current:$PWD/cli/target/factd-cli.jar:$PWD/cli/target/lib/*"
"$JAVA_HOME/bin/javac" -proc:none -d "$directory/current" experiments/sdk-calls/*.java

class_directories=()
for variant in "${@:2}"; do
  case $variant in
    current) class_directories+=("$directory/current") ;;
    *=*)
      source_file=$(grep -rl " ${variant%=*} = " client/src/main)
      variant_directory=$directory/${variant:0:7}=${variant#*=}
      mkdir "$variant_directory"
      sed "s/ ${variant%=*} = .*;/ ${variant%=*} = ${variant#*=};/" "$source_file" >"$variant_directory/${source_file##*/}"
      "$JAVA_HOME/bin/javac" -proc:none "$variant_directory"/*.java
      class_directories+=("$variant_directory")
      ;;
    *) class_directories+=("$variant") ;;
  esac
done
"$JAVA_HOME/bin/java" --enable-native-access=ALL-UNNAMED --sun-misc-unsafe-memory-access=allow \
  CallBench "$directory/data" "$1" "${class_directories[@]}"
