# A stream that is set aside gives end-of-file

**Found by** independent testing of the pipeline file's rules: `set-aside-draft-gives-end-of-file`.

**How it shows.** If a failing writer renames its stream to a name with no rule, and another task looks at it there, the stream's reader gets end-of-file.

**Cause**, from reading the code. The look makes the closed file commit, and `check_in_place` refuses a moved draft only if another file has its old name by then.

**Open.** No fix has been tried.

**Test.** `open commits::the_reader_of_a_stream_that_is_set_aside_gets_an_error`, which is marked as known to fail.
