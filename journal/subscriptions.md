# Matching a thousand subscriptions

**Status:** in use, in `model/filters.py` and `catalogue/policy/matching.py`. `benchmarks/subscriptions.py` measures it.

## Patterns
`(\w+\.?)+\.RAW$` hung the evaluator in Python's backtracking engine. A time limit would make a match depend on the load, so
the engine was replaced by RE2 (`google-re2`, from its makers). Its sets also match every subscription's pattern for one key in one
pass. The binding reports a failed set match as no match, so each set has an empty pattern that must always be found.
`a{,3}` is a repeat to Python and plain text to RE2, so it is refused rather than read differently. The only other patterns that
users give are globs, for `fnmatch` and `LIKE`, and neither backtracks exponentially.

A stored filter that RE2 cannot run is reported in `status`. Parking a row for each collection that it might have matched would
grow without bound, so mending it instead sweeps the collections from the subscription's first one. The cost is that the mended
filter is also applied to those that came before the upgrade.

## Others waited
All subscriptions were read and decoded for each 50 matches. We guessed that this was the whole cause. With it gone, a
bystander's subscribed rule still waited 8.2 s behind 2,000 matches and 10.7 s behind 10,000, since the queue was served in
order of arrival.

Taking turns by subscription needs a probe for each subscription in each batch, and does little when the crowd is a thousand
subscriptions. Taking turns by account does nothing for the administrator who owns them all. So each match gets a turn when it is
noted, 50 ms further back for each that came with it from the same subscriber and the same owner of data. The turn only orders, and
never delays. The same waits became 1.1 and 1.4 s, of which up to 0.5 s is the evaluator's poll. A match that is noted in the
same transaction as a crowd of its own subscriber and owner still stands in that crowd.

## Mistyped keys
Keys are not declared, and a subscription is often made before its data. Refusing every unused key would forbid that. So an
unused key is refused only when it is close to a known one, and is otherwise pointed out.

## Rules that came back
A match with one refused rule tried all its rules again, and so remade one that had been removed. It now keeps the digests of
the templates that it has made. Positions would not do, since the templates may be edited while it waits. Matches that were
already waiting at the upgrade get theirs [from the history](bugs/KW8-waiting-match-remakes-rule.md).

## Another run
At a load of 60 to 80, a run before [the manual's](figures/subscriptions.md) took 2.5 and 11 times as long for ten times the size.
