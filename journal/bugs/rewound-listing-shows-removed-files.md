# A rewound listing showed files that had been removed

**How it showed.** A listed reader removed a fired directory's members and rewound its listing. It got them all again. Found by independent testing of the client.

**Cause.** Such a listing kept the names from when its wait had ended.

**Fix.** It takes them afresh when it is rewound.

**Tests.** `calls small::a_rewound_listing_of_a_fired_directory_lacks_what_has_been_removed`.

**Reproducers.** `client/rewound-listing-shows-removed-files.sh`.
