# The table of scans called a scan whole or done that was not

**Found by** independent testing. It was in no release, and no file or reader was harmed.

| What it showed | Cause | Fix |
|---|---|---|
| A scan with a member or store that `weir accept` had cut short was not `short`, in any command or metric | Marks were counted as commits brought their times, and an acceptance brings none | The count follows each change of a member's entry |
| A whole scan was `short`, for an incomplete file that was no member, or had been written again | The same | The same |
| A scan was `done` for 2 s while one of its parts waited for a slot, and would be while a lost part awaited its retry | Any result, with no reader at work, made it done | Nodes count the parts that have finished, and it is `reading` until all have |
| It was `done` once a quick step had read it, though its imager had not | The same | Each listed step that has begun tonight must have finished with it |
| A `failed` scan became `done` with `weir reset` | A failure counted only while its step had one | After a reset, it counts unless that step had finished with the scan |
| A `done` scan became `failed` when its members were cleared away | Lost members came before the readers' state | They count only until its result is made |
| A store that is a scan had "0" members | | It has "1 of 1" |

`weir why` said nothing of a scan's incomplete members or of its failed reader's standard error, and said that a file in a store commits on close.

**What is left.** If a node stops between a part's success and its news, which takes up to 2 s on 500 nodes, the scan stays `reading` until that step has succeeded. Its cause says how many parts are known to have finished.

**Tests.** In `commands progress`: `a_scan_is_short_by_its_members_alone…` and the two named `a_scan_is_not_done…`. None forces a part to wait while no other runs.
