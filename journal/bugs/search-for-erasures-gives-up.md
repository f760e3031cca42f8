# The search for erasures beneath a large collection gave up

**Found by** the model that wrote [the search](rule-not-told-of-erasures-beneath.md).

**How it showed.** A cell had over 250,000 of a collection's members, and as many orders to erase anything. A rule's answer said that it could not check all.
`kestrel rule remove` and a repeated `rule add --wait` did not, and the first could say that the last copy of each file stays. No erasure happened that was not ordered.

**Cause.** No index leads from a collection to the orders beneath it. `GET /v1/erasures?beneath=true` used the bounded search of a rule's transaction, and had no place to say that it was not whole.

**Fix.** The listing goes on through all orders, a page to a read, and no longer stops at 1,000 DIDs. The commands read it to its end, or until they have more than they would name. One that breaks off is an error.

**Cost.** In that case the commands take longer, with the cell's number of orders. A rule's own answer still says that it could not check all, since with no bound the rule would be refused.

**Test.** `tests/catalogue/test_forecast.py`, `test_an_order_is_found_however_many_members_and_orders_there_are`, and `tests/cells/test_erasures_beneath.py`.
