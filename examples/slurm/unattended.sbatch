#!/bin/bash
# A night that loses a node in its third scan, and finishes with nobody awake:
#
#     sbatch examples/slurm/unattended.sbatch
#
# seq, tr and cat stand in for your programs. Submit it from a folder that all hosts share.
# All six images come to results/images. The last four lack a chunk, and a note beside each says so.
#
#SBATCH --job-name=unattended
#SBATCH --nodes=4
#SBATCH --ntasks-per-node=3
#SBATCH --time=10
#SBATCH --no-kill
# shellcheck disable=SC2016 # The quoted variables are set on the tasks' own hosts.
set -euo pipefail
export WEIR_CLUSTER=$PWD/weir-$SLURM_JOB_ID

cat > "night-$SLURM_JOB_ID.toml" <<'RULES'
[steps]
ingest    = { tasks = 4 }
calibrate = { retry = "clean", time_limit = "1m" }
image     = { retry = "clean", time_limit = "1m" }

[[files]]
path    = "raw/*/*.vis"
writer  = "ingest"
readers = ["calibrate"]
commit  = "close"
stream  = true
keep    = "until-read"

[[files]]
path    = "cal/*/*.vis"
writer  = "calibrate"
readers = ["image"]
keep    = { until = "images/{1}.txt" }

[[directories]]
path     = "cal/*"
writer   = "calibrate"
readers  = ["image"]
commit   = { files = 4, matching = "*.vis" }
at_least = 3
deadline = "1m"

[[files]]
path    = "images/*.txt"
writer  = "image"
save_to = "results"
RULES

weir up --pipeline "night-$SLURM_JOB_ID.toml" --memory 256MiB --supervise
trap 'weir down --discard' EXIT

# One on each host. A rank that fails must not take the others with it.
everywhere() {
  srun --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --ntasks=4 --ntasks-per-node=1 "$@" &
  # The slurmd of Slurm 22.05 has been seen to die when several steps reach it in the same instant.
  sleep 1
}

# The fault. Leave it out of a real night.
lose_this_node() {
  weir wait images/1.txt images/2.txt
  kill -KILL "$(weir status --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["nodes"][3]["pid"])')"
  exit 1
}

receive() {
  for scan in 1 2 3 4 5 6; do
    mkdir -p "$WEIR_MOUNT/raw/$scan"
    {
      seq -f "$scan $SLURM_PROCID %g" 1000
      if ((scan == 3 && SLURM_PROCID == 3)); then lose_this_node; fi
      sleep 1
    } > "$WEIR_MOUNT/raw/$scan/$SLURM_PROCID.vis"
  done
}
export -f lose_this_node receive

everywhere weir work --step image --each 'cal/*' -- \
  sh -c 'mkdir -p "${2%/*}" && cat "$1"/*.vis > "$2"' - {} '{mount}/images/{1}.txt'
everywhere weir work --step calibrate --each 'raw/*/*.vis' --slots 2 -- \
  sh -c 'mkdir -p "${2%/*}" && tr " " : < "$1" > "$2"' - {} '{mount}/cal/{1}/{2}.vis'
everywhere weir run --step ingest -- bash -ec receive

# The lost node's ranks fail, so the saved images are the proof of the night.
wait
weir wait --saved images/{1..6}.txt
echo "The images are ready."
