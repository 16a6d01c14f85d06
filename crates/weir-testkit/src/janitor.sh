# Outlives a test in order to clean up after it. Arguments: the sandbox's folder, and seconds to live.
# Standard input is a pipe from the test, so it ends however the test does.
root=$1
read -r -t "$2"
overdue=$(($? > 128))

# Everything that the test started has inherited this variable. Killing a server also frees
# whatever hangs in its mount.
for _ in {1..100}; do
  pids=$(timeout -s KILL 5 grep -lsxzF "WEIR_SANDBOX=$root" /proc/[0-9]*/environ | cut -d/ -f3)
  [ -z "$pids" ] && break
  # shellcheck disable=SC2086 # One word for each.
  kill -KILL $pids
  sleep 0.02
done

mounts() { awk -v root="$root/" 'index($5, root) == 1 { print $5 }' /proc/self/mountinfo | sort -r; }
for mount in $(mounts); do
  fusermount3 -uz "$mount" || umount -l "$mount"
done

# An overdue test is about to fail, and needs the logs.
((overdue)) && read -r
[ -z "$(mounts)" ] && [ -z "${WEIR_TEST_KEEP:-}" ] && rm -rf "$root"
