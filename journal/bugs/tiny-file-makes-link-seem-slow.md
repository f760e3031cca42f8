# A link that had carried one tiny file seemed slower than a crawling one

**Status:** fixed. A copy stayed with a source that crawled at 50 kB/s, although another would have taken seconds.

The other link had carried one file of 100 bytes in just over a second, and so was rated at 95 bytes a second.
Its test failed in 4 runs of 14 on a busy machine, which we first took for load.

A rate that rests on under 16 kB no longer counts against changing the source. `tests/transfers/test_sick_stores.py` now forces the case.
