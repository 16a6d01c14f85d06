#!/usr/bin/env bash
# Makes an image with astropy, casacore and WSClean: on disk, and then through weir on three nodes.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
python=${PYTHON:-/usr/bin/python3}
export OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
work=$(mktemp -d)
export WEIR_CLUSTER=$work/.weir
cd "$work"
weir up --pipeline "$here/pipeline.toml" --nodes 3 --memory 256MiB
trap 'weir down --discard >/dev/null && rm -r "$work"' EXIT

# Each step is a command, run in the folder of the data by $1: `on_disk` or `on_weir`.
observe() { $1 observe n1 "$python" "$here/observe.py" "$2" "raw/scan$2.fits"; }
calibrate() { $1 calibrate n2 "$python" "$here/calibrate.py" "raw/scan$2.fits" "cal/scan$2.ms"; }
# Once `cal` has fired it takes no new files, so WSClean keeps its temporary ones elsewhere.
image() {
  $1 image n3 sh -c 'wsclean -quiet -j 1 -size 256 256 -scale 5asec -niter 500 -mgain 0.8 \
    -no-update-model-required -temp-dir images -name images/sky cal/*.ms'
}
on_disk() { env -C disk "${@:3}"; }
on_weir() { weir run --step "$1" --node "$2" -- env -C ".weir/mnt/$2" "${@:3}"; }
finish() {
  for job in "${jobs[@]}"; do wait "$job"; done
  jobs=()
}

mkdir -p {disk,.weir/mnt/n1}/{raw,cal,images}
jobs=()
for step in observe calibrate; do
  for scan in 0 1 2; do $step on_disk $scan & jobs+=($!); done
  finish
done
image on_disk

# Everything starts at once, the last step first.
image on_weir & jobs+=($!)
for step in calibrate observe; do
  for scan in 0 1 2; do $step on_weir $scan & jobs+=($!); done
done
finish

"$python" "$here/compare.py" {disk,.weir/mnt/n1}/images/sky-image.fits
