# A long line aborted `weir check`

**How it showed.** A warning past column 65,535 of a one-line CAPIO-CL file panicked.

**Cause.** The library that draws the excerpt pads with a format width.

**Fix.** Lines above 2,000 bytes are not quoted. The file, line and message are still given.

**Test.** weir-rules `check`: `a_finding_far_into_a_long_line_can_be_shown`.
