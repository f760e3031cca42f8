# Erasure: the one way to lose a last copy

**Status:** in use. The conditions themselves are now in [one decision](ending.md).

## The problem
"Delete after 180 days" and "never delete the last copy of a registered file" can both hold only if unregistering is a
step of its own. That step races with everything that makes a file wanted: it finds the file in no dataset and under no
rule, an attach or a rule is acknowledged, and the last copy goes.

## Making it final
Six claims can save a file: attaching it, a rule on it, a rule on its dataset, a rule on a container above, linking the
dataset into a ruled container, and linking a container above it into one. Only the first two hold the file.

| Option | Verdict |
|---|---|
| Hold the files and check the rules | Not enough. With the gates taken out of `make_final`, 4 of the 8 forced races in `tests/catalogue/test_erasure.py` fail. |
| One global lock, shared by all rules and links | Correct, but every erasure would stall every account. Not built. |
| Take the gate of every collection above, exclusively | Chosen. Rules and links share those gates already, so they pay nothing new. |

The set of collections above can grow while we wait for its gates, so it is read again afterwards, and the transaction
starts over if it has. A dataset then becomes final in constant time, and its files follow in batches of 1,000, each
judged under its own hold. So a file can still be rescued from a dataset that is already gone.

## Choices that the design left open
- **Whose files go.** Anyone may attach anyone's file to a dataset of their own. Read literally, "its files that are in
  no other dataset and under no rule" would let a stranger erase your held copies that way. Only the eraser's own files go.
- **When the owner's rules end.** Ending them at the last step would make an undo free, but an erasure can wait for years
  on another account's rule, and the owner would pay all that time. They end at once; their terms are kept, and an undo
  states them again under the same ids. The price: during the window the data may have one copy, and an undo can find
  its quota taken.
- **"The rule that the upload made"** is a mark on the rule. Guessing it from its shape, one copy at one named store,
  would also end a deliberate rule for one copy on tape. Rucio's client cannot send a mark, so it is inferred from the two
  moments at which that client states the rule: with the new dataset, or while the file's upload is open.
- **"Delete after" has no date of its own.** It is a flag on the rule, and the erasure is born when the rule expires. So
  extending, locking and removing the rule need no code to keep a second date in step.
- **A container goes alone.** Its datasets may be in other containers or have other owners, and the cautious reading
  loses nothing. The answer to the sentence says so.

**What would reopen it:** users who expect a container's erasure to take its datasets.

## A clock that jumps ahead
A window was a date on the primary's clock, so a clock that was wrong by three days ended every window at once, and the
last copies went. The docs said so, which did not make it safe. We considered three cures.

| Option | Why not, or why |
|---|---|
| Compare the catalogue's clock with each expirer's monotonic one, and pause deletion | Blind to a cluster that boots with a wrong clock, which is the likeliest case. It also needs an operator |
| Start all windows anew after a gap | A cluster that is stopped every night would never erase |
| **Count only time that an expirer saw pass** | One row holds the last reading. A gap of over a minute is added to every open window, in the transaction that would make erasures final |

The third cannot tell a jump from an outage, and need not: nobody could undo anything during an outage either. A lifetime
that ends early now only opens a whole window.
