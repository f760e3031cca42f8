# Several orders on one DID

**The problem.** A DID had one row in `erasures`. A second order overwrote the first, was dropped, or put it aside in a column. Three bugs of plain use followed, in which data stayed for ever.

| Option | Outcome |
|---|---|
| A whole erasure for each order | Not built. Each would have its own window and its own ended rules, and every reader of `erasures` would have to merge them |
| When one lapses, state all rules again and let the others begin anew | Dropped on paper. An old `erase` would then end a rule that was stated after it, and which had been keeping the data |
| Decide by the times at which rules ended and orders began | Dropped on paper. Within a transaction those stamps are in the wrong order |
| One erasure, with the other orders in `queued_orders` | Chosen |

A queued order joins the erasure when it is due, and ends its own rules. Each ended rule has the serials of the orders that ended it, or would have. It comes back when none of
them stands. An order that takes over gets a window of its own.

Only `kestrel erase` takes the lead from an erasure that has begun. So a dataset's files go in the name of the leading order, and those of a second owner stay as held copies.

`orders.doomed` stays beside the forecast. A drain asks it what is sure to go soon, and must not skip a file that only may go some day.
