# weir refused its own translation of CAPIO-CL

**How it showed.** An `exclude` with `?` gave a `matching` of `!**.{?,/}tmp`. A property test met this now and then.

**Cause.** CAPIO-CL's `?` matches a slash, and that was kept in a pattern for single names.

**Fix.** Slashes are taken out of such a pattern's sets.

**Test.** weir-rules `capio`: `a_translation_with_wildcards_in_its_exclusions_is_accepted`.
