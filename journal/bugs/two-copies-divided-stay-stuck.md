# A divided rule for two copies stays stuck, though the rooms add up

**Found by** an independent test of the fixes to placement, by a model.

**How it showed.** Two copies of 46 kB among three stores of 40 kB. The rule filled two with much the same files, was divided, and stayed at 86 of 92.

**Cause.** The rooms are added up as if copies could be rearranged, but files that are met never move. Each file that is left needs two stores, and one has room.
This is the division of a whole rule, so undoing that of single datasets did not end it.

**Fix.** When nothing else of the rule is under way, and too few stores have room for one file's copies, as many finished bytes leave each full disk as it lacks room for.
The evaluator sees only 2,000 files at a time, so the rule's move names them by an arc of a circle on which every file has a place. Each round takes the next arc.
An arc that grew from round to round was rejected on paper: after a long wait it would empty the store as soon as another had room.

**Test.** `tests/transfers/test_full_stores.py`, `test_two_copies_are_divided_among_three_stores_whose_rooms_add_up`.
