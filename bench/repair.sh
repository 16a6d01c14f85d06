#!/bin/bash
# Usage: repair.sh WEIR. Kills one of 50 local nodes, which holds 33 files as if they were a night's 5 GB,
# and compares what repair moves with the most that any one node sends or receives of it.
set -euo pipefail
weir=$(realpath "$1")
cd "$(mktemp -d)"
"$weir" up --nodes 50 --memory 512MiB --spill 0 > /dev/null
trap '"$weir" down --discard > /dev/null; rm -r "$PWD"' EXIT
for n in $(seq 33); do
    mkdir ".weir/mnt/n25/scan$n"
    head -c 5M /dev/urandom > ".weir/mnt/n25/scan$n/chunk"
done
"$weir" status --json > before
kill -KILL "$(jq '.nodes[24].pid' before)"
until "$weir" status --json | tee after | jq -e '.nodes[24].state == "down" and .files.under_replicated == 0' > /dev/null; do
    sleep 0.2
done
jq -rs '[map(.nodes | del(.[24])) | transpose[] | [.[1].sent_bytes - .[0].sent_bytes, .[1].received_bytes - .[0].received_bytes]]
    | (map(.[0]) | add) as $all
    | "\($all / 1e6 | round) MB: \($all / (map(.[0]) | max) | round) times what the busiest node sent, and \($all / (map(.[1]) | max) | round) times what the busiest received"' before after
