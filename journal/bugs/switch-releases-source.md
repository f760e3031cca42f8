# Flipping a switch let a rule's only source be deleted, and changed a drain's heirs

**Fixed.**

**Found by** a reading of the code, by a model, and then forced.

**Cause.** Whether a copy is needed as a source, and which heirs a rule excludes, went by today's switches.

**Fix.** Both go by what holds however the stores are switched. An heir that is switched out only takes nothing new.

**Test.** `tests/unit/test_switch_flips.py`.
