# When a store for which 400,000 small rules wait goes down, or comes back, its mover freezes for about 30 s, and copies between healthy stores stop

**Known issue (stuck or slow).** When a store for which 400,000 small rules wait goes down, or comes back, its mover freezes for about 30 s, and copies between healthy stores stop.

**Found by** a model that tested 0.6. No fix has been tried.

**How it shows.** 400,000 one-file rules wait for a slow store. It goes down for 45 s, and comes back. Another account states a rule on three files each second, between other stores.
Its rules took 0.2 s before, and up to 30 s at each change. The mover sent no heartbeat for over 10 s, and in one run `kestrel status` said "No mover is running".

**Cause.** Each rule is a flow, and `Line` in decisions/traffic/fairness.py keeps a lane's flows in two sorted lists. `Admission._may_admit` pops every flow that no longer suits in one loop that never yields,
and each `Line._leave` deletes the lists' first item, so the time is quadratic. A profile had 85% of the mover's samples there. On the return, `Scheduler.step` offers all flows at once, and `Line._enter` inserts each.
`Scheduler.arrears` also walks all flows at each heartbeat: it took a quarter to a third of the mover's time afterwards, at 200 to 350 copies a second. The mover needed 1.8 GB.

**Test.** `tests/known/limits/many-rules-freeze-mover.py`, which `make known` runs.
