# A claim by name is judged by the paths that its account was given

## The problem
Rucio's client ends an upload with a call that has a name and a store. Version 0.4 answered by the file that had the name. So a job was told of success
when another job's bytes had [taken the name](bugs/rucio-claim-confirms-other-bytes.md), or when it had sent [an edit with the same adler32](bugs/repeat-confirms-edited-file.md).

## Options
| Option | Outcome |
|---|---|
| Tell jobs apart by token, program and address | Two jobs of a batch share all three |
| Never free a name while a path of it can be written | A rerun with other bytes would wait an hour, and an edit would still pass |
| Judge by the path that was signed last | The slower of two jobs gets the other's answer |
| Refuse for a day after any other content | Sending the right file after a refused edit would fail |
| Keep each signed path by name, with its outcome and whether its writer has been answered | Chosen |
| Also give each job a cookie with its path | [Added later](bugs/stale-path-refuses-right-upload.md). It narrows the paths below to the job's own |

`decisions/uploads/claiming.py` has the rule. A claim succeeds if a path that it may be about has passed, and none that it may be about had other bytes. A refusal counts as the answer
to the other bytes' writer only if no writer of the right ones is waiting too. Otherwise it may have gone to either, and all are refused until the URL's time is over.

That rests on three more changes.
- A path of this client's has one writer. A second request to sign it is answered with a new path, and a repeat at a tight store [replaces the earlier try](bugs/repeated-upload-gets-its-path-again.md).
- The call that states an MD5 is not the one that gets the path, so each of this client's uploads is read for it.
- With `--register-after-upload` the client makes no claim if its look-up shows the file at the store. So that look-up leaves out a store at which its account has a write to claim.

## What it costs
Each upload by Rucio's client passes through Kestrel once, and its claim is one more transaction. Kestrel's own client pays neither.

A claim that shows no cookie is also refused while any path of its account is unread, since [that may have been an edit](bugs/unread-edit-passes-on-anothers-write.md).
