# A rule that was given away might seem newer than a later order to erase (K33)

**Not a bug.** It was a limit in docs/cells.md, which a model's review listed. No test had shown it.

**The fear.** Within one revision of the grid, each cell counts its own serials. If a gift were numbered in one cell and the order in another, they could compare wrongly, and the order would not end the rule.

**Why it cannot happen.** An order ends only rules on its own DID. Both the gift and the order are made at that DID's home (`spread_collections.change`), so one sequence numbers them. A part copies the home's numbers.
The orders that a dataset passes on to files in other cells end no rule.

**Test.** `tests/cells/test_following.py`, `test_an_order_ends_a_rule_that_was_given_to_its_account_before`. It gives away rules on a spread dataset and on a file, with each cell in turn far ahead. It passed with no change to the code.
