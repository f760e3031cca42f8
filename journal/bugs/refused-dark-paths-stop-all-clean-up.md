# Once a store gives an error for 21 paths of a dump, none of its dark files is cleaned up or held again, and nothing says so

**Open.** No fix has been tried.

**Found by** an independent test of large and odd input, by a model.

**Harm:** hang. Dark data stays at that store for as long as those paths give errors.

**Promise:** A8, A9 and B10. A confirmed dark file is deleted, or is held and shown as waiting for an operator.
`Cleaner.go_through` also says "A file that the store refuses holds up no other".

**It takes:** one ordinary fault, such as a folder that the server cannot enter, with over 20 unlisted paths in one dump.
Garbled lines do the same with no fault: a name too long for the store's disk stays `sighted` too (seen).

**Expected:** the five dark files that three dumps show, and that the store serves, are deleted. Or `audit show` says what they wait for.

**Got:** `{'sighted': 25, 'confirmed': 5}` to the end, with `waiting` empty. The status has only its usual notice of five dark files.
Later dumps that leave the 25 paths out do not help, and no command drops them. With 15 such paths, the five go within seconds.

**Cause:** `catalogue/audit/dark.sql`, `review`, acts only while at most `FEW` (20) rows are `sighted`.
`dark_verdicts._short_of_a_claim` leaves a path `sighted` after every error, and `reset_unseen` keeps it so when a dump lacks it.
`findings._for_an_operator` has no line for this, and `audit approve` takes only held files.

**Repeated:** 3 of 3. The control (15 such paths) passes.

**Test.** `tests/known/stress/refused-dark-paths-stop-all-clean-up.py`, which is expected to fail.
