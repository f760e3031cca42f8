# Waits across cells

**The problem.** A cell's clock stops in its own outage. But an undo also needs cell 0, the directory and every part. Tests on real processes lost files whose
window of 25 to 55 s had been usable for 1 to 7 s.

**The options.** Only the last was built, so the others have no figures.

| Option | Why not |
|---|---|
| Wait until the cell is back | The expirer wins the race against the owner |
| Wait until the window is over by each cell's clock | It counts only the longest of several outages |
| Stop the home's clock | Leases, retries and heartbeats run on it, so work that needs no other cell would stop |
| Add up the other cells' `clock_gaps` | A stop of the whole cluster counts once for each cell, unless they are matched by the time of day, which may be wrong. A partition leaves no gap at all |
| Move every deadline when the cell is back | It rewrites every rule with a lifetime after each failover, in crossings |
| Record the absences by the home's own clock, and add them when a wait seems over | Chosen |

**How it works.** The spans are of one clock, so their union is the time lost, and the home's own outages are in none. An absence is noticed by a failed read,
by a revision that does not arrive, or by the other cell's clock having fallen further behind the time of day. The last catches an outage while no expirer ran, and
then all the time between the two hearings counts as lost.

**What it errs by.** Always towards keeping data. A cell counts as needed if it has a part now, even if it had none then. Every directory cell counts, not only the name's own.

**What it leaves.** Time in which the daemons run and no API process does still counts, as it does with one cell.
