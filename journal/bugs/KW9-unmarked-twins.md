# One storage under two names goes unseen if neither was ever writable

**Status:** fixed by [no marker, no trust](../markers.md). Its test is
`test_one_copy_does_not_count_as_two_where_neither_name_has_a_marker` in `tests/audit/test_overlap.py`. The rest is as of before that.

**Found by** the project's own list of known bugs, and shown in a test by a model.

**How it showed.** One file was registered at both names, and so had two copies in the catalogue. The reaper deleted neither.

**Cause.** Only a marker tells two names of one storage from two stores, and a marker must be written.

**Tried and failed.** Sizes, dates and listings were considered instead. A mirror that keeps dates looks the same in all of them, so sound registrations at read-only stores would be refused.

**Nested stores.** Where one store was a folder of another that its URL did not name, the survey missed it, and a rule could put both its copies there.
A second survey (`verification/nesting.py`) now walks each store from the top, past Kestrel's own folders, and switches one of the two off.
It costs each verifier up to 500 listings of each store, every hour and when a store is added. A [copied marker](copied-marker-switches-off-original.md) deep in a store switches one off too.
A store beyond that budget is still missed, and copies made before the walk gets there are not prevented. Registration and deletion see those cases by the markers.
A walk without a bound was dropped: a site's own tree can have millions of folders, and WebDAV shows nothing above a store's root.

**Test.** `tests/audit/test_overlap.py`: `test_one_copy_does_not_count_as_two_where_neither_name_has_a_marker` is expected to fail, and `test_a_copy_is_no_witness_for_itself_where_neither_name_has_a_marker` passes.
`test_so_is_one_in_a_folder_that_its_url_does_not_name` shows the search.
