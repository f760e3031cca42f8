# A mark for links that stand still

**The problem.** A store that answers 429, or queues every copy, is never sick. So guards, sources and neighbours were chosen and awaited as if it worked.
Three bugs showed it: [uploads](bugs/k80-stuck-store-stalls-others-uploads.md), [neighbours](bugs/stuck-store-stalls-neighbours-rules.md) and [sources](bugs/busy-source-is-never-left.md).

**The options.** Only the last was built. The others were judged by reading.

| Option | Why not |
|---|---|
| Make a busy store sick | Its rules would be stuck, and in the end leave it |
| Mark the store | One busy source would mark all its destinations, and files would cross dear links twice everywhere |
| Let each task shun a source that refuses it | Every 100 files would learn it anew, at the two requests a second that such a store gets |
| Keep it in the mover | The verifier chooses guards, and another mover may serve the neighbour |
| Mark the link, in the grid | Chosen |

Each change of a mark has every process load the grid, so a cell's movers together make at most one in 4 s on average.
A mark only ranks and ends waits. It forbids nothing, so a wrong one costs a copy at worst.

**What would reopen it.** A file far back in a store's queue, on a link that moves others, is still awaited by its size.
