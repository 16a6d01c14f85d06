# Chmod makes last night's copy tonight's

**Found by** independent testing of [a fix](wait-saved-takes-a-copy-of-what-never-came.md): `chmod-makes-last-nights-copy-tonights`.

**How it shows.** In a cluster's first night, a `chmod` of the archive makes `weir wait --saved` take an older copy for a result that never came.

**Cause.** In a first night, the wait went by the copy's time of last change alone. In any night, a `touch` of the archive did the same.

**Fix.** The wait goes by the copy's time of birth, which neither renews. Where the storage has none, the time of last change stands in, and the modification time must then be tonight's too.

**Cost.** On such storage, a wait for a deleted file that had been given an old time gives 1 in the first night, as it does in later ones.

**Limit.** A copy that is put into the archive by hand tonight counts as tonight's, and so does one that is touched on storage with no time of birth.

**Test.** `saving nights::a_change_of_an_old_copys_mode_or_time_does_not_make_it_tonights`.
