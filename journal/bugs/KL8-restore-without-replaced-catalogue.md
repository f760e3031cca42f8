# A restore with no catalogue to ask brought undone erasures back, and listed only some losses

**Found by:** the project's own review

**How it showed:** Over an unreadable catalogue, or in a new cluster, the backup's erasures went ahead. Changes to settings,
quotas, metadata and memberships were dropped unlisted.

**Cause:** Silence was taken for consent, and things with no date were not compared.

**Fix:** If a catalogue that served since the backup cannot be asked, every order that is not final is called off and listed, and
the files left in finally erased datasets are spared. `--trust-backup` keeps them. A lock that is not granted no longer counts as
"unreadable". The four kinds are compared in both directions.

**Cost:** Owners must order again after a disaster, even if only two seconds were lost. Moving a catalogue needs the option. The
listing takes a pass over the metadata and memberships of both catalogues, before deletion may resume: 29 s for 500,000 files and
100,000 items of metadata, on a busy machine. What no disk holds cannot be listed, and a rule's extension that was lost with it is
not known.

**Test:** `tests/launcher/test_restoring_blind.py`, `test_what_no_catalogue_can_confirm_does_not_come_back`, and
`tests/launcher/test_restoring_again.py`, `test_a_lock_and_the_issuer_are_kept_and_all_other_changes_are_listed`. It failed
without the fix.
