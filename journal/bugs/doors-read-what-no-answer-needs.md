# Two readers went through files that their answers did not need

**Found by** reading the doors, by a model, before any release had them.

**How it showed.** A restore lists newer memberships in pages of 500. Each page that lay in an old dataset looked at every packed file of all later datasets.
And a recursive search listed the members twice for each page, even with nothing packed.

**Cause.** Each half of a door is limited by its matches, and the packed half of that one usually has none. The search built its array of ids before it asked whether there are packs.

**Fix.** The packed half ends where a full loose half does. The search asks first.

**Cost.** A restore still looks at each packed file once for each list. With packs, a recursive search still lists the members twice.

**Test.** `test_a_page_of_newer_memberships_reads_no_packed_file_beyond_its_end` and `test_a_recursive_search_lists_the_members_once_while_nothing_is_packed`, in `tests/catalogue/test_packs.py`.
