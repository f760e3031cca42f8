# Copies and uploads into an XRootD cluster

**Status:** in use, in `storage/redirectors.py`. All of it was tried on XRootD 5.9.2, with a redirector and three data servers on
one machine. Clusters with supervisors, with `cms.dfs` or with load-based scheduling were not tried.

## The problem
No copy into a cluster succeeded. Before a redirector lets a file be made, it waits `cms.delay lookup`, 5 s by default, for any server to
claim the name. A PUT waits that out. A COPY fails at once with 500, and each of our attempts has a new name. The driver's remedy was
to repeat a COPY after a 403. That came from a trial with a delay of 1 s, at which the answer is 403 and one repeat works: the delay seems to be
taken for an error number. So the tests now use the default delay.

## Options
`python -m benchmarks.xrootd_cluster`, one run each, beside other work on a machine with a load of 30 to 60.

| Way | Copies a second | |
|---|---|---|
| COPY at the redirector, as before | 0 | |
| HEAD the name, then COPY ([the patch](xrootd-clusters/ask-first.patch)) | 23, over 2,000 files | Each copy holds a slot for 5.4 s, so 200 slots allow at most 37 |
| Scouts, and COPY at a data server | 165, over 5,000 files | A single server took 340 and 161 in the same two runs |

[The manual](figures/storage.md#an-xrootd-cluster) has the figures from quiet cores. More slots would lift the second row, but `max_inbound` is the site's to choose.

Our names are new, so the wait proves nothing. All that we need of the redirector is its choice of a server, and a choice made for another name serves as well.
A *scout* is a PUT of a throwaway name with a token that can only read. It is redirected after the delay, and refused by the data server, so it
leaves nothing and shows that the server answers. Copies go to a random one of the last minute's choices. The data server announces each new file, so the check
that follows goes through the redirector in milliseconds, and shows what a reader would see.

Not built: letting real copies be the scouts, which would hold slots; and one fixed name for all scouts, as we expected the redirector to tie it to its first server.

A path is never tried at a second server. A lost connection does not show that the first wrote nothing, and the redirector would then serve either file.

## What running the whole job found
- **The marker took the store down.** It lay on one server. While that was away the ping missed it, and no copy went to the others. The marker now lies on
  [each server](bugs/new-server-is-unguarded.md).
- **Shared tokens were too long.** The redirector puts the token in its redirect, and answers 400 once that passes 2 KB: a token of 1,965 bytes passed, and one of 2,278 did not.
  Tests with a few files never shared that much. The benchmark stuck at 4,414 of 5,000 copies out. Tokens for such stores now name fewer paths.
- **An uploader could replace a verified file.** A data server that refuses an overwrite tells the redirector that the file is gone. The redirector then says 404,
  and sends the next PUT to another server, which takes it. An upload's token now has one data server's URL as its audience, so no other takes it. Uploads skip the delay too.
  We also thought of verifying only after the token has expired, which makes each upload take an hour, and of copying each upload to a second path, which doubles the writes.
  **Still open:** a second PUT hides the file from the redirector until its cache entry ends. The bytes stay, and `verify.patience` outlasts the default `cms.fxhold` of 8 hours.
- **A listing is one server's.** So the newest dump could be missed. Listings now join those of the servers that the redirector names for the folder or for new files.
  It never says that those are all, so a missed dump stays possible, and only delays an audit.
