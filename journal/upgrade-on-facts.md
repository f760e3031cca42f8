# An upgrade acts on recorded facts

A model's test of 0.6 found nine bugs in the upgrade. Our own tests had one machine, one API process and a detached supervisor, and the command guessed the rest.

| Guess | Fact that replaces it |
|---|---|
| No heartbeat for 2 s, so the older release has gone | Its rows are gone, or their processes on this host are. Otherwise a command, or three minutes of silence that began before the start |
| No older worker, so every machine is done | Each machine's row names its release. The roster names the release under which each process was started, so a repeat goes on where the last try ended |
| The other cells will migrate too | The schema's lock is held in all, and their running transactions have ended |
| The supervisor can take a signal | The kernel says that it has a handler, and no other command has the machine's lock |

These options were reasoned through, and not built:

| Option | Why not |
|---|---|
| Keep 0.5's command lines working | Its odometer counts in another place and by another rule. A restart costs seconds, once |
| Migrate all cells in open transactions, and commit together | Each try needs every cell's locks at once, while crossings hold one cell and wait for another |
| Never migrate on silence | A deployment whose catalogue stopped first keeps its workers' rows, and would never start unattended |
| Migrate only once every API machine stands by | Running the command on one machine after another would wait for ever |
| Stewards vouch for the directory | They lack the supervisor's check that cell 0 still lists every cell. Only a supervisor of 0.5 does not vouch, so the command does while any may be left |

With default sizes and several cells, 0.7 wants up to 13 more connections than 0.6, for which a new supervisor restarted each server. It now lets a quarter of the spare ones go.

A supervisor of 0.5 is replaced by a process of its own, which inherits the lock. So a command that is killed between the stop and the start leaves no machine down.
