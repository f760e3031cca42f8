# A duration that 0.2 had stored stopped the upgrade, and the restore of its backup

**Found by:** an independent test of the operator's tools, by a model.

**How it showed:** With `audit.grace=3.500d`, `kestrel up` migrated the catalogue and then exited. Neither release could open
it. A stored `api.token_life=0s` did the same, and so did such a duration in the launcher's plan: `backup.keep`,
`backup.every`, `catalogue.failover_after`, a stand-in's delays, and the settings and `settling` that found a catalogue.

**Cause:** Two refusals meant for what a person types had been put in the parsers that also read stored text.

**Fix:** Stored text is read by `read_duration` and `Setting.parse`, which take all that a release took. The refusals are
made where text comes in: `check_setting`, for the API, grid files, cluster files and `--set`. By reading, the parsers of
sizes, names, attributes, URLs, expressions and filters refuse nothing stored that 0.2 took.

**Cost:** A stand-in's delay may again be typed as `3.500d`. So could [a `settling`](settling-passes-point-guard.md).

**Test:** `catalogue/test_old_settings.py`, which tries odd values for every setting. It failed without the fix.

**Not done:** A subscription that says "for 1.000 days" still makes no rule, and `subscription list` says why. Its author may
have meant a thousand, and then the old reading would let copies go.
