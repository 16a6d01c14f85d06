#!/usr/bin/env bash
# Three steps of shell tools on three nodes. They start together, the last one first.
set -eu
weir up --pipeline "$(dirname "$0")/pipeline.toml"
trap 'weir down --discard' EXIT
step() { weir run --step "$1" --node "$2" -- bash -o pipefail -c "cd \"\$WEIR_MOUNT\" && $3"; }

step total n3 'wc -l < sevens.txt' & total=$!
step sift  n2 'gzip -dc numbers.gz | grep 7 > sevens.txt' &
step count n1 'seq 1000000 | gzip > numbers.gz' &
wait $total           # prints 468559
wait
