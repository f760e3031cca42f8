# A store gets no trust that its operator has not stated

**Status:** in use. The mark is `Store.exclusive`, and `decisions/store_kinds.py` says what follows from it.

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
| Which stores are searched for links? | All with adoptions, but exclusive ones of another site | Within a site the search costs what it did, and catches a mark given in haste |
| Does the mark follow a store to a new URL? | No, unless it is given again | It is a word about one folder |
| Which stores have it after an upgrade? | The stand-ins, by the launcher | A migration cannot tell a stand-in that imitates XRootD from the real one. The column is NULL until somebody has said, so a `--no-exclusive` lasts |

## `site` is not required for adoption
The manual used to ask for a `site` at each store with adopted files, since naming two sites switched the search for links off. That made safety rest on a word that was given for another purpose.
Now no value of `site` switches anything off. Only the mark does, and a store without a site is as safe as one with. So there was nothing left to require.

## What it costs users
- Without the mark, adopted spare copies and foreign dark files stay until the site removes them, and count against no capacity or quota. Once it is given, they need two dumps and an approval.
- One store with adoptions and no mark makes deletions at all stores ask every cell. While it is down, the spare copies of its files wait.
- A mirror that kept its dates looks like a link, so Kestrel's copy beside it stays too.

## What is left
A false mark. And a link that is made to a path of Kestrel's while that is being deleted leads nowhere.
