# Write-offs went unanswered for a minute while other writes were answered

**Open.** No fix has been tried.

**Found by** the fault test, under seed 64109.

**How it showed.** Six calls were given up. The three that the report prints were write-offs, each with some 30 tries of up to 4 s that timed out, found no API or got 503. Many others took over 20 s. No promise about data was broken.

**Cause.** Not traced. In that minute each API machine had seven or more faults, and the two stores had eight. A write-off first asks the file's stores, and waits up to 10 s for a silent one, which is longer than this client's try. That does not explain the 503s.

**Test.** `tests/known/load/write-off-passed-over.py` runs that seed. It needs root, depends on timing, and has not been run as a script.
