# A folder that a retry makes again forgets `weir expect`

**Found by** independent testing of the core: `retrys-new-folder-forgets-expect`.

**How it shows.** `raw/*` fires on `{ files = 2, matching = "*.vis" }`, and its members commit on `"close"`.

```sh
mkdir -p raw/7; weir expect raw/7 --files 4
weir run --step w --task 7 -- sh -c 'echo 1 >raw/7/1.vis; exit 1'
weir run --step r -- sh -c 'cat raw/7/*' &
weir run --step w --task 7 -- sh -c 'rm -rf raw/7; mkdir raw/7; for i in 1 2 3 4; do echo $i >raw/7/$i.vis; sleep .3; done'
```

The directory fires at two files, and the reader gives 0 with those. The retry gets `EPERM` for its third. With `rm -f raw/7/*` the reader gets all four.

**Cause.** The count is in the directory's `DirInfo`, and goes with it. `Remade` hands a date or a hold on to the new directory, but not a count, and passes over directories under `files`.

**Fix.** `Remade` hands the count on too, before the `mkdir` or `rename` returns.

**Limit.** A directory that somebody else makes again is a new one, with its rule's count.

**Test.** `firing remade::a_directory_that_a_retry_makes_again_keeps_its_expected_count`.
