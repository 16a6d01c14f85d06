# A second writer's success gives a reader half of a member

**Found by** independent testing of the core: `joiners-success-commits-half-a-member`.

**How it shows.** `scan` fires on `{ files = 1, matching = "*.vis" }`, with `writer = "w"` and `readers = ["r"]`, and its members have no rule.

```sh
weir run --node n1 --step w --task a -- sh -c 'mkdir scan; echo half >scan/a.vis; sleep 4; exit 1' &
sleep 1; weir run --node n1 --step w --task b -- sh -c 'echo note >>scan/a.vis'
weir run --node n2 --step r -- sh -c 'ls scan; cat scan/a.vis'
```

The reader gets `half` and `note` with status 0, and the first task then fails. So does the reader of a store under `cal/*.ms`, and so it goes if the second task is of another step.
If the second task is on another node, the reader gets `EIO`, as the manual says.

**Cause.** The second task joins the file. At its end `Task::leave` logs `Share`, which drops the file's author, and then commits it early. That commit has `is_early` but no signature, so `unfinished_tasks` names nobody for the reader to wait for.

**Fix.** A joiner's end commits only what a look may, and [no look commits a file in a ruled directory](../declared-dependencies.md). Nor does it commit a part of a store.

**Test.** `firing members::nor_does_the_success_of_a_second_writer`.
