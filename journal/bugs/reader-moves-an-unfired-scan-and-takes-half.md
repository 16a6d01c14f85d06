# A reader that moves a scan before it has fired takes half of it

**Found by** independent testing of the clients: `reader-moves-an-unfired-scan-and-takes-half`.

**How it shows.** `raw/*` is an `"exit"` directory of `ingest`, whose two tasks each run `mkdir -p raw/7` and write one file. A worker claims its match before it reads it:

```
weir work --step image --each 'raw/*' -- sh -ec 'd=$2/work/$$; mv $1 $d; cat $d/*.vis >$2/images/$3; rm -r $d' - {} {mount} {1}
```

The attempt starts as soon as the folder exists, and commits an image of the first file. The second task makes the folder again, which is a new match, and its image replaces that with the other half.
Every status is 0. With an `ls $1` before the `mv`, the image is whole. A plain `weir run` reader gets half too, also under a count, or with only a file rule.

**Cause.** `mv` never waits in `stat`, and `rename` lets a listed reader move a folder whose inputs are still to come. The new path has no rule, so nothing waits there.
`restored::refuse` gives such a reader `EIO` for a restored file, since a rename cannot wait. Nothing does so for a folder that has not fired.

**Fix.** That rename gives `EIO` too, if the reader's listing of the folder, or of one in it, would wait. A folder with no rule that its own step has made is exempt, since a pattern such as `*/*.vis` makes any folder look like a scan.

**Cost.** A reader's rename of a folder of inputs walks it.

**Test.** `firing subfolders::a_reader_can_move_a_scan_only_once_no_more_is_to_come_in_it`.
