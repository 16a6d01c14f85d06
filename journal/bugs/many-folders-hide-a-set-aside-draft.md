# A reader of many folders reads a draft that was set aside

**Found by** independent testing of suspected faults: `many-folders-hide-a-set-aside-draft`.

**How it shows.** A listed reader that has looked at over 65,536 folders can read a draft whose folder was renamed aside under it.

**Cause**, from reading the code. `Views::came_by` empties its tables when they are full, and `as_reached` takes a missing record for the present path.

**Open.** No fix has been tried.

**No test.** It needs 66,000 folders, and minutes.
