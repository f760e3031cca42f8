# One list of problems

**Status:** in use. `decisions/reports/problems.py` decides it, and `kestrel status`, the metrics and the dashboard only show it.

## The problem
`kestrel status` said "All is well." with a file lost, a store 99% full, a tape subscription refused or the evaluator
jammed. There were three lists, each written where it was shown: five conditions in the command, nine in the dashboard's
JavaScript and twelve in Prometheus expressions. They disagreed even where they overlapped: a store was nearly full at
90% in one and at 95% in another, and a cache, which is meant to be full, was a problem on the dashboard alone. Refused
subscriptions were in none.

## Options
| Option | Why not |
|---|---|
| Add the missing conditions to each of the three | The next condition would again reach one of them |
| Let Prometheus decide, and have the others ask it | A laptop has no Prometheus, and metrics may name no account |
| Let daemons write rows to a table of problems | A jammed daemon is the one that writes nothing, and rows must be cleared |
| **A pure function of one reading of the catalogue** | Chosen |

The alerts now say only how long a severity may last. Two stay outside the list, since Kestrel cannot report them: no API
answers, and the catalogue is away. A third fires when the number of lost files rises, since an old loss that keeps firing
would hide a new one.

## What we got wrong
- We first looked for a jam in the age of the oldest pending row, and in rows that had failed three times. With `locks` held by
  another session, the test waited 90 s for that in vain. The evaluator sets aside work that overruns, which renews its turn,
  and each try takes about 20 s. Any row that has failed is now listed until it succeeds. The five minutes in the alert absorb
  a single overrun.
- Stuck rules are counted from what the evaluator has announced, so a jammed announcer would have hidden them. Its queue, and
  that of new datasets for subscriptions, had no time on their rows. Migration 0014 adds one.

## Cost
`GET /v1/status` took 10 ms (median of 9) on a local cluster with 8 stores, 6,600 datasets and 233,000 files, on a busy
machine. It was not measured with thousands of accounts or stores. Quotas, audit totals, drains and the causes of stuck rules
grow with those, so that part is reused for ten times as long as it took, if it took over 0.1 s. The rest is always fresh, so that a pause
of deletion shows at once.

## What would reopen it
- A survey that takes seconds. A daemon should then keep it up to date.
- Operators who want other thresholds. They are constants, so that there is one definition to explain.
- Conditions that only one machine knows, such as a certificate near its expiry or a filling disk. They would have to travel in the heartbeat.
