# A store that is switched off as a second name strands the files that it has confirmed

**Known issue (stuck or slow).** If a store has taken uploads before Kestrel finds that it is another's second name, and switches it off, files that are only there cannot be read or drained. Their rules say OK.

**Open.**

**Found by:** an independent test of stores, links and the stock client, by a model

**How it shows:** A site's new door is added as a store while its old one is down, and takes uploads. The old one returns, and Kestrel switches the new one off. Files whose only copy is listed there cannot be read or drained, while their rule says OK. `kestrel store set --read` is undone within seconds, and the drain blames an operator. No bytes are lost.

**Cause:** `switch_off_twins` closes reading too, whatever the store holds, and the survey runs again as soon as it is switched on.

**Weighed, and not built:** To close only writing at a twin that has replicas. That is decided in cell 0, which does not see the other cells' replicas. And a twin that stays open must be drained by deleting on storage that it shares. No fix was tried.

**Test:** `tests/known/doors/switched-off-twin-strands-its-files.py`.
