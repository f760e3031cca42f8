# Measuring K without fooling ourselves

**Status:** the method is in use. The load and the stores have since been [rewritten in Go](instruments-in-go.md).

The method is in [docs/performance/mix.md](../docs/performance/mix.md). This is why it has that shape. Figures are from
a shared 32-core AMD EPYC VM that other work kept at a load of 10 to 40.

## Zipf's law and "needing real copies" pull against each other

The most popular of 100,000 datasets gets 8% of the draws. At K = 100 that is 250 live rules on one dataset, and there
are 28 other stores. Drawn naively, most rules on popular datasets would be OK at once and cause no copy. This is
arithmetic; we did not run it.

So a rule's size, account and store are drawn first, and keep their laws. The dataset is drawn last, and again while
that store could still have it. That flattens only the head of the datasets' law. The judge then matches every owed
copy with a line in the store's log that came after the rule, so a copy that was already there counts as never made.

The first version raised an error at K = 1, when the busiest store had every dataset of 50 files. It now adds one.

## Where 23 deletions a second come from

Small rules give 12 when they expire. The other 23 could have come from background rules loaded with expiry dates. We
did not build that: the dates must be fixed before a load of unknown length, and the deleted files would not be real.
Instead the upload datasets roll over, and their second rule expires. It costs about 0.4 extra rules a second for each
K, and a warm-up of 50 s.

An expiring rule cancels its unfinished copies, so a slow cluster could shed load and seem to have nothing old. Hence
rules live exactly as long as a copy may take, and a copy whose rule expired first stays unfinished for ever.

## The load collapsed before the cluster did

The first client opened a connection for every call that found none idle, since that is what "send on schedule" seems
to ask. At K = 20, with one load process, a stall made it open 4,834 connections. Half of its py-spy samples were in
`do_handshake`, and its median lag was 2.4 s: it was measuring itself. We had guessed that Python's own cost per request
would be the limit. The benchmark's own code was about a fifth of the samples.

Now each host has at most four handshakes in progress, and a waiting call takes the first connection that is new or
free. The wait counts in the call's delay and in the lag, which is a condition, so a starved load cannot pass for a
healthy one. The next run, on a machine at load 40, had a quarter of its samples in handshakes and still lagged, because
the process got half a core. A load process now carries K = 15.

## What the first runs found in Kestrel

- Stand-ins counted their limit on header bytes for each connection, not each request, and so broke every kept-alive
  connection after 1 MB. The driver repeats a request on a broken idle connection, which hid it. The load repeats
  nothing, and 6 of 1,837 uploads failed.
- A mover that drew its source at random left 16% of small rules unfinished, on files that had a healthy replica. This
  is why only work with no other way is left out.
- While one lock of a file was unmet, none of its spare replicas was deleted. Deletions at healthy stores were up to
  34 s old, which we put down to rules that wanted the same files at the hung store.

## Loading the background

`benchmarks/background.py` uses COPY from half the cores, into tables that keep their indexes, so that it works on a
running cluster. It loaded 3 million files with two locked replicas in 20 s, and in another run
5 million in 43 s. About half of the samples were waits to extend a table or to write WAL. Dropping and
rebuilding the indexes was not tried. Parallel ranges leave some indexes loose (`locks_pkey` took 64 bytes a row),
so the catalogue is larger than a compacted one.

## The first run at full length

K = 10 with 4 million files, while other work took 22 of the 32 cores: the load's own lag (p99 74 ms) and look-ups
(p99 201 ms) missed, and every other condition held. The stores' logs showed 290 copies and 290 deletions a second, of
351 asked for; 63 needed the hung store. That is 18%, above the 14% that the law gives on average, because 30 streams
of uploads are few. `kestrel check` then took about three minutes, so the figures are now printed before it.
