#!/bin/sh
# Installs the peers, builds Rille, and hands its arguments to batch.py. Needs root, Debian 12 and Python 3.11.
set -eu
here=$(cd "$(dirname "$0")" && pwd)

if [ "$(dpkg-query --show --showformat='${db:Status-Status} ' iproute2 libnorm1 2>&1)" != "installed installed " ]; then
    apt-get update -qq
    apt-get install -qq iproute2 libnorm1
fi
[ -d "$here/.venv" ] || python3 -m venv "$here/.venv"
# Zenoh 1.10.2 sometimes floods a multicast link with subscriber declarations, so the older one does better.
"$here/.venv/bin/pip" install --quiet --disable-pip-version-check \
    eclipse-zenoh==1.7.2 cyclonedds==11.0.1 numpy zstandard "$here/../../python" >&2
cargo build --release --manifest-path "$here/../../Cargo.toml" --target-dir "$here/../../target" --package rille

exec "$here/.venv/bin/python" "$here/batch.py" "$@"
