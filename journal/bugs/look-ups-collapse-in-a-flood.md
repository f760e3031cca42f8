# Look-ups fell to a few dozen a second in a flood

**Found by** an independent test of lines and registrars, by a model.

**How it showed.** With a registrar, `benchmarks.overload` answered 67 look-ups a second at K = 42, and refused hundreds.

**Cause.** See [lines.md](../lines.md#with-registrars).

**Fix.** Small look-ups have a wide line, and relayed writes are refused at the front.

**Cost.** A front that is short of CPU refuses more slowly.

**Test.** `tests/api/test_heavy_calls.py`, `test_a_crowd_of_small_look_ups_outwaits_what_gets_other_calls_refused`, with the mutation `look-ups-are-refused`.
