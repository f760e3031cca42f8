# No crowd of rules holds up the others

## The problem
An account with 1 kB of quota stated 1,500 rules on an empty dataset, and attached 200 files. Other accounts' one-file rules then took up to 23 s, against a goal of 2 s.
And a rule for each of 1,000 accounts on the same 100 files took 35 s, where 100 took 0.5 s. Both are now shapes of `python -m benchmarks.transfers crowds`: `no-quota` and `many-accounts`.

The 32-core machine had a load of 20 to 80 throughout, so the tables give CPU time first. Each figure is one run, and differences under a third are noise.
The causes were found with py-spy on the evaluator, and by sampling `pg_stat_activity`.

## One account without quota
My first guess, that the first evaluation was the slow one, was wrong: it took about a second. The time went into what follows. Each stuck rule is tried again once,
and each try paid for all 1,500 locks of each file, several times over.

| With 500 rules, each change on top of the last | Evaluator | Catalogue | Until all were tried again |
|---|---|---|---|
| Before | 12.0 s | 24.8 s | 21.1 s |
| What an account holds of a file is worked out once a transaction, not once a rule | 6.0 s | 19.6 s | 10.1 s |
| Small pieces on the same files go together (below) | 6.9 s | 21.7 s | 13.9 s |
| A count finds its rule's locks by bisection (`locks_of_rule`), and unpacks no others | 5.5 s | 11.4 s | 10.7 s |
| LZ4 for the locks | 4.2 s | 8.7 s | 5.6 s |
| A bound on decisions, and turns for stuck rules (below) | 5.8 s | 11.4 s | 9.3 s |
| The locks that files share are gone through once, not once a file | 4.2 s | 10.5 s | 8.2 s |

With 1,500 rules the old code never finished: the evaluator fell so far behind that the API refused the other account's rules. The first change alone brought that account's slowest to 2.4 s.
With all of them it was 0.45, 0.65, 0.68 and 1.8 s, and the evaluator used 11 to 13 s. Before the last in the table it was 0.95 and 2.3 s, and 18 to 20 s.

## Many accounts
Each account has its own turn, so all 1,000 pieces were in the small lane, six to a transaction, and each transaction compressed and wrote every file's locks again.
One account's pieces overflow into the bulk lane, which already took those on the same files together. That is why `same-files` never showed it.

| With 1,000 accounts | Evaluator | Catalogue | Until all are OK | The other account's slowest |
|---|---|---|---|---|
| Before | 5.8 s | 48.2 s | 42.8 s | 12.4 s |
| A full batch that names few files takes more pieces, up to 100,000 pairs of file and rule | 0.8 s | 3.3 s | 2.5 s | 0.7 s |
| LZ4 for the locks | 0.7 s | 2.8 s | 2.7 s | 0.4 s |

Then 100, 1,000 and 3,000 accounts took 0.7, 2.2 and 5.6 s, with 1.5, 2.3 and 6.0 s of the catalogue's CPU, set-up included.
It goes by the files that pieces name, so it also serves accounts that each have their own dataset of them. Gathering by DID would have been simpler, and missed those.
At first it took pieces out of turn, and a test of floods caught that. It now takes only those whose turn has come.

A file's locks are still one value, written once for each 100,000 pairs. So a square remains, by estimate about 85 MB of writes for 10,000 rules on 100 files.
Merging the pieces into one for all rules would remove it. That was not built, since a rule's state and its reservation both go by its own pieces.

## Bounds that do not depend on the cause
The bound of 100,000 pairs assumed that files are alike. A rule that places each file alone makes a decision for each, at about 70 µs and without a pause.
So a transaction also has a bound on decisions, and takes the files with the fewest rules first. These are the two shapes with `grouping` set to `NONE`:

| The other account's slowest rule | `many-accounts` | `no-quota` |
|---|---|---|
| No bound on decisions | 2.1 s | not run |
| 10,000 decisions | 1.0 s | 4.1 s |
| No search for former locks unless an erasure had ended the rule | not run | 4.0 s; the median went from 1.2 to 0.7 s |
| A quarter as many where a file has over five such rules | not run | 1.2 s |

The crowd pays for it: with the first bound `many-accounts` took 9.3 s, against 5.2 s, and this `no-quota` did not end within a minute. Pausing more often was not tried: the other account's
transaction has some 15 statements, and would wait for a slice of the crowd's work at each.

Stuck rules were tried again in the order of their ids, so one account's thousands went before another's one. Accounts now take turns of 100. That has a test, and no figure.
