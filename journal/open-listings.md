# What an open listing holds

## The problem

Each OPENDIR copied every name into a list of its own. 240 listings of 50,000 files, as `os.scandir`, `find` or `glob` hold while they work, took 1.2 GB.

## Options

| Option | Verdict |
|---|---|
| One list for each version of the directory | Reasoned. During a scan the version changes thousands of times a second, so nothing would be shared |
| Only the last name given, and go on from there in the live view | Reasoned. The smallest, but a program that renames as it lists would meet its own new names, and could go on for ever |
| The view's packed blocks, which are never changed in place (chosen) | A listing costs 16 bytes for each block of about 24 names, and keeps alive only the blocks that change while it is open |

A streamed listing has an order of its own, that of the commits. So a node's listings of one directory follow one list, and one of them waits for all.
A new listing starts another list if the old one has ended or names a file that is no longer due, so it never sees more than it would alone.
