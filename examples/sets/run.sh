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

# Each step is a script, which takes the folder of the data and the name of a scan.
cat >calibrate <<END
"$python" "$radio/calibrate.py" "\$1/raw/\$2.fits" "\$1/cal/\$2.ms"
END
cat >flag <<'END'
aoflagger -j 1 "$1/cal/$2.ms" >"$1/flagged/$2.log"
END
# The listing waits for all the flaggers. WSClean then writes a MODEL_DATA column into each set.
cat >image <<'END'
ls "$1/flagged" >/dev/null &&
  wsclean -quiet -j 1 -size 256 256 -scale 5asec -niter 500 -mgain 0.8 \
    -temp-dir "$1/images" -name "$1/images/sky" "$1"/cal/*.ms
END
# unlucky STEP FOLDER SCAN: runs the step, and dies afterwards if that was planned.
cat >unlucky <<END
sh "$work/\$1" "\$2" "\$3" || exit
! rm "$work/kill-\$1-\$3" 2>/dev/null || kill -KILL \$\$
END
touch kill-calibrate-scan1 kill-flag-scan2

for scan in 0 1 2; do
  "$python" "$radio/observe.py" $scan disk/raw/scan$scan.fits 0
  for step in calibrate flag; do sh $step "$work/disk" scan$scan; done
done
sh image "$work/disk"

weir work --step calibrate --node n1 --each 'raw/*.fits' -- sh "$work/unlucky" calibrate '{mount}' '{1}' &
weir work --step flag --node n2 --each 'cal/*.ms' -- sh "$work/unlucky" flag '{mount}' '{1}' &
weir work --step image --node n3 --each flagged -- sh "$work/image" '{mount}' &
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
