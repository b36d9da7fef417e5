# Source this file from bash. It exports JAVA_HOME with Java 25 or newer, or fails with a message.

is_supported_jdk() {
  [[ -x $1/bin/java && -r $1/release && $(<"$1/release") =~ JAVA_VERSION=\"([0-9]+) ]] &&
    ((BASH_REMATCH[1] >= 25))
}

find_jdk() {
  local candidate path_java
  is_supported_jdk "${JAVA_HOME:-}" && return
  path_java=$(readlink -f "$(command -v java)" 2>/dev/null) || path_java=
  for candidate in "${path_java%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home ~/.sdkman/candidates/java/* ~/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      JAVA_HOME=$candidate
      return
    fi
  done
  echo "factd: found no JDK 25 or newer. Install one (https://adoptium.net), and set JAVA_HOME to it." >&2
  return 1
}

export JAVA_HOME
find_jdk
