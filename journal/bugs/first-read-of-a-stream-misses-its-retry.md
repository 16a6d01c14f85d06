# A streaming reader gets `EIO` although `weir work` writes the file again

**How it showed.** An attempt wrote one byte of a streamed output and failed. `cat` was waiting for its first read's full count, so it had been given nothing, and could have had the retry's file. It got `EIO`.

**Cause.** A handle stays on the generation that it opened.

**Open.** `open` now waits for the first byte, so an attempt that fails before that harms no reader. [The options](../work.md#a-reader-that-has-had-no-byte) for the rest were not built.
Run the reader under `weir work`, where this uses up no attempt, or do not stream to it.

**Tests.** `work outputs::a_reader_of_a_stream_that_fails_while_empty_streams_its_retry`, and `a_reader_whose_first_read_of_a_stream_has_not_returned_gets_its_retry`, which is expected to fail.
