# Leads that have not been followed

Independent testing of 0.11.0's fixes saw each of these once, or found it by reading, and had no time to repeat it. Whoever repeats one gives it a file in [bugs](bugs/README.md), and takes it out of here.

## Possible losses and wrong answers

- At a `weir down` with the level held at 11, an input was freed and its output failed. It looks like [a bug](bugs/down-frees-inputs-of-sealed-outputs.md) whose fix needs level 12.

## Possible hangs and needless errors

- Outside `weir run`, casacore's deep copy of an open table hung on its own `table.lock`.
- With a hung overflow, `weir drain` had not ended after 25 s. By reading, a drain also refuses a worker whose file needs another close.
- `rm` of a growing result waited 10 s for its writer's paused node, where it had taken 0.2 s.
- A reader that started between a failed linking task and its retry by hand got `EIO`. So did other readers' listings after a store's reader had failed to add a file.
- After lost, unsaved files in the overflow were deleted, status stayed unhealthy until a second `weir rm`.
- `weir expect` was refused on an emptied, fired directory after `weir reset`.
