# The target of a link between two stand-ins was deleted

**Fixed.** It was bred by [the mark](../exclusive-stores.md), and was in no release.

**Found by** a model that compared the search for links with that of 0.5.

**How it showed.** Under 0.5 a file was adopted at the stand-in A, and a link to it at B. Neither named a site. The upgrade marked both as exclusive. When A's copy was spare, the link was its witness, and the only bytes went.

**Cause.** An exclusive store was not searched if its site differed, and a store that names no site has its own name for one. So the search was switched off although nobody had said anything.

**Fix.** It is switched off only if both stores name their sites, as in 0.5, and the mark is given too.

**Cost.** Between exclusive stores without sites, a mirror that kept its dates looks like a link, as in 0.5.

**Test.** `test_a_link_is_sought_at_an_exclusive_store_that_may_be_at_the_same_site` in `tests/audit/test_exclusive_stores.py`.
