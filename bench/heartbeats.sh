#!/bin/bash
# Usage: heartbeats.sh WEIR [FILES]. Gives five nodes' catalogs one kind of heavy work after another,
# and prints the longest that any heartbeat has waited so far. A leader is replaced at 1,000 ms.
set -euo pipefail
weir=$(realpath "$1") files=${2:-100000}
cd "$(mktemp -d)"
night() { printf '[[files]]\npath = "raw/*"\ncommit = "close"\n%s\n' "$1"; }
others() { for n in $(seq 2000); do printf '[[files]]\npath = "beam%s/**/*_*.dat"\n' "$n"; done; }
night '' > night.toml
"$weir" up --pipeline night.toml --nodes 5 --memory 1GiB > /dev/null
trap '"$weir" down --discard > /dev/null; rm -r "$PWD"' EXIT
after() {
    sleep 2
    local waited
    waited=$("$weir" status --json | jq '[.nodes[].longest_heartbeat_wait_ms] | max')
    echo "$1: $waited ms; $(cat .weir/logs/*.log | grep -c ': leading') elections so far"
}
mkdir .weir/mnt/n1/raw
for writer in $(seq 20); do
    folder=.weir/mnt/n$((writer % 4 + 1))/raw
    (for n in $(seq $((files / 20))); do echo > "$folder/$writer-$n.vis"; done) &
done
wait
after "creating $files files"
for _ in $(seq 20); do find .weir/mnt/n5/raw > /dev/null & done
"$weir" ls raw > /dev/null
wait
after "a new view and 21 listings"
{ night ''; others; } > night.toml
"$weir" apply night.toml > /dev/null 2>&1
after "2,000 more rules"
{ night 'keep = { until = "done", any_version = true }'; others; printf '[[files]]\npath = "done"\nwriter = "last"\n'; } > night.toml
"$weir" apply night.toml > /dev/null 2>&1
after "a new rule for every file"
"$weir" add > /dev/null
"$weir" drain n5 > /dev/null 2>&1
after "snapshots for a new node"
