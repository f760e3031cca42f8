# Each term declares its careful side

**Status:** built. See `model/care.py` and `catalogue/grid/careful.py`.

## The problem

A restore kept five waits, `can_delete`, and three groups of settings about sign-in. Four bugs came of terms that were added later and never listed:
[a scratch mark](bugs/restore-brings-scratch-mark-back.md), [`exclusive`](bugs/restore-makes-store-exclusive-again.md), [`fresh_sums`](bugs/restore-trusts-cached-sums-again.md) and [an authority](bugs/restore-trusts-dropped-authority-again.md).

## Options

Only the last was built. The others were weighed by reading.

| Option | Why not |
|---|---|
| Add the four to the lists | The next term is forgotten too |
| Take the replaced catalogue's whole grid | A mistake or an intruder in the grid may be the reason for the restore |
| Merge only what `last_changes` says was changed | Release 0.6 noted only the `oidc` and `api` settings, so its changes would count as none |
| **A side for each term, and one merge** | Chosen. A setting cannot be defined without one, and a test fails for a column that has none |

The merge runs before the swap, with the revocations. The waits were merged after it, where a port or a mark would have been in force meanwhile.

Where neither value is the safer, the trust is switched off: for issuers, proxies and authorities, and for a store's kind, which becomes `other`. Results of trials that differ are forgotten.

A wrong guess: adding `x509` to the old list would have been enough. No change of those settings was noted, so the restore would have taken them for unchanged.

## What it costs

- A restore does not undo a mistake on the careful side, such as a store that was closed. It names each, and the operator sets it back.
- After a restore that went too far back, a second one keeps the first backup's careful terms too.
- With no catalogue to ask, every grant of trust must be given again.
