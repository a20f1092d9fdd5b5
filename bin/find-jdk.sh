# shellcheck shell=bash
# Sourced by the other scripts: exports JAVA_HOME for a JDK 25 or later, or exits with installation advice.

is_supported_jdk() {
  local version
  [ -x "$1/bin/java" ] && [ -f "$1/release" ] || return 1
  version=$(sed -n 's/^JAVA_VERSION="\([0-9]*\).*/\1/p' "$1/release")
  [ "${version:-0}" -ge 25 ]
}

find_jdk() {
  local candidate path_jdk=""
  if command -v java >/dev/null; then
    path_jdk=$(dirname "$(dirname "$(readlink -f "$(command -v java)")")")
  fi
  for candidate in "${JAVA_HOME:-}" "$path_jdk" /usr/lib/jvm/* "${HOME:-}"/.sdkman/candidates/java/*; do
    if is_supported_jdk "$candidate"; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "lockstep: JDK 25 or later is required. Install one from https://adoptium.net and set JAVA_HOME." >&2
  exit 1
}

find_jdk
