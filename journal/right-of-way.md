# Crossings that have given up go one at a time

**Problem.** Crossings [waited for each other in rings](bugs/crossings-wait-in-rings.md), which no one server can see. The load was eight users on three spread containers, for 70 s on three cells of a busy machine. Each row is one run.

| Tried | Calls answered | Longest | Outcome |
|---|---|---|---|
| Each waits 1 s and starts again, as in 0.4 | 66 | 30 s | 503s |
| The wait grows with the work's age, from 0.1 to 2 s | 60 | 34 s | 503s. All grow old together, and each ring then costs more |
| Newcomers wait 0.2 s. Those that gave up queue for one lock in cell 0, and then wait 1 s | 462 | 11 s | The lock's holder still lost 22 times |
| The same, and the announcer of rules waits only 0.2 s in a part | 606 | 4.7 s | The holder never lost. **Chosen** |

One order of all gates would be better, but was not tried. A crossing learns which gates it needs only as it goes, and rows' locks are in the rings too.

The lock is on a connection of its own. As part of the crossing it would be prepared with it, and an absent leader would keep it from everybody.
