# The night's report

## Where the facts come from

The catalog cannot tell the story of a night. It holds only each name's present state, so a failure that was retried is gone, and it does
not know who read what. Putting history there would cost log entries on the path of every file. The text log has no line for a success, and
would not be bounded with one.

So each server keeps a record: JSON lines with a format number, in two files of 32 MiB. Calls put events on a bounded queue and never wait.
The writing thread sleeps 50 ms between batches, so a busy server pays no wake-up for each file. The price is that a crash loses the last
50 ms, and a file that committed then shows as having no recorded end. For files that are failed now, the report takes the cause from the
catalog, which knows what a lost node could not write down.

The record lies beside the log and not in the `data_dir`, since a job's end wipes that, and the morning after is when a report is wanted.

## Time saved by overlap

The obvious figure is the sum of the steps' lengths less the night's. It flatters: readers start first and wait, so three steps that only
wait would "save" two nights. For the tutorial's night, whose later steps do almost no work, it gives 10.2 s of 11.9 s. The options, reasoned:

| Measure of a step's work | Against it |
|---|---|
| Its CPU time | a paced ingest or a GPU step has almost none |
| Timing every wait | a streaming reader waits at each read, on the hottest path |
| Sampling who is blocked | an estimate; a task with one blocked thread counts as waiting |

Sampling costs the calls nothing, and uses the table that `weir status` reads. It runs about ten times a second at uneven gaps, only while
tasks run, and backs off to 1% of a core. For that night it gives 0 s, with calibration waiting 94% of its time. It errs low when a program
computes while another of its threads reads ahead.

## The page

No script, so there is nothing for a file's name to break out into, and a policy in the page forbids loading anything. The template escapes
by default. The timeline has 400 columns for each step whatever the number of files, since a bar for each of a million would hang a browser.
The test reads the page back through Chromium's own DOM, with names that hold tags, entities, line breaks and a right-to-left override.
