# A data server that joined a cluster was trusted with no marker

**Found by** an independent test of storage connectors, by a model.

**How it showed.** A server joined, took files, and then lost its mount. Copies onto the bare mount point passed and bore witness. When the
mount was back, 9 of 20 files were at no store. The same test saw uploads sent to a marked server that had just lost its mount.

**Cause.** Only servers on record were asked for the marker, and the record grew once an hour. A server's marker was looked at when a scout named
it, and that choice was then used for a minute. Relayed bytes and new folders went through the redirector, to any server.

**Fix** (`storage/server_markers.py`). Every write goes to a server that has just shown the marker, and a path of Kestrel's making passes
a check only at a server that shows it, on record or not. Kestrel makes markers only once for a cluster, before its first write
(`runner/first_markers.py`), so a marker is older than the files beside it. For later servers see [KP8](KP8-bare-data-server.md).
A cluster of 0.2 [gets no new markers](upgrade-marks-bare-server.md). One server's refusal no longer ends the round.

An adopted file still passes at a server that has never shown the marker. Kestrel did not put it there, and such a server may be read-only.

**Cost.** A request for each write, whose effect on throughput was not measured. A column. Each verifier asks every server once a minute, for `kestrel status`.
Two processes that mark at once leave a spare empty folder. A server with files that 0.2 never marked needs its marker from the site.

**Not built.** Marking each server before its first file. That would also mark a bare one.

**Test.** `tests/drivers/test_new_data_server.py`, on a real cluster. Three of them were seen to fail with the checks taken out.
The reproducing script loses nothing, once it is changed to make the new server's marker as a site would.
