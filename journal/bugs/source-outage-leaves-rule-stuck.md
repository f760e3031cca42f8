# After a short outage of its `--source`, or a link's being switched off and on, a rule stays STUCK with a false cause until its whole backlog is copied

**Known issue (wrong answer).** After a short outage of its `--source`, or a link's being switched off and on, a rule stays STUCK with a false cause until its whole backlog is copied.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** 1,500 files lie at F and A, and a rule copies them to B with `--source A`. A is down for about 10 s. Or `kestrel link set A B --off`, and then `--on`.

**Cause.** `decisions/traffic/routing.py`, `route`, drops the sources that are down before it applies the expression. If any other store has the file, the obstacle is EXCLUDED, not CLOSED.
`daemons/mover/reviews.py`, `_review`, then adds three failures to every waiting task, at each review. Nothing takes them back when the obstacle goes, so each task keeps the rule STUCK until it is done.
So during the outage the owner is told to change a right expression, and A is not named. Afterwards the rule, `rule explain` and `kestrel status` go on saying so, while all stores are well and copies run at full speed.
For a rule of millions of files that lasts as long as the rule's work does, and hides any real trouble. With `--link` they say that an operator has switched the links off, when they are on.

**Test.** `tests/known/transfers/source-outage-leaves-rule-stuck.py`, which `make known` runs.
