# What a reading of the safety core found

## The problem
The fault test draws faults at random on one fixed grid, with honest users. It cannot find a fault that needs an odd
configuration, or two features used together. So the core was read sentence by sentence against the promises. Each
suspicion became a test, which failed before its fix.

| Fault | Harm | Fix |
|---|---|---|
| One file, registered at two names of one storage, was its own witness | The only copy was deleted | See below |
| An owner declared a file's replicas bad and wrote it off | Good bytes went from under another account's locked rule | Only an administrator writes off what another account's rule covers |
| A lifetime of 0, Rucio's way to remove a rule, began its "delete after" | Erasure up to 180 days early | It counts as a removal |
| A rule came and went within an undo window | The erasure was shown as waiting, and then became final on the old date | See below |
| A repeated upload to tape exited with 0 | Users could delete their copy while ours was only in the buffer | It waits as the first one does |
| A repeated registration skipped its check while the reaper took that replica | A deleted path was listed as available | An unchecked path cannot become a replica |
| A rule id that another DID had was taken for a repeat | A rule was acknowledged and not made | It is refused |
| A rule short of quota was tried again only when more quota was seen | Stuck for ever after its dataset shrank, or when room came and went unseen | It is also tried when less is unplaced, and at doubling intervals up to 6 hours |
| A user's URL for a path with punctuation opened its folder | Neighbours, dumps and dark files could be read | [storage-http.md](storage-http.md) |
| A store stopped being a cache | Its cached replicas stayed for ever | The reaper lifts their marks |

## Two choices
Only the chosen way was built in each case.

**Overlap.** URLs are compared when a store is saved, and markers when it is first writable. Neither sees a second host
name for a subfolder, or a store that was added read-only. Comparing every pair of stores would take a million requests
at 1,000 stores. But two replicas can be the same bytes only if one path ends with the other, and Kestrel's own paths
never do. So the reaper asks for one folder, just when that is so. Such a pair still counts as two copies for a rule.

**The window.** Restarting it when a rule is added would make each rule search all erasures beneath it, and a rule's
cost must not grow with its data. The last step reads the history of the DID and its ancestors instead. The price is that
the date shown can be earlier than the real one, and that the history must be kept for longer than the window.
