# The search for erasures beneath a large collection gives up

**Known issue (wrong answer).** If a cell has over 250,000 of a collection's members and as many erasures, an answer about its rule may miss one. Removing the rule then says that the last copies stay.

**Open.**

**Found by** the model that wrote [the search](rule-not-told-of-erasures-beneath.md).

**How it shows.** A cell has over 250,000 of a collection's members, and as many orders to erase anything. A rule's answer then says that it could not check all.
`kestrel rule remove` and a repeated `rule add --wait` do not say so, and the first can say that the last copy of each file stays. No erasure happens that was not ordered.

**Cause.** No index leads from a collection to the orders beneath it, so the search goes through whichever are fewer, inside the rule's transaction. `GET /v1/erasures?beneath=true` is a plain list, with no place to say that it is not whole.

**Weighed.** With no bound, the call would run out of time, and the rule be refused.

**Test.** `tests/catalogue/test_forecast.py`, `test_an_order_is_found_however_many_members_and_orders_there_are`, which is expected to fail.
