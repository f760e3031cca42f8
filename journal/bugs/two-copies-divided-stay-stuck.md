# A divided rule for two copies stays stuck, though the rooms add up (open)

**Found by** an independent test of the fixes to placement, by a model.

**How it showed.** Two copies of 46 kB among three stores of 40 kB. The rule filled two with much the same files, was divided, and stayed at 86 of 92.

**Cause.** The rooms are added up as if copies could be rearranged, but files that are met never move. Each file that is left needs two stores, and one has room.
This is the division of a whole rule, so undoing that of single datasets did not end it.

**Not fixed.** It is part of [kp2-rooms-add-up](kp2-rooms-add-up.md) in the known issues. Dividing as the rule is stated would not help a dataset that grows later.
A whole fix must move finished copies to make room, which nothing does yet. Neither was tried. No copy is lost, and the rule says that it is stuck.

**Test.** `tests/transfers/test_full_stores.py`, `test_two_copies_are_divided_among_three_stores_whose_rooms_add_up`, an expected failure.
