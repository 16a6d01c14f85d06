# An imager behind a slow link left images late

**Found by** [the timing of the release](../timing-the-release-0.12.0.md#slow-and-crashed-nodes).

**How it shows.** One imaging worker is behind a link of 20 Mbit/s. In two nights its scans were moved, and the latest image came after 3.4 and 3.7 s. The third had 6 of its 10 images when it was stopped, 15 s after its last scan. No image was wrong.

**Open.** Its logs were not kept, so the cause is not known, nor whether the images would have come.
