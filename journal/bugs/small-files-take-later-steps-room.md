# Small files grew into the next step's room

**How it showed.** Files of 2,100 bytes filled the first share, doubled on their way to disk, and left the second step none.

**Cause.** A file counted for its bytes in memory, and for whole pages on disk.

**Fix.** What a file's last page will waste counts from the start.

At first up to 127 bytes of each counted twice. A full node then gained a little room with each file that went to disk, and its stalled writers crept on for a minute, at a few files a second.
The reproducer waits for them to stand still, and so ran out of its time.

**Test.** `small_files_take_the_same_room_once_they_are_on_disk`.

**Cost.** A node holds up to half as many tiny files in memory before its writers stall.
