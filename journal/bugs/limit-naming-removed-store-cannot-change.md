# Once a store is removed, a limit whose expression names it, such as `type=disk\LYON_DISK`, still refuses rules and can no longer be raised or lowered

**Known issue (broken promise).** Once a store is removed, a limit whose expression names it, such as `type=disk\LYON_DISK`, still refuses rules and can no longer be raised or lowered.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** Give an account a limit on `type=disk\LYON_DISK`, or on `LYON_DISK|TOKYO_DISK`. Drain and remove LYON_DISK. A rule is refused "under its limit on type=disk\LYON_DISK".
  `quota set` with those words answers "No store has the name or attribute 'LYON_DISK'. Did you mean TOKYO_DISK?", which would exclude the wrong store.

**Cause.** `catalogue/policy/limits.set_limits` checks every expression against today's stores, also that of a limit which exists. Only a retirement is excused, by `inherited`.

**Test.** `tests/known/users/limit-naming-removed-store-cannot-change.py`, which `make known` runs.
