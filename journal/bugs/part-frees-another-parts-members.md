# A part freed the members of another

**Found by** independent testing, before any release.

**How it showed.** With no fault, one part succeeded, members of another were freed, and that one was given up. There were two ways.

| Rule | Cause | Fix |
|---|---|---|
| `"until-read"` | Each part read the headers of the whole scan. That reads all of a small file, and one task's success frees it | A part frees nothing but its own members in the directories that are shared out |
| `until` one part's output, with `any_version` | That output's commit frees all members. The refusal of the rule without `any_version` had advised it | `weir work --parts` refuses both |

**Tests.** `work parts::a_part_frees_nothing_of_another_that_it_has_looked_at`, and `members_that_no_part_could_free_are_refused` in `weir-rules`.

**Cost.** A file in such a directory that is no member is never freed by one of several parts. weir cannot tell one member's side file from a header that all parts need.
