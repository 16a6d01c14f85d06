#!/usr/bin/env bash
# Builds weir, and puts its peers in target/release/peers, where `weir bench` finds them.
# Needs Debian or Ubuntu, and pip. Nothing is installed anywhere else, and no service is started.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo build --release --workspace
peers=$(realpath -m "${CARGO_TARGET_DIR:-target}/release/peers")
rm -rf "$peers"
mkdir -p "$peers/packages"

# The wheel holds ADIOS2's C library.
python3 -m pip install --quiet --no-deps --target "$peers" 'adios2==2.12.*'

(cd "$peers/packages" && apt-get download -qq moosefs-master moosefs-chunkserver moosefs-client)
for package in "$peers"/packages/*.deb; do
    dpkg --extract "$package" "$peers/moosefs"
done
rm -r "$peers/packages"
cp bench/moosefs.sh "$peers"
