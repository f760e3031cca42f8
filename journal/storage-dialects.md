# Speaking to dCache, EOS and StoRM, and to a busy store

**Status:** in use. The table is `decisions/stores/store_habits.py`. None of the three servers was run. The stand-ins follow their source
(dCache 77340d6, EOS e63126c, StoRM WebDAV f9ae714), so a misreading would be in both the driver and its test.

## The problem
The stand-in's dialects differed in status codes and markers, but shared one token check and one folder tree. They passed a driver
that, by the servers' source, could not write to EOS or use StoRM at all. So the dialects were made strict, and the driver of
1b27e5e was pointed at them ([old_driver.py](storage-dialects/old_driver.py)):

| Store | Old driver | Now |
|---|---|---|
| EOS: copy in, and the store test | 403, the token lacks `storage.modify` | Pass |
| EOS: signed URL | 403 | 200 |
| EOS: read | Refused a redirect without TLS | Passes |
| StoRM: every call | 401, the algorithm is not allowed | Pass |
| dCache: the store test | Passed | Passes |
| dCache: 1,000 checks at once | 679 failed | None fails |
| dCache: a copy that is queued for 45 s | Cancelled after 30 s | Passes |

**One fault was in nobody's notes.** The first whole run had `rucio upload` fail at dCache with 429. The client sends a HEAD with no token
each time it connects, three times for one upload, and dCache blocks an address after three 401s. Kestrel cannot choose that URL, since
it is the prefix of every file's. So the site must raise the limit, and the store test fails until it has.

The `dcache` and `eos` dialects imitate a site that has done as the manual asks. Tests switch that off.

## A token that can overwrite
EOS writes only on `storage.modify`. An uploader could then replace or delete a replica for an hour after it was verified.
Only the chosen way was built.

| Option | Verdict |
|---|---|
| Verify only once the URL has expired | Every upload waits for `upload.window`, or gets too little time to start |
| Upload beside the path, then MOVE | The token can fill the old name again, with bytes that no row knows of. It also needs a method that we use nowhere else |
| Copy within the store to a path that no client was given | Needs nothing of the site. But each upload is written twice and takes twice its room for an hour, and at CTA goes to tape twice |
| EOS's own write-once right, for a second subject | Chosen. It costs nothing for each file, and keeps "a signed URL never deletes" too |

The chosen way rests on a site's access lists, which are set for each folder and can be changed. A store test that was passed once would not
do. So the API proves it in the very folder before it signs, with seven calls or more for each folder, process and ten minutes. A site that drops
the right is open for that long, plus the life of URLs that are out. If sites will not make two accounts, build the third option.

A wrong guess: the trial file was to be empty, so that CTA would not archive it. `Rm.inc` lets a write-once account delete an empty file. So the trial
has one byte, and Kestrel writes users' empty files itself.

## 429
dCache's `Retry-After` is a random number from 1 to 9, whatever its load. Three ways were built ([pacing.py](storage-dialects/pacing.py)): two drivers with
300 checks each in flight, for 40 s, at a stand-in that allows 250 a second. One run each, side by side on a busy machine.

| Way | Checks a second | Refused | Longest wait |
|---|---|---|---|
| Send nothing until `Retry-After` is over | 126 | 2,786 | 33 s |
| Only the refused request waits | 256 | 4,853 | 38 s |
| That, and the store's requests are spaced at a rate that a refusal cuts (chosen) | 256 | 685 | 22 s |

Spacing gains no throughput. It sends a seventh of the refused requests, and so leaves less to chance for users behind the same address. A store that has
never said 429 pays one test of an empty dictionary and one comparison for each request.

A request gives up after two minutes, with a failure of its own kind that no breaker, probe or count of tries heeds. Pings do not wait: a 429 is an answer.
A source's 429 shows only in the text of a failed copy, which may have left a file. So that copy gets a new path, and only its link's window shrinks.

## Queued copies
dCache's markers say "Queued on pool", but StoRM's only count 0 bytes, as XRootD's do when its source hangs. So the kind decides, and not the text. At the two that
queue, a copy may have no first byte for as long as markers come and its token for the source lasts. The price: a hung source holds such a copy until the
destination gives up on it.

## Tape
- Ending a request cancels all its files, and one failed poll used to end it. Now a poll or release is just made again. After an hour of failed polls the
  files' tries do fail, since the rule would otherwise never say why it waits. Even then the old request is ended only once a new one has been accepted.
- A recall also outlasts an outage of its tape store or destination of up to 15 minutes. It is not longer because files in a recall are not looked at for new sources.
- A fixed floor of 30 s between polls would hold up files that are on disk already. The floor is a quarter of the request's age, from 1 to 30 s.
- Treating a failed archival as a faulty replica was the short way, and would have turned an upload straight to tape into a lost file. So it is copied within the buffer,
  and one transaction swaps the two. The rest before each further try is four times as long for each earlier one that still takes room.

## The RSA key
It is a second PEM block in the same column, so rotation, withdrawal, backups and restores treat the two as one key and did not change. New keys always have it,
because StoRM fetches keys hourly and a site may set up the issuer before the store is added.

## A failed test
It closes a store to placement as the write switch does, and to nothing else: rules that are there go on, and data that is whole there can still be locked.
A test with a peer can fail by the peer's fault, so then the store is tested again alone for the verdict. A store that is too busy gets none.
