#!/bin/bash
# run.py, with libfuse's example file system beside tmpfs and weir. It passes each request straight on
# to tmpfs, so it shows what FUSE itself costs. It needs fuse3 and libfuse3-dev. Arguments go to run.py.
#
# In "asked" the kernel asks about every name, as it must where the answer depends on the caller.
# In "cached" it keeps names, attributes and pages for a day, as it may when there is one host.
set -euo pipefail

scratch=$(mktemp -d -p /dev/shm)
clean_up() {
    for name in asked cached; do
        fusermount3 -uz "$scratch/$name" || true
    done
    rm -rf "$scratch"
}
trap clean_up EXIT

read -ra flags < <(pkg-config --cflags --libs fuse3)
cc -O2 -o "$scratch/passthrough" /usr/share/doc/libfuse3-dev/examples/passthrough_ll.c "${flags[@]}"
mkdir "$scratch"/{asked,cached,files}
# It keeps a descriptor for each file that the kernel knows.
ulimit -n "$(ulimit -Hn)"
"$scratch/passthrough" -o "source=$scratch/files,cache=auto,timeout=0" "$scratch/asked"
"$scratch/passthrough" -o "source=$scratch/files,cache=always" "$scratch/cached"
"$(dirname "$0")/run.py" --also "$scratch/asked" --also "$scratch/cached" "$@"
