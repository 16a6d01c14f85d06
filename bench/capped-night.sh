#!/usr/bin/env bash
# A flat-out night in which the network is the limit. Needs root, iproute2 and python3.
#
#   bench/capped-night.sh [FOLDER WITH weir AND weir-telescope] [OPTIONS OF THE NIGHT]
#
# Each of HOSTS nodes gets a network namespace, and a link of MBIT each way to one switch. Ingest
# runs on the first half, as two tasks on each. CALIBRATORS is as many, unless it is set.
# With CHUNKS, it is instead four paced scans of that many chunks. The last host only images them,
# and each is four times its memory.
# The machine's own network is not touched.
set -euo pipefail
if [[ ${1-} != --inside ]]; then
    exec unshare --net "$0" --inside "$@"
fi
PATH=$(realpath "${2-target/release}"):$PATH
hosts=${HOSTS-6} mbit=${MBIT-1000}
half=$((hosts / 2))
writers=$((half * 2)) imagers=$((hosts - half))
readers=$imagers memory=$((1 << 30)) shape=(--chunk 4MB --pace 0)
if [[ -n ${CHUNKS-} ]]; then
    writers=$CHUNKS readers=$((readers - 1)) imagers=1 memory=$((1 << 28))
    chunk=$((4 * memory / CHUNKS))
    shape=(--chunk "$chunk" --pace $((chunk / 15)) --call 64KiB --gap 15 --scans 4 --scheduled --order each)
fi
calibrators=${CALIBRATORS-$writers}
night=(--writers "$writers" --calibrators "$calibrators" --imagers "$imagers" "${shape[@]}"
    --calibrate-work 1 --image-work 1 "${@:3}")
folder=$(mktemp -d --tmpdir weir-capped.XXXXXX)
export WEIR_CLUSTER=$folder/cluster
holders=()

stop() {
    weir down --discard >/dev/null || true
    kill "${holders[@]}"
    wait
    [[ -n ${KEEP_LOGS-} ]] || rm -rf --one-file-system "$folder"
}
trap stop EXIT

on() { nsenter --net="/proc/${holders[$1]}/ns/net" -- "${@:2}"; }

ip link set lo up
ip link add switch up type bridge
ip address add 198.18.0.254/24 dev switch
cap=(root tbf rate "${mbit}mbit" burst 256kb latency 10ms)
for ((host = 0; host < hosts; host++)); do
    unshare --net sleep infinity &
    holders+=($!)
    while [[ $(readlink "/proc/$!/ns/net") == "$(readlink /proc/self/ns/net)" ]]; do sleep 0.01; done
    ip link add "port$host" type veth peer name eth0 netns $!
    ip link set "port$host" master switch up
    tc qdisc add dev "port$host" "${cap[@]}"
    on $host ip -batch - <<<"link set lo up
        link set eth0 up
        address add 198.18.0.$((host + 1))/24 dev eth0"
    on $host tc qdisc add dev eth0 "${cap[@]}"
    addresses+=("--host=h$host=198.18.0.$((host + 1))")
done

weir-telescope pipeline "${night[@]}" >"$folder/night.toml"
weir init "${addresses[@]}" --pipeline "$folder/night.toml" --memory "$memory" --spill 4GiB >/dev/null
for ((host = 0; host < hosts; host++)); do
    on $host weir node --name "h$host" 2>"$folder/h$host.log" &
done
for _ in {1..100}; do
    [[ $(weir status 2>&1) == healthy* ]] && break
    sleep 0.1
done

mkdir "$folder/logs"
seed=$RANDOM start=$(($(date +%s) + 2 + writers / 50)) tasks=()
# launch STEP TASKS FIRST_HOST HOSTS
launch() {
    for ((task = 0; task < $2; task++)); do
        host=$(($3 + task % $4))
        # shellcheck disable=SC2016
        on $host weir run --node "h$host" --step "$1" -- sh -c 'exec weir-telescope "$@" --root "$WEIR_MOUNT"' - \
            "$1" --task $task --seed $seed --start-at $start --logs "$folder/logs" "${night[@]}" &
        tasks+=($!)
    done
}
launch ingest "$writers" 0 "$half"
launch calibrate "$calibrators" "$half" "$readers"
launch image "$imagers" $((hosts - imagers)) "$imagers"
for task in "${tasks[@]}"; do wait "$task"; done

weir-telescope summary "$folder/logs"
python3 - "$mbit" "$half" "$imagers" "$(weir-telescope summary --json "$folder/logs")" \
    "$(weir status --json)" "$(ip -json -stats link)" <<'END'
import json, sys
mbit, ingest_hosts, reader_hosts = map(int, sys.argv[1:4])
night, status, links = map(json.loads, sys.argv[4:])
raw, seconds, rate = night["raw_bytes"], night["night_s"], mbit * 1e6 / 8
ports = [link["stats64"] for link in links if link["ifname"].startswith("port")]
use = {way: [port[seen]["bytes"] / rate / seconds for port in ports] for way, seen in [("out", "rx"), ("in", "tx")]}
for way, shares in use.items():
    print(f"{'use of each link, ' + way:33}" + " ".join(f"{share:.0%}" for share in shares))
if reader_hosts == 1:
    scans = night["scans"]
    shares = [raw / len(scans) / rate / (scan["to_image_s"] - scan["to_firing_s"]) for scan in scans]
    print("a scan's bytes, of the imager's link from the firing  " + " ".join(f"{share:.0%}" for share in shares))
else:
    # A reader's host takes in its share of the raw bytes, and the calibrated ones that it images but did not write.
    needed = max(raw / ingest_hosts, raw * (2 - 1 / reader_hosts) / reader_hosts) / rate
    print(f"least time on these links        {needed:.3f} s, {needed / seconds:.0%} of the night")
print(f"bytes sent for each written      {sum(node['sent_bytes'] for node in status['nodes']) / raw / 2:.3f}")
END
