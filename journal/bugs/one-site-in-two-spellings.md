# One site in two spellings counted as two

**Fixed.**

**Found by** a model that tried slips in a grid file.

**How it showed.** Two tapes had the sites `lyon` and `Lyon`. "Two copies on tape at different sites" took both, and said OK.

**Cause.** Sites were compared as text.

**Fix.** Values that differ only in case or spaces [are one place](../exclusive-stores.md#one-site-in-two-spellings), for any attribute that keeps copies apart. A migration has the rules at such stores placed again.

**Cost.** A rule that has taken both gets another copy, or is stuck if no third site matches.

**Test.** `tests/catalogue/test_site_spellings.py`.
