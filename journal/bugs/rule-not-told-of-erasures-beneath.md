# A rule was not told of erasures beneath its collection

**Found by** the comparison of three cells with one (seed 143), and by a model's reading.

**How it showed.** A rule that was given with `where` heard of an order on one of its files or datasets only in a dry run. Repeats in a call of over five rules, a repeated `rule add --wait` and a move heard of no order at all.
Even a sentence could miss one, and say that it "erases nothing".

**Cause.** The quick look that decides whether to search saw only the DID and its datasets. The search stopped silently at 10,000 files and 10,000 orders, and took eleven candidates before asking which had force.

**Fix.** `forecast.suspects` is the one quick look, for all rules of a transaction and in all their parts. The search goes through members and orders in turn, with growing limits, until either is whole.
It judges candidates until it has enough. If both pass 250,000 in one cell, a rule's answer says that it could not check all. [The listing](search-for-erasures-gives-up.md) then goes on.

**Cost.** One more statement in a transaction that states rules by Kestrel's own route. If the cell has any order, two or three more read up to 10,000 members and as many orders.

**Tests.** `tests/catalogue/test_forecast.py`, and `tests/cli/test_erasures_named.py`: `test_a_real_rule_is_told_of_orders_beneath_also_among_many_and_when_repeated_or_changed`.
