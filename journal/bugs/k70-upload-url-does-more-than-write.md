# At XRootD, an upload's URL can delete its file, and write beneath its path

**A limit, with a proof.**

**Found by** a model that read the manual's limits and the journal against the promises.

**How it shows.** A second PUT to an upload's URL is refused, and deletes the first. The URL can also write beneath its path. That path is never listed.

**Proof,** by XRootD's source (6.2.3), and tried at 5.9.2.

- `XrdAccRules::apply` allows an operation wherever `is_subdirectory(rule, path)`. Its macaroons use the same function. So whatever string a token names, it also opens that string followed by `/x`.
- With a queue for `ofs.persist`, `XrdOfsFile::open` enters the path there before it creates the file. A PUT opens to truncate, so the queue takes a path that exists.
  The creation then fails for lack of the right, and the clean-up unlinks the file. No right is checked for that.

**Tried, to refute it.**

| Idea | Why it fails |
|---|---|
| Make the file first, so that nothing can lie beneath it | Its writer then needs `storage.modify`, which also deletes it |
| A path too long to have any beneath it | The limit includes the site's `oss.localroot`, which Kestrel cannot know, and a redirector takes URLs of 2 KB |
| `ofs.persist manual` | A plain second PUT then spares the file, but one with `ofs.posc=1` deletes it |
| `ofs.persist off` | It does end the deletion, though not the writing beneath. But it is the site's choice and no token's, cut writes then stay, and each upload must be sealed by a copy |
| No URL at the store | Every byte would pass through Kestrel |

**Narrowed.** The URL reaches no path beside its own, so no listed byte. No path beneath it can be registered. A folder at an upload's path is deleted with all in it:
at Kestrel's first look if the path is [an unregistered write's](../writes-are-sources.md), and otherwise as a loose path. The audit finds the rest.

**Test.** `test_an_upload_url_deletes_nothing_and_opens_one_path_at_xrootd` is expected to fail. `test_an_uploads_url_reaches_no_path_beside_its_own` and
`test_what_is_written_beneath_a_path_goes_at_the_first_look` show the bounds.
