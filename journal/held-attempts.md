# A repeat waits for a job that is alive, and replaces one that is not

## The problem
At a store that is short of room, a repeated start met an empty path, and could not tell whether that path's job had died. Each guess had its bug.

| Option | Outcome |
|---|---|
| A new path with room of its own | A rerun is [locked out](bugs/retried-upload-takes-room-thrice.md) for `upload.window` |
| The same path again | It is [written twice](bugs/repeated-upload-gets-its-path-again.md), stays bound to a dead data server, and needs a guard against looks from before it was given out again |
| A new path in the old one's room | Four jobs that sent the same 16 MB put [50 to 60 MB](bugs/parallel-repeats-pass-capacity.md) on a store of 20 MB |
| URLs that last seconds | Not built. A write that has begun outlasts its URL, and S3 shows nothing of it |
| The job says that it is alive | Chosen |

## The invariant
A path is given out once, and takes room for as long as its job says that it is sending.

An attempt is *held* for 6 s after its start, and after each `finish` with `sending`. A repeat waits for that, and then takes the path's place if it is empty. Kestrel's client renews a batch every 1.5 s,
and after a suspension asks before it writes on. Only attempts at a store that may soon be short of room are held, so most uploads make no further call.

## What it costs
At such a store, a repeat after a failed PUT or a kill waits up to 7 s. A program that does not renew can still be replaced while alive. Its bytes then lie unbooked until the sweeper's next look, as
[any that a URL lets through](upload-attempts.md#what-no-server-can-mend), and it must send the file again. A claim by Rucio's client [opens its path again](bugs/replaced-rucio-job-is-refused.md).
