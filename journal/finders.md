# Finders: who reads the cells for a look-up

**Status:** in use. The whole mix has not been timed with it, on one machine or on many.

**The problem.** At [903 million files](where-the-time-goes.md) each API process talked to 43 cells in batches of about one. Every answer committed, so the directory queued for its WAL and one stalled disk made the tail. A slow process opened ever more connections.

A statement costs about 0.3 ms in Python and 0.25 in PostgreSQL, almost whatever it carries. So a look-up's cost is how many share one, and how often it changes hands on the way.

## Options

`finders/measure.py` has one process as front and finder, without sockets, and 16 cells in one PostgreSQL without fsync. Half the look-ups need the directory.
It is three turns of 60 ticks on a VM with three times as much work as cores, so trust only the ratios. The figures are CPU for a look-up, in µs.

| Who reads | Calls in a round | 16 cells: Python | PostgreSQL | One cell: Python | PostgreSQL |
|---|---|---|---|---|---|
| Each of four fronts for itself | 12 | 410 to 477 | 246 to 286 | 233 to 245 | 57 to 62 |
| **One finder for the four** | 48 | 150 to 214 | 101 to 137 | 87 to 105 | 24 to 27 |
| The same, and the clients of popular files remember the cell and call its owner | 48 | 156 to 214 | 95 to 125 | | |
| Every client does so | 48 | 93 to 123 | 16 to 22 | | |

The finder's row leaves out the two messages of each list, and its fronts' smaller lists. The last two rows assume that each call reaches its cell's owner, and draw from only 60 files there.

**Remembering gains only if nearly every call does it.** The rest still keep a statement going to every cell in every round. But a job looks a file up once, half the mix's look-ups are of files that nobody has seen, and Rucio's client cannot remember.
It would also need an address for each owner, which a proxy hides. [`remembering.patch`](finders/remembering.patch) has the header and the client's memory, and no routing.

| Not built | Why |
|---|---|
| Readers that own cells across machines | By arithmetic, at K = 1,000 with 20 API machines and 16 cells, each of 80 fronts has 12 look-ups in a tick. With 16 readers a message again carries one. With four, each is full. The most to gain is the 13 cores of all finders' statements, for a port, a secret and a further round trip |
| A front that also finds | Connections are dealt evenly, so it would be the first to fill |
| The fronts take turns | Each would need a connection to every cell |
| Finders that divide the cells | The front would have to know the cell, which is a second errand. They divide the fronts instead |

## How it works
- A front sends a tick's names in one message. Before, it had a task, a timer and an errand for each cell, and as many again for the directory.
- A round asks the directory, and then the cells, and waits 5 ms for each. What is late joins a later round, and its front fetches it with a ticket. So a slow cell delays only its own look-ups, and nothing is read twice.
- A busy finder has longer rounds, and so fuller statements. A cell gets at most about 100 a second from each.
- A file that its cell shows needs no other proof. So the directory is asked for hints only, with no commit. Whatever is not found goes to its own call, which proves that it is missing.

A request whose body comes later than its head joins no list, and still goes the older way, by the front that reads its cell. Rucio's client writes the two apart, so it reaches the finder mostly under load, when a tick gathers both.

## Commits that proved nothing
The fence shows that a server has not been deposed, by waiting for its standby. Where `synchronous_standby_names` is empty it waits for nobody, and a deposed server would pass it too.
Look-ups and readings of the directory now leave it out there, unless the server is an operator's own. Such a cell's stalled WAL no longer holds up its look-ups. With standbys, the standby already answers after 60 ms.

The [note of the reads](counting-reads.md) still commits, but in a cell of the process's choice, and goes to the machine's disk if that is slow. The poll for revoked tokens keeps its fence, so a catalogue that cannot commit is still found silent.

## The first minute
A process knows no token at first, or after any revocation. A call with such a token left its list, and then had a task, a question to the directory and a statement of its own.
Counted at K = 6 on three cells, 25 s into the load, that was still one look-up in six. With 80 fronts and 4,000 accounts, 320,000 calls would go that way.
Now a tick's unknown tokens are read together, and their calls join the next list. Likewise an upload left its list if the registrar had not lately read who owns its scope, which a list now reads for all.

## Connections
| Before | Now |
|---|---|
| Whoever found no idle connection opened one, so a stall of 100 ms opened dozens | It takes the first that comes back or is opened. Three are opened at once, or half as many as there are |
| A borrower that gave up took its handshake with it | The connection is kept for the next |
| At a crowded server one ended after an idle second, also if it was needed every two | That time doubles, up to 20 s, whenever it proves too short |
| A daemon kept its connection to each other cell for five minutes | 20 s, so that rare readings of all cells leave none |
| Cell 0 had 500 more connections, however many cells' daemons called | Three for each of those |

A connection whose statement is cancelled is still dropped, since a cancelled commit may show without having been replicated.

## What still grows
| With | What |
|---|---|
| Machines times cells | The finders' statements, the polls of rules, and the quota that a rule's answer says is left |
| Processes times cells | Loading a cell's grid, once for each change. Each process also reads all bulletins and loads, in two statements to cell 0 |
