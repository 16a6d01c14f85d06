# `weir check` accepted a count under which closed files did not commit

`raw/*` had `{ files = 2 }`, and `raw/scan*/*.vis` had `"close"`. `weir check` accepted that, but the files committed only with their task, and failed with it long after their close. 0.8.0 committed them.
It came with [the rule for counts](../what-a-directory-counts.md), before any release had that.

**Cause.** The check looked at one example of the directory, `raw/a`, in which the files' rule matches nothing. The servers go by each real path, and hold such a file back.

**Fix.** The check also runs the two patterns abreast, to find a directory that both speak of.

**Test.** weir-rules `declared::a_count_needs_matching_only_where_a_temporary_name_could_commit_early`.
