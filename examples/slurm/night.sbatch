#!/bin/bash
# A whole night in one job, with all three steps running at once:
#
#     sbatch examples/slurm/night.sbatch
#
# weir-telescope stands in for your programs. Submit it from a folder that all hosts share.
#
#SBATCH --job-name=night
#SBATCH --nodes=3
#SBATCH --ntasks-per-node=3
#SBATCH --time=10
#SBATCH --no-kill
set -euo pipefail

tasks=$SLURM_JOB_NUM_NODES
night=(--writers "$tasks" --calibrators "$tasks" --imagers "$tasks" --scans 8)
export WEIR_CLUSTER=$PWD/weir-$SLURM_JOB_ID

# The images' rule comes last, so this line ends up in it.
{ weir-telescope pipeline "${night[@]}"; echo 'save_to = "results"'; } > "night-$SLURM_JOB_ID.toml"

# One server on each host. Add --interface ib0 to choose the network, and --data-dir for the spill disk.
weir up --pipeline "night-$SLURM_JOB_ID.toml" --memory 256MiB
trap 'weir report --output "night-$SLURM_JOB_ID.html" || true; weir down --discard' EXIT

# srun comes first and `weir run` second, so that each rank is one task of the step.
step() {
  # shellcheck disable=SC2016 # These variables are set on the ranks' own hosts.
  srun --overlap --ntasks="$tasks" --ntasks-per-node=1 weir run --step "$1" -- \
    bash -c 'exec weir-telescope "$@" --root "$WEIR_MOUNT" --task "$SLURM_PROCID"' - \
    "$1" "${night[@]}" --seed "$SLURM_JOB_ID" --logs "$WEIR_CLUSTER/timings"
}

running=()
for name in image calibrate ingest; do
  step "$name" &
  running+=($!)
  # The slurmd of Slurm 22.05 has been seen to die when several steps reach it in the same instant.
  sleep 1
done
for pid in "${running[@]}"; do
  wait "$pid"
done
echo "The images are ready."
