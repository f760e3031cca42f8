# A store's scratch mark erases only what the owner sent there

## The problem

A mark went by where a file lay. [Another account's rule](bugs/scratch-copy-displaces-kept-copy.md), [a drain](bugs/drain-into-scratch-erases-held-files.md), a guard copy or the loss of the other copy
could each leave a file only in scratch space, and so erase it, though its owner had chosen nothing.

## Options

| Option | Outcome |
|---|---|
| The last unmarked copy is never spare | Not built. It keeps the guard copy of every upload to scratch space for good, covers no loss, and must be repeated in drains and three statements |
| Keep marked stores out of each of Kestrel's choices | Only as a preference, for drains and guard copies. It misses strangers' rules, and each new way of placing would have to remember it |
| Note a file only when it loses its last copy outside | Not enough. By then an upload and a copy look alike, so an upload that loses its guard copy would be noted too |
| Any lock of the owner's counts as sending | Not built. A drain's heir, a rebalance and "one copy on disk" all give the owner a lock that Kestrel chose |
| Record the origin of every replica | Not built. It costs every copy at every store, for a mark that few stores have |
| **Record it as a file comes to a marked store** | Chosen |

## The choice

`files.hold` sees every change, and passes each to `scratch_origins.follow` while any mark is set.

| What happens | The record |
|---|---|
| The file first arrives, by an upload or a registration, at marked stores only | Sent |
| It comes to a marked store in any other way | Not sent |
| It loses its last copy outside, and has no record | Not sent |
| It has no copy outside, and a lock of its owner's rule whose clause names only marked stores | Sent |
| It loses the copy at its store with the longest time, and has no such lock | Not sent |
| It leaves the marked stores | The row goes |

A file with no record came before the mark, or under 0.6. The mark took such files at first, which [lost some](bugs/mark-erases-what-0.6-left-there.md).
Now it must be shown to have been sent: by such a lock, or by a whole history in which it was uploaded or registered at each store that has it, at no unmarked one, and not copied to them.
A sweep records what it is shown. To note the marks of 0.6 in a migration, and doubt only their files, was not built: any record that went missing would again mean "erase".

## What it costs

- One row for each file at a marked store. With no mark, `files.hold` does nothing more.
- A file that its owner did not send stays until `held erase` or its scope's mark takes it. So does an upload whose guard copy outlasted the marking.
- So does an upload that is older than `history.keep` when its store is marked, and one whose guard copy went to a mark with a longer time.
- Each sweep reads the history of each file that lies only at marked stores and has no record.
