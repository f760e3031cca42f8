# Keeping a bad replica until it is replaced

**Status:** in use.

## The problem
A store that sent wrong bytes for a few seconds was believed. Its replica was condemned and deleted, after a witness,
although it was locked and good on disk: 8 to 22 times in each long [fault run](fault-testing.md). The file was one copy
short until the replacement came, and that store was just then the least likely to take one.

## The options
Only the chosen way was built.

| Option | Verdict |
|---|---|
| Read it twice, some time apart | Any interval can be outlasted, and readers get wrong bytes meanwhile |
| Unlist it at once, and keep its bytes while a lock wants that store and nothing has replaced it | Chosen. If the other copies are lost meanwhile, the verifier reads it again and lists it |

## A rule that is moving
A later fault run found a gap. A moved rule's old lock was dropped as soon as its replica was not available, since there seemed to be
nothing left to keep. So a replica that was wrongly condemned lost its guard, and was deleted before the new store had a copy. The old
lock now stays over a bad replica too, and is owed no repair. Keeping every bad replica while any rule waits for the file would have
been simpler, but an unrelated stuck rule could then hold up a dead store's removal for good.

## A full store
A bad replica keeps its room, so at a full store it and its replacement would wait for each other. Not counting its bytes
would let a store whose files all rotted fill to twice its capacity. Allowing one file too many would repair a large loss
one file at a time. So replacements may begin until the store is 1% over. A store that is physically full still needs room
for one file, and its rule is stuck with that reason until then.
