# Who pays for each byte

**Status:** in use. `decisions/quota/payers.py` names the payers, and `decisions/quota/reservations.py` says what a reservation is for.

## The problem
Release 0.1 charged locks, reservations, and a last copy if it was the only one. A review found what lay between:
- With 1 MB of quota, 30 uploads of 900 kB were started and all were kept. The quota was checked at the start, but nothing
  was charged until a copy was verified, and the check took no lock.
- Those open uploads did count against the store's capacity, so a store showed 0 B free with no byte sent.
- A file with two unlocked copies was free.
- Attaching another account's files stopped their erasure, and their owner went on paying.
- A file that was attached just after a rule was accepted spent the rule's reservation, and an earlier file got no lock.
- An account's first limit was passed by the evaluator in 3 of 8 tries.

## Uploads
The charge is one more tally of the file's state, so nothing adjusts it by hand and `kestrel check` recounts it. A replica
that still has its `keep_until` is exactly an upload that no lock has taken over.

| Option | Outcome |
|---|---|
| Charge every unlocked replica to the owner | Dropped. Another account's rule on 20 stores, once ended, would block the owner's uploads until the reaper had finished |
| Charge every attempt, and failed ones until they are deleted | Dropped. A path stays until its URL has expired, so one broken connection would lock a nearly full account out for an hour |
| Charge once for each file and store | Chosen |

What costs no quota must take no room, or it fills stores for free: a file can have 50 open attempts, and a failed upload
leaves its declared size behind. So repeats and the remains of files that were never verified are `Occupancy.UNPAID`,
which is not subtracted from a store's capacity. A store may therefore hold a little more than Kestrel reckons.

At first that missed failed uploads of a file that has a good copy: nine of them, with one byte sent each, took 90% of a store. They
cannot be told from failed copies by their state, and those do have bytes. A new state would touch every reader, so a replica that
Kestrel wrote or verified has a `read_at` or a `verified_at`, and a discarded one with neither takes no room.

A batch confirms its charges under the account's lock, as rules do. Done plainly that is two more round trips, and one more
for the grid's version if there is no limit. Deferred writes can now carry a `SELECT` for its effect, so the lock and the
version travel with the writes that go anyway. Statements for a batch of 200 uploads into a dataset, without `BEGIN` and
`COMMIT`:

| Account | Before | After |
|---|---|---|
| Unlimited | 8 | 8 |
| With a limit | 8 | 9 |

Times were taken too, on a machine with a load of 45 on 32 cores, and differed more between runs than between versions.
Batches of one limited account now commit one at a time. A shared lock for charges far below the limit was considered. It
is unsound: a slow transaction's reading of "far below" can be overtaken by any number of others.

The first limit was passed because only some callers checked the grid's version. `quotas.confirm` now does so for every
charge that it does not lock for, and removing an unlimited limit waits for those too.

## Why rules did not count held copies
They [do now](bugs/held-copies-without-bound.md).
A rule may be about to take over exactly those bytes, and the datasets' totals do not say how many. Counting them would
refuse the rule that protects an account's own upload. So uploads are judged against everything, and rules against locks and
reservations. An account can thus reach twice its limit, by uploading first and then stating rules on others' data.
Totals of unlocked bytes for each dataset and payer would close that, at one more counter for each upload.

## Files that only another account's dataset keeps
| Option | Outcome |
|---|---|
| Let only rules stop an erasure | Dropped. It loses data that someone has asked to keep, over a matter of accounting |
| Ask for quota at every attachment | Dropped. People collect official files in a dataset, and have quota only at their own site |
| Give the file to the dataset's owner | Dropped. An erasure can be undone, and the right to erase would go along |
| Name a keeper, who pays for the held copy | Chosen |

The keeper is worked out afresh from the file's datasets and erasure, by the expirer, from a queue. Setting and
clearing it at each event was dropped, since an erasure alone is called off in several ways. The bill moves whether or not the keeper has room,
as it does for an owner when the last rule ends. So that two accounts cannot store without bound in this way, one that cannot
pay for what it keeps may attach no more of others' files.

## Reservations
The evaluator has to tell the files that a plan counted from those that came later, and they can commit in any order.

| Option | Outcome |
|---|---|
| Let only the rule's own walk draw | Wrong twice. The walk lists newcomers too, and a file that joined just before the rule is refused while its own share lies reserved |
| A time or a sequence number on each membership | An attachment can draw its number before the plan and commit after it. It also widens a table that has a row for each file |
| Keep the plan's snapshot, and compare the membership's `xmin` | Chosen. It is exact, and stores nothing for each file |

It needs no further round trip, and is skipped for accounts with no limit. A restore from a dump writes every row anew, and
all files would look like newcomers. That shows, since the plan then seems not to have seen its own dataset, and the
reservation is spent on any file as before. A row that is 2^32 transactions old can look recent, and its file then pays from
the account. In neither case is a limit passed, and a stuck rule is tried again once the rest is refunded.

Memberships must never be updated in place. If the catalogue is split, each server needs a snapshot of its own, taken
with its share of the totals, and files that move between servers must carry along whether each reservation counted them.

## A large move that stuck
A re-placed rule counted its files only if its totals had at most 100,000, since a stuck rule is planned again and again.
21 datasets that share 5,000 files have 105,000 by their totals. The rule's own locks show for nothing whether files are
shared, so such a rule is now counted at any size, unless its largest dataset alone does not fit.

## Replacing a failed upload
The owner's other bytes replace a provisional file only once every store has said that its attempt is missing or wrong.
Replacing on the catalogue's word would be one transaction, but a slow store's upload is acknowledged as pending, and
that file must not be lost.
