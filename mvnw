#!/usr/bin/env bash
# Runs the pinned Maven version on JDK 25. The installed Maven fetches that version once, so the
# download follows the user's own mirror and proxy settings.
set -euo pipefail

version=3.9.11
root=$(cd "$(dirname "$0")" && pwd)
cache=$HOME/.m2/wrapper
JAVA_HOME=$("$root/bin/find-jdk")

if [[ ! -x $cache/apache-maven-$version/bin/mvn ]]; then
  command -v mvn >/dev/null || { echo "mvnw: mvn is not on PATH; install Maven 3.6.3 or later" >&2; exit 1; }
  mkdir -p "$cache"
  download=$(mktemp -d "$cache/download.XXXXXX")
  (cd "$download" && mvn -B -q org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
    -Dartifact="org.apache.maven:apache-maven:$version:tar.gz:bin" -DoutputDirectory="$download") >&2
  tar -xzf "$download"/*.tar.gz -C "$download"
  mv "$download/apache-maven-$version" "$cache/"
  rm -r "$download"
fi
export JAVA_HOME
exec "$cache/apache-maven-$version/bin/mvn" "$@"
