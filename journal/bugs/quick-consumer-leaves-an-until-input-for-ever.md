# An output that is removed at once leaves its input for good

**Found by** independent testing of freeing.

**How it shows.** Under `keep = { until = … }`, the next step removes each output as soon as it has read to its end. 30 of 200 inputs were never freed. Nothing is lost, and they take room until they are deleted.

**Cause**, from reading the code. An input's shard frees it when it sees the committed output at its path, and the output may have gone before that look.

**Open.** No fix has been tried, for lack of time.

**Test.** None, since nothing can yet hold that look back.
