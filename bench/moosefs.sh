#!/usr/bin/env bash
# Runs MooseFS for `weir bench`: a master, two chunk servers on tmpfs, and two mounts.
# Lists the mounts in FOLDER/ready.json, and stops when standard input ends. Needs root.
#
# MooseFS will not keep chunk servers on 127.0.0.0/8, so the servers get a network namespace of
# their own, whose loopback device has a second address. Their mounts are visible outside it.
set -euo pipefail
if [[ $1 != --inside ]]; then
    exec unshare --net "$0" --inside "$@"
fi
folder=$2
programs=$(dirname "$0")/moosefs
PATH=$programs/usr/sbin:$programs/usr/bin:$PATH
address=10.0.0.1
state=$(mktemp -d /dev/shm/weir-moosefs.XXXXXX)
pids=()

stop() {
    umount --quiet --lazy "$folder"/mount? || true
    kill -KILL "${pids[@]}" || true
    wait 2>/dev/null
    rm -rf "$state"
}
trap stop EXIT

# Tries a command until it works, for 20 seconds at most.
await() {
    for _ in {1..200}; do
        "$@" && return
        sleep 0.1
    done
    echo "MooseFS did not start: $* keeps failing" >&2
    return 1
}

# serve PROGRAM NAME: starts a server with the settings on standard input.
serve() {
    mkdir -p "$state/$2"
    printf '%s\n' "WORKING_USER = root" "WORKING_GROUP = root" "NICE_LEVEL = 0" \
        "DISABLE_OOM_KILLER = 0" "DATA_PATH = $state/$2" | cat - /dev/fd/3 >"$state/$2.cfg"
    "$1" -f -c "$state/$2.cfg" start >"$folder/$2.log" 2>&1 &
    pids+=($!)
} 3<&0

has_two_copies() {
    echo probe >"$folder/mount0/probe" && mfsfileinfo "$folder/mount0/probe" | grep -q 'copy 2' &&
        return
    rm -f "$folder/mount0/probe"
    return 1
}

ip link set lo up
ip address add "$address/32" dev lo

mkdir "$state/master"
cp "$programs/var/lib/mfs/metadata.mfs.empty" "$state/master/metadata.mfs"
echo '* / rw,alldirs,admin,maproot=0:0' >"$state/exports"
serve mfsmaster master <<END
EXPORTS_FILENAME = $state/exports
REPLICATIONS_DELAY_INIT = 0
CHUNKS_SOFT_DEL_LIMIT = 1000
CHUNKS_HARD_DEL_LIMIT = 1000
END
await grep -q 'initialized properly' "$folder/master.log"

for n in 0 1; do
    mkdir "$state/disk$n" "$folder/mount$n"
    echo "$state/disk$n" >"$state/disks$n"
    serve mfschunkserver "chunks$n" <<END
MASTER_HOST = $address
CSSERV_LISTEN_PORT = $((9422 + n))
HDD_CONF_FILENAME = $state/disks$n
HDD_SPARSIFY_ON_WRITE = 0
HDD_TEST_SPEED = 0
END
    mfsmount -f -H "$address" -o mfscachemode=DIRECT,mfsnice=0,mfsallowoomkiller \
        -o mfsattrcacheto=0,mfsnoxattrs,mfslimitarenas=0 \
        -o mfsreadaheadleng=2097152,mfsreadaheadtrigger=2097152 \
        "$folder/mount$n" >"$folder/mount$n.log" 2>&1 &
    pids+=($!)
    await mountpoint -q "$folder/mount$n"
done
mfssetgoal 2 "$folder/mount0"
mfssettrashtime 0 "$folder/mount0"
await has_two_copies

python3 - "$folder" "${pids[@]}" >"$folder/ready.tmp" <<'END'
import json, sys
nodes = [{"mount": f"{sys.argv[1]}/mount{n}"} for n in (0, 1)]
print(json.dumps({"nodes": nodes, "other_pids": [int(pid) for pid in sys.argv[2:]]}))
END
mv "$folder/ready.tmp" "$folder/ready.json"
cat >/dev/null
