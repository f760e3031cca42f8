# The counts of calls missed a route's first error, and calls that were cut off

**Found by** a model that killed a registrar under load, and read the alerts. No release had it.

**How it showed.** Of 12 starts that a dying registrar cut off, 9 were in no counter. And a route had no series for
status 500 until its first, so `OwnErrors`, which asks for an increase, could only tell of the second.

**Cause.** A connection that the server cut forgot its request before the loss was counted.

**Fix.** It counts as 499. Each route's 500 is served from zero.

**Cost.** A series for each route.

**Test.** `test_a_call_that_is_cut_off_is_counted` and `test_errors_are_counted_from_zero_so_that_a_routes_first_is_an_increase`.
