# Registrations end alike

## The problem
A file is registered by an upload, by adopting it where it lies, or by finding that the store has it. The last way opened and listed nothing, so it skipped the duties that the others do as they write:
calling off an erasure, restarting a window, and, when attaching, the keys. [One of these lost data](bugs/registered-again-and-erased.md).

## Options
| Option | Verdict |
|---|---|
| Send a name that the store has through the adoption | It mends only files at their plain paths, and needs a registrar's right |
| One last write for all files, and none of the duties in the other ways | An erasure could end between the listing and that write. Each upload would pay a transaction, and `/v1/uploads` would still need its own |
| The duties in one function, `note_confirmed`, which each way calls while it holds the file. The third way gets a write for that | Chosen |

That write, `_conclude`, also sets the keys, for 500 files at a time. It replaced a write for each file that stated a GUID.

## What it costs
`add_replicas` of one file that the store has takes 22 statements, and took 15. Its least time of 25 went from 3.8 to 4.1 ms, on a busy machine.
A file that is copied from an unregistered write pays that write too. `rucio upload`, and an adoption with no keys, pay nothing.
