#!/usr/bin/env bash
# Three nights on one cluster, with the programs of ../radio. The second loses an ingest node.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
radio=$here/../radio
python=${PYTHON:-/usr/bin/python3}
export OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
work=$(mktemp -d)
export WEIR_CLUSTER=$work/.weir
mounts=$WEIR_CLUSTER/mnt
cd "$work"
weir up --pipeline "$here/pipeline.toml" --nodes 4 --memory 256MiB
trap 'weir down --discard >/dev/null && rm -r "$work"' EXIT

# task NODE STEP ID COMMAND...: runs in the night's folder. The mount that it stands in picks the node.
task() { env -C "$mounts/$1/$night" weir run --step "$2" --task "$3" -- "${@:4}"; }
observe() { task "$1" observe "$2" "$python" "$radio/observe.py" "$2" "raw/scan$2.fits" "${@:3}"; }
calibrate() { task "$1" calibrate "$2" "$python" "$radio/calibrate.py" "raw/scan$2.fits" "cal/scan$2.ms"; }
image() {
  task n4 image sky sh -c 'wsclean -quiet -j 1 -size 256 256 -scale 5asec -niter 1000 \
    -temp-dir images -name images/sky cal/*.ms'
}

# Takes scans from the queue until it is empty. A scan is claimed by removing its ticket.
worker() {
  for scan in 0 1 2; do
    if rm "queue/$scan" 2>/dev/null; then calibrate "$1" $scan || true; fi
  done
}

# Starts all of a night at once. The arguments go to the observation of scan 0, on n1.
begin() {
  echo "== $night"
  mkdir -p "$mounts/n2/$night"/{raw,cal,images} queue
  touch queue/{0,1,2}
  image &
  worker n3 &
  worker n4 &
  observe n1 0 "$@" &
  observe n2 1 &
  observe n2 2 &
}

# Waits for the image to reach the archive, and makes the cluster ready for the next night.
end() {
  weir wait --saved --timeout 2min "$night/images/sky-image.fits"
  weir rm -r "$night"
  weir reset
}

night=monday
begin
wait
end

night=tuesday
begin 2 # seconds for each integration, so that n1 dies in the middle of its scan
until (($(stat -c %s "$mounts/n3/$night/raw/scan0.fits" 2>/dev/null || echo 0) > 100000)); do sleep 0.1; done
kill -KILL "$(weir status --json | "$python" -c 'import json, sys; print(json.load(sys.stdin)["nodes"][0]["pid"])')"
wait
weir why "$night/images/sky-image.fits"

weir accept "$night/raw"
weir write-off --node n1
weir retries | bash -e
end

weir up
night=wednesday
begin
wait
end

image_of() { echo "archive/$1/images/sky-image.fits"; }
echo "== Tuesday, without most of a scan"
"$python" "$radio/compare.py" "$(image_of tuesday)"
echo "== Monday and Wednesday"
"$python" "$radio/compare.py" "$(image_of monday)" "$(image_of wednesday)"
weir status | sed -n 1p
