# Pinging idle stores

**Status:** in use.

A breaker tripped only when work failed. In a trial by a model, a store that died with no work stayed `ok` for the four minutes that it was watched, and readers at its site were sent there.

**Who pings.** Every process, or every API, would cost processes times stores. The mover that leases a store already judges it, so it alone pings, after 10 s with no sign of life,
and a miss takes the usual way to a verdict. All movers share 20 pings a second by their part of the stores. A first version rounded each mover's share down, and with 100 movers
most stores were never asked. It now saves up its fractions.

**What readers get.** Leaving the store out of a look-up would make its replica look lost, and the fault test rightly demands that an upload stays listed. Putting it last is not enough for a job that
picks its own site's URL. So it keeps its entry and its state, and has no URL. That is only if it is down, and a disk that is well remains after the reader's own filters by store and scheme. A store that only crawls may
have the one good copy, and `kestrel download` keeps every source as its last resort.

**Test.** `tests/transfers/test_idle_stores.py`.
