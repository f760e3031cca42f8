# Slips in subscriptions, pauses and searches were accepted

**Found by** an independent test of the manual, by a model.

**How it showed.** `--match scope=demo` also matched `demo2`, `scope=dmeo` matched nothing, and `pattern=run*` matched `rubbish`. A subscription could ask for three of two tapes. `activity pause` and `search` took any mistyped name. Each exited with 0.

**Cause.** Nothing compared the words with what exists.

**Fix.** To the command, a scope's name means that scope. The others are refused, except a search's unknown key, and the pause of an activity that resembles no known one. Those may be for data or rules to come, so they are only pointed out.

**Cost.** A pause reads the rules, for up to 5 s. After that, or with a cell away, it goes ahead unchecked.

**Test.** `tests/cli/test_slips.py`: the tests on scopes, refusals, pauses and keys.

**Tried or weighed.** Anchoring scopes in the API as well would make Rucio's filters match less.
