# An optimised interpreter, and huge pages

**Status:** in use.

## The problem
Python is four fifths of the mix's CPU, and a call of a function costs about a microsecond there. The same 66 calls take 34 µs in a loop, 50 after a write to a socket, and 180 after 5 ms of sleep.
So the code runs on cold caches, and whatever makes it smaller or spares the TLB gains, while whatever makes it larger loses.

## What each option gains
Variants of 0.5 ran side by side on the same 7 cores of a shared AMD EPYC VM, at K = 7 to 22 for 14 s. Each figure is one run, in % of all CPU, and up to 3 is noise.

| Option | Against | Change |
|---|---|---|
| **Python 3.15 from conda-forge** | 3.11.7, built without PGO | **-11, -12** |
| Python 3.14 from conda-forge; Debian's optimised 3.11 | The same | -9; -5 |
| **mimalloc on huge pages** | 3.14 and 3.15 | **-5, -4, -5** |
| mimalloc on small pages | 3.14 | +3, +3 |
| Huge arenas of our own, in C | 3.14 | -6, beside mimalloc's -5 |
| The JIT of 3.15 | 3.15 | +1, +2 |
| Cython on 98 hot modules | The same sources | +12, twice |
| mypyc on 62 modules | The same sources | -1, 0 |
| No garbage collector | | +1 |
| jemalloc, preloaded | | It ended the API as that started |

Once it was built, three variants of one commit ran side by side, twice, at K = 8 for 14 s with no look-ups, on a machine with a load of 75 to 105.

| ms of CPU for K = 1 | All | Kestrel's processes |
|---|---|---|
| Python 3.11.7 | 143, 118 | 103, 85 |
| Python 3.15.1 | 124, 105 | 86, 73 |
| The same on huge pages | 121, 99 | 82, 69 |

## The choice
`deploy/make_venv.py` installs Python 3.15 with the code that installs PostgreSQL, and `make` calls it. Every dependency has a wheel for it on x86-64, so no compiler is needed.

- **It lies inside the virtual environment.** The prototype put it beside PostgreSQL in `~/.cache`. A service's user could not have read root's, and cleaning the cache would have broken the environment.
- **It trusts what the machine trusts.** Conda-forge's OpenSSL has its own list of authorities, so a grid's authorities in the system's list would have been lost, and every store refused. Its two default places are links to the system's.

## What it costs
- 160 MB of disk, and a download. 10 to 110 MB of memory in each busy process.
- The system's updates do not reach its OpenSSL.
- Two versions must be tested. CI runs no test twice: the API's and the stock client's tests on three cells, and the install from git, use the machine's own Python 3.11, and all others 3.15. Ruff and mypy check for 3.11.
