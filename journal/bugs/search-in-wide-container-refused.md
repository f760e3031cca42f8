# A search within a container of 52,000 datasets was refused as too slow

**Found by** an independent test of large containers, by a model, as a lead.

**How it showed.** After 20 s it was told to narrow the name, which was already one container's. Version 0.2 has the same statement.

**Cause.** A search lets the planner choose. Where most links have one parent, it read all links to find the children of each member. A condition on a container's `length` or `bytes` did too.
And from the second page on it expected no more names, judging by the scope alone, and so sought each name among all the members.

**Fix.** A search that looks beneath a collection may not scan tables, as a listing of its files may not. That alone answered only the first page, so the page's start is now hidden from the planner.

**Cost.** None seen. Each page of 2,000 still walks the whole container.

**Test.** `tests/catalogue/test_wide_containers.py`, `test_a_search_does_not_go_through_a_whole_container_for_each_member`. Seen to fail without the fix.
