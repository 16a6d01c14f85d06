#!/usr/bin/env bash
# A night of MeasurementSets as stores, with the programs of ../radio, aoflagger and WSClean.
# The first attempt at one set is killed after it has written, and so is the first at flagging another.
set -euo pipefail
here=$(dirname "$(realpath "$0")")
radio=$here/../radio
python=${PYTHON:-/usr/bin/python3}
export OPENBLAS_NUM_THREADS=1 PYTHONDONTWRITEBYTECODE=1
work=$(mktemp -d)
export WEIR_CLUSTER=$work/.weir
cd "$work"
weir up --pipeline "$here/pipeline.toml" --nodes 3 --memory 256MiB
trap 'weir down --discard >/dev/null && rm -r "$work"' EXIT
mkdir -p {disk,.weir/mnt/n1}/{raw,cal,flagged,images}

# unlucky STEP FOLDER SCAN: runs the step, and dies afterwards if that was planned.
cat >unlucky <<END
"$here/step" "\$@" || exit
! rm "$work/kill-\$1-\$3" 2>/dev/null || kill -KILL \$\$
END
touch kill-calibrate-scan1 kill-flag-scan2

for scan in 0 1 2; do
  "$python" "$radio/observe.py" $scan disk/raw/scan$scan.fits 0
  for step in calibrate flag; do "$here/step" $step "$work/disk" scan$scan; done
done
"$here/step" image "$work/disk"

weir work --step calibrate --node n1 --each 'raw/*.fits' -- sh "$work/unlucky" calibrate '{mount}' '{1}' &
weir work --step flag --node n2 --each 'cal/*.ms' -- sh "$work/unlucky" flag '{mount}' '{1}' &
weir work --step image --node n3 --each flagged -- "$here/step" image '{mount}' &
for scan in 0 1 2; do
  weir run --step observe --task $scan --node n1 -- \
    "$python" "$radio/observe.py" $scan .weir/mnt/n1/raw/scan$scan.fits 0
done
weir wait --saved --timeout 4min images/sky-image.fits
weir wait --saved --timeout 1min cal/scan{0,1,2}.ms
weir ls cal

for scan in 0 1 2; do
  "$python" "$here/same.py" {disk,archive}/cal/scan$scan.ms
done
"$python" "$radio/compare.py" {disk,archive}/images/sky-image.fits
