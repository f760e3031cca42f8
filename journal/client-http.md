# The client's HTTP: libcurl for bytes, the standard library for the API

**Status:** in use.

## Problem

The first client used urllib3 for everything, in eight threads. `benchmarks/cli_files.py` showed two gaps.

- 10,000 small files took 23 s up and 21 s down, with 22 s and 26 s of the client's own CPU. Eight threads downloaded
  hardly faster than one (502 against 461 files a second), so the client was the limit, not the store.
- `kestrel status` took 0.25 s, right at its goal, and urllib3 was the largest import.

All figures are from a shared 32-core AMD EPYC VM whose load was 11 to 50, so trust ratios more than times.

## Options

[compare.py](client-http/compare.py) GETs the same signed URLs with each library and checks them. Wall time, then CPU:

| | 3,000 small, 8 threads | 3,000 small, 1 thread | 4 × 250 MB, 4 threads | Import |
|---|---|---|---|---|
| urllib3 | 3.4 s, 4.1 s | 3.7 s, 2.4 s | 2.8 s, 2.5 s | 101 ms |
| http.client | 2.0 s, 2.5 s | 3.0 s, 1.5 s | 2.1 s, 3.9 s | 29 ms |
| pycurl | 1.1 s, 0.8 s | 2.4 s, 0.9 s | 1.4 s, 2.3 s | 18 ms |

The pure Python libraries use more CPU in threads than alone, because each socket call hands over the global lock.
libcurl does a whole request outside it. Worker processes and asyncio were not tried.

## Choice

Bytes go through pycurl, which is imported only by `upload` and `download`. It also brings what real stores need:
redirected PUTs, `Expect: 100-continue` and a timeout on stalls. The API's calls use `http.client` with a small pool,
because a streamed listing must be pulled by its reader, and libcurl pushes.

The whole command, old and new in turn against one cluster in memory, medians of three (of 21 for status):

| | urllib3 | Now |
|---|---|---|
| `status` | 0.31 s | 0.24 s |
| Upload 3,000 small files | 7.4 s, CPU 5.3 s | 4.2 s, CPU 1.8 s |
| Download them | 7.1 s, CPU 5.1 s | 3.6 s, CPU 3.5 s |
| Upload 4 × 125 MB | 2.4 s, CPU 1.5 s | 2.6 s, CPU 1.0 s |
| Download them | 2.3 s, CPU 2.7 s | 2.5 s, CPU 2.8 s |

## Wrong guesses

- The prototype promised twice the speed for large files. The command gained nothing that the noise did not hide.
- It also promised three times for small downloads, and the command gained two. The prototype wrote no files. In the
  command one thread was still as fast as eight at a store with no delay, and a profile showed no hot line.
- The first timing of `status` was 0.51 s. Half of that was the environment: bytecode caching was switched off.
- After the change the demo's upload took 40 s, and libcurl was the suspect. The fault was the stand-in's: when a body
  ended just as its buffer filled, it never read from that connection again. The test that now guards this times out
  without the fix.

## What would reopen it

A platform without a pycurl wheel, or users who move millions of small files by hand. For them, try worker processes.
