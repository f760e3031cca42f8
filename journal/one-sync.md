# A path gets one sync

## The problem

Linux reports a failed write-back once, marks the pages clean and keeps them. A second sync, a checksum, a whole reading and a copy within the store then all succeed, until the pages are evicted. Version 0.6 logged a failed sync and went on, and three scripts lost confirmed uploads on ext4 over a thin volume.

## The rule

The upload's record names its syncer before the request is sent, and gets the result before the check. A syncer whose lease ends with no result counts as having failed, and so does one that 0.6 recorded. Such a path is never listed. A mover's copy that is to save its file is dated when it begins, so that no other mover adopts it later.

## What becomes of the bytes

| Option | Outcome |
|---|---|
| Fail the upload, and let the client send it again | A killed API would turn a pending upload into a lost file, and Rucio's client does not send again |
| Move it to a new path | It keeps its pages |
| Copy it from the spoilt path | Every step of the sealing would need a second source, and a silent syncer still locks that name |
| Move it back to the client's path, and seal it by a copy | Chosen. One new step, and the rest is the way of every store that cannot move |

If the memory has lost the bytes by then, the copy is wrong and the upload fails. A store whose syncs keep failing keeps its uploads pending until `verify.patience` is over.

## Wrong guesses

The stand-in locked a file that is open for a sync by its inode, so the move seemed to free nothing. XRootD 5.9 locks the name, which a test now shows at both.

A sync that was answered out of turn used to be repeated step by step. Its first answers are unknown, so it now costs a copy, once for each process and store.

## Cost

An upload that succeeds sends its store the same requests as before, and has one more transaction. Four uploads of 300 MB to a real XRootD took 4.8 to 6.7 s before and 5.2 to 8.0 s after, on a machine at five times its cores' load, so that shows only that nothing waits for a settling. A failed or unheard sync costs a move and a copy within the store.
