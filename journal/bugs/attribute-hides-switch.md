# One attribute named like a switch changed every rule that named the switch

**Fixed.**

**Found by** a reading of the code, by a model, and then forced.

**Cause.** An attribute comes before the switch of its name. After `--attribute availability_write=False` at one store, `availability_write=True` matched no store at all.

**Fix.** Such an attribute is refused, unless some store has it already.

**Test.** `test_no_attribute_takes_the_name_of_a_switch` in `tests/rucio/test_switches.py`.
