# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME as the first JDK of version 25 or newer.

find_java_home() {
  local candidate release path_home="" version_pattern=$'(^|\n)JAVA_VERSION="([0-9]+)'
  if command -v java >/dev/null; then
    path_home=$(readlink -f "$(command -v java)")
    path_home=${path_home%/*/*}
  fi
  for candidate in "${JAVA_HOME:-}" "$path_home" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [ -f "$candidate/release" ] && [ -x "$candidate/bin/java" ]; then
      read -r -d '' release <"$candidate/release" || true
      if [[ $release =~ $version_pattern ]] && [ "${BASH_REMATCH[2]}" -ge 25 ]; then
        JAVA_HOME=$candidate
        return 0
      fi
    fi
  done
  echo "rubicell: JDK 25 or newer was not found. Install one, for example from" \
    "https://adoptium.net/temurin/releases/?version=25, and set JAVA_HOME to it." >&2
  return 1
}

find_java_home || exit 2
export JAVA_HOME
