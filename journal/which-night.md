# Which night a directory belongs to

A step's night runs from one `weir reset` to the next, and the roster has its start. A directory under `"exit"` fires only on the success of the night in which it was last worked on.
Before a name is added in or below it, the mount logs a note there, once a night.

| What it knows | Its night |
|---|---|
| A task of the writer step made it, or added a name | That task's, so a straggler does not move it |
| Only others added files, as before `weir finish` | That of the last of them |
| A rename brought it under its rule, not empty | That of the rename |
| New rules brought it under `"exit"`, not empty | That of its latest file |
| It is empty, and its rule has no wildcard | Any: there is no other night's directory to mistake it for |
| It is empty, and its rule has a wildcard | None. It may have been made ahead |

Folders and hidden files that others add leave it empty, in this sense. A removal by the writer step counts where the step has not worked before, or where an earlier night's success would otherwise fire the directory.
A task's start tells it when its night began, so that its node's roster is not behind the reset.

The roster also keeps the last night that ended in success. A `weir reset` that follows the last task at once would otherwise overtake the firing, for good.

Barring every directory that was made before a reset is simpler. But Tuesday's success would still fire Wednesday's folder, and folders that are made ahead for the week would never fire.

The root has an edition of its own, which a node's join raises, so that older logs replay as they ran.
