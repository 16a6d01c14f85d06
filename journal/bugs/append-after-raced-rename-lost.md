# A live file was taken for deleted

**How it showed.** After two nodes' renames had raced, appends to the file that one had moved went to scratch space.

**Cause.** The mount marked as unlinked whatever its view showed under the name.

**Fix.** After a removal or a rename over a name, the mount asks the log where that generation is, and marks the file only if it is gone. A file that turns up with a new generation loses the mark.
The moved entry is the one in the log's answer.

**Test.** `names renames`.

**Cost.** One more round trip to remove or replace a committed file.
