# shellcheck shell=bash
# Sets JAVA_HOME to a JDK 25 or later, or exits with advice. Sourced by the other scripts.

is_jdk_25() {
  [ -x "$1/bin/java" ] && grep -Eqs '^JAVA_VERSION="(2[5-9]|[3-9][0-9])' "$1/release"
}

find_jdk() {
  local on_path home
  on_path=$(command -v java) && on_path=$(dirname "$(dirname "$(readlink -f "$on_path")")")
  for home in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/*jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if is_jdk_25 "$home"; then
      export JAVA_HOME=$home
      return
    fi
  done
  echo "tallow: no JDK 25 found. Install one (https://adoptium.net) and set JAVA_HOME to it." >&2
  exit 1
}

need_maven() {
  command -v mvn >/dev/null && return
  echo "tallow: building needs Maven 3.8 or later (Debian: apt-get install maven)." >&2
  exit 1
}

find_jdk
