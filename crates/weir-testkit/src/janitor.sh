# Outlives a test in order to clean up after it. Arguments: the sandbox's folder, and seconds to live.
# Standard input is a pipe from the test, so it ends however the test does.
root=$1
read -r -t "$2"
overdue=$(($? > 128))

# Everything that the test started has inherited this variable. Killing a server also frees
# whatever hangs in its mount.
SECONDS=0
while ((SECONDS < 30)); do
  found=$(timeout -s KILL 5 grep --line-buffered -lsxzF "WEIR_SANDBOX=$root" /proc/[0-9]*/environ)
  # A search that was cut short proves nothing.
  (($? <= 2)) && [ -z "$found" ] && break
  # shellcheck disable=SC2046 # One word for each.
  kill -KILL $(cut -d/ -f3 <<<"$found")
  sleep 0.02
done

mounts() { awk -v root="$root/" 'index($5, root) == 1 { print $5 }' /proc/self/mountinfo | sort -r; }
for mount in $(mounts); do
  fusermount3 -uz "$mount" || umount -l "$mount"
done

# An overdue test is about to fail, and needs the logs.
((overdue)) && read -r
[ -z "$(mounts)" ] && [ -z "${WEIR_TEST_KEEP:-}" ] && rm -rf "$root"
