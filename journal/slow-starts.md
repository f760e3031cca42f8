# Slow starts on many cells

Runs on [16](sixteen-cells.md) and [36 cells](nine-hundred-million.md) began with 30 to 50 s of slow or failing calls.

## New connections
The cell that ran out of connections spent 0.4 of its 1.8 working sessions on asyncpg's query about types. On loopback that query took 17 to 21 ms of a new backend's 28 to 34 ms of CPU, and 20 to 25 ms again for each further type.
A pool now asks once, until its server is restarted.
