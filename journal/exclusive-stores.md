# A store gets no trust that its operator has not stated

**Status:** in use. The mark is `Store.exclusive`, and `decisions/stores/store_kinds.py` says what follows from it.

## The problem
Kestrel guessed about storage that it does not own. It took a path for unchanged because it had just looked, and two stores for separate because they named different sites.
Each guess lost a file in a test: [a write after the last look](bugs/write-after-last-look-is-deleted.md), and [a link from another site](bugs/link-from-another-site-loses-its-target.md).
More looks cannot help, since the look and the DELETE are always two requests.

## The choice
One mark, off by default: only Kestrel writes here, and nothing here is a link or another store's root.

| Question | Answer | Why not otherwise |
|---|---|---|
| What goes without the mark? | Only a path of Kestrel's own form | WebDAV has no DELETE on condition. A rename first would break listed links, and miss an open writer |
| How is such a path known, if it is dark? | By its whole form: a scope, a folder of Kestrel's, and the suffix | A restore forgets its record. The suffix alone would also take a site's copy of the tree, or another cluster's store in a folder |
| What becomes of a spare adopted copy? | It is unlisted, and is then dark | Kept listed, it would hold up every drain and erasure |
| And of a dark file? | It is held, and not claimed | So it can still be registered. Left as condemned, it would be looked at in every pass, and would go unseen the moment that the mark is given |
| Which stores are searched for links? | All with adoptions, but exclusive ones where the two name different sites | Within a site the search costs what it did, and catches a mark given in haste. Taking a store's name for its site [lost a file](bugs/link-between-stand-ins-loses-its-target.md) |
| Does the mark follow a store to a new URL? | No, unless it is given again | It is a word about one folder |
| Which stores have it after an upgrade? | The stand-ins that the catalogue's launcher runs | A migration cannot tell a stand-in that imitates XRootD from the real one, and [nor can the kind](bugs/former-stand-in-is-marked-exclusive.md). The column is NULL until somebody has said, so a `--no-exclusive` lasts |

## New stores
A store [deep within another](bugs/k30-deeply-nested-store-counts-twice.md) counted as a second place until the search got there, which can take days.

| Option | Outcome |
|---|---|
| The new store takes no rules until the search has ended | Not taken. It would refuse every upload there, and one neighbour that is down would close it for good |
| A provisional entry in `shows` | Not taken. It starts a drift, and holds up guard copies |
| Accept the rule, and withhold `OK` | Not taken. It needs a new state of rules |
| The new store lists its doubts in `unsearched`, and each such pair is one place for the placer | Taken. Only a rule that needs both is refused |

The list is made once and only shrinks, so it moves no rule, and a restart opens no doubt again. For that reason a new URL adds none: the store's rules would be moved on a mere doubt.
A pair leaves the list when both walks have ended with both markers showing, or when a mark or a site settles it.

## One site in two spellings
Sites were compared as text, so `lyon` and `Lyon` [were two](bugs/one-site-in-two-spellings.md). Now `Store.site` is folded, and only people and expressions see the spelling.
To rewrite the attributes would take stores from rules that say `site=Lyon`. To refuse a second spelling would not help a catalogue that has both, and would stop an import.

## `site` is not required for adoption
The manual used to ask for a `site` at each store with adopted files, since naming two sites switched the search for links off. That made safety rest on a word that was given for another purpose.
Now that takes the mark, and a store without a site is as safe as one with. A new store without one is in doubt with more stores, and so only waits longer. So there was nothing left to require.

## What it costs users
- Without the mark, adopted spare copies and foreign dark files stay until the site removes them, and count against no capacity or quota. Once it is given, they need two dumps and an approval.
- One store with adoptions and no mark makes deletions at all stores ask every cell. While it is down, the spare copies of its files wait.
- A mirror that kept its dates looks like a link, so Kestrel's copy beside it stays too.
- Two new stores with large trees, no mark and no different sites take no rule's copies together for days. An import into such a grid lists those rules as refused.

## What is left
A false mark. And a link that is made to a path of Kestrel's while that is being deleted leads nowhere.
