# Guard copies and stops lie at sites that no rule names (K23)

**No bug.**

**Found by** a model that read the manual against the promises.

**How it shows.** A new upload may be copied to a disk at another site until it has settled, and a file may pass through any disk to get round a broken link.

**Why it stays.** A rule says where copies must be kept. It has never said where they may not lie: any account may state a rule on any data, at any store where it has quota.
Both copies are at the experiment's own stores, under the same access rules, and go when they have served. Without the first, an upload to a store that does not sync waits ten minutes. Without the second, a rule behind a broken link is never met.

Whoever must confine data has `upload.guard_stores` and a rule's `--source`. That [nobody pays for these copies](k65-guard-copies-have-no-payer.md) is a known issue.
