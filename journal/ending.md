# One decision before every end of a file

**Status:** in use. `decisions/deletion/ending.py` decides, `catalogue/erasure/subjects.py` gathers the facts, and
`tests/catalogue/test_endings_against_model.py` tests the two together.

## The problem
In 0.1.0 seven places answered "may this go?", each with its own conditions and its own idea of the owner. Each was
tested alone. A review that crossed them lost last copies in four ways:

| Crossing | What happened |
|---|---|
| Lifetime, then retirement | The order was put in the heir's name. It then ended the heir's own rule, and took the heir's own files |
| Lifetime, then a new owner of the scope | The right was tested only when the order was given |
| Held erasure, a rule, an undo | The undo looked for held files, and this one no longer was. The order waited and struck months later |
| Declared bad, then written off | It went at once, with good bytes, past a locked rule and another account's dataset |

Now `ending.end` is the only code that unregisters a file, and it asks `judge(subject, order)` itself. The verdict is
*void* (refuse it, or let it lapse), *held up* (wait) or *clear*. Drains and restores ask the same function what an
erasure will take. It does no I/O, so it does not care which database the facts come from.

## Who gave the order
| Option | Verdict |
|---|---|
| Let the heir inherit orders, judged as if the leaver had given them | After the handover nothing tells the leaver's files from the heir's. It needs a former owner on every file. Not built |
| Let an order wait while its giver lacks the right | It would strike unannounced when a suspension is lifted, and a stolen account's orders are those one most wants gone. Not built |
| **It lapses, and the rules that it ended come back** | The cost of being wrong is some held copies and one more command |

So an administrator who erases a leaver's data and then retires the account must ask again. The command says so. The giver
is an account, not a person: a group's order outlives the membership of whoever typed it.

Every step judges the right afresh, and safety rests on that alone. But a lifetime is looked at only when it is due, so it
would be listed for a year after it had lost its force. Triggers on accounts and scopes therefore queue a review. We did
not lapse orders in the transaction that takes the right away, because a suspension would then be as slow as the account
has orders. The review is queued twice, a minute apart, which spares those who give orders a lock on the account.

Judging afresh was not enough. A suspension that was lifted before the expirer looked left the order in force, and the file went.
That needs no haste: an expirer may be down, and pausing deletion is the first thing to do about a stolen account. Someone who was
writing a story for the fault test found it by reading. Now one sequence numbers orders and the giving of rights, and a right
counts only if it is older than the order. Times would have let a wrong clock decide. A scope that was given away and back before
the expirer looked kept its owner's orders in the same way, so the giving of a scope is numbered too. Lapsing all of the account's orders
would have been simpler, but would have taken those on what it made itself, which it owned throughout.

The first fix for scopes was a flag on the order, `disowned`, worked out in SQL from the DID that was named and from its maker of
today. It left two holes, both found by reading. Another account's files in the returned scope still went with the account's own
dataset, since the flag said nothing of them. And inheriting the DID made the account its maker, which cleared the flag. The mistake was to put
on the order what is a fact about each subject.

| Option | Verdict |
|---|---|
| Work the flag out for each file too, and remember the former maker | Two guards beside the comparison of owners, in SQL that no unit test reaches. Not built |
| Store the owners with the order | A dataset's order covers files that it does not list. Not built |
| **Each ownership carries the number at which it began** | `judge` compares it with the order's. It costs one column, empty until a DID is inherited |

That also closed a hole that nobody had listed: a dataset's erasure took files that became its owner's after it was asked for, with
a new scope or an inheritance. Asking again takes them, so it starts the window anew if the account has gained any right since.
The owners of a *parent* are still today's. They only hold an erasure up, and one that stops waiting gets a whole window.

## Undo windows without the history
A window starts anew when a rule above comes and goes, or files join. That was read from the table of events, which also
had to be kept for as long as a window. The plan was one column, `window_from`, that those changes would update. It does not
survive the details: a rule that ends on a container would have to find the erasures among millions of files, and an
upload would lock the erasure's row while it shares the dataset's gate, the reverse of the expirer's order. So writers
append to `window_restarts`, within statements that they send anyway, and an erasure takes the latest above it into
`window_from` when its time seems to be up. We did not time the alternatives.

A file that its own rule or another dataset kept was safe from its dataset's erasure. If it was released a minute before that became
final, it went with a minute's warning.

| Option | Verdict |
|---|---|
| Restart the dataset's window | Each release must find the file's other datasets, or each erasure search all releases. One file holds up millions, and one that is released while the dataset is being emptied is still missed. Not built |
| Leave the file as a held copy | Safe, but what an erasure takes would depend on timing that the user cannot see. Not built |
| **The file gets an erasure of its own, for the rest of a window** | One more statement for each 1,000 files that are emptied. Listing, undo, tape copies and restores need nothing new |

That erasure lapses where another would wait, since the dataset's own would have left such a file for good. A dataset of the same
owner that is erased does not count as a release, or erasing two that share files would take two windows.

## Writing off
An administrator must be able to write off past locked rules, or a burnt store keeps them stuck for ever. So rights alone
cannot protect a good file that was wrongly declared bad; only its bytes can.

| Option | Verdict |
|---|---|
| Give a write-off an undo window | Rules stay stuck for three more days, and a dead store cannot be removed. Not built |
| Refuse until the verifier has looked | "Declare, then write off" fails in every script, and a dead store is never looked at. Not built |
| **Look at the stores during the call** | Small files are read. A large one, or one on tape, that its store still shows is refused for an hour and its reading time, in which the verifier lists it again if it is good |

A store that does not answer shows nothing. That is the gap: an administrator can still write off good bytes during an outage.

## Tape copies
They stay until the erasure is final. The mark that keeps fresh uploads did that at first, and
[billed them](bugs/kept-tape-copies-billed.md), so their deletion is now put off before any witness is checked. An erasure can wait for years, and anyone can start one on a dataset of other people's files. So a waiting one
keeps only the copies that its ended rules could want, and none holds up a drain.

Keeping them was in vain while an undo could be refused its rules, and that was the usual case for an account over half
full: an ended rule's locks use quota until the evaluator has released them, so an undo at once asked for it twice. A lapse did
the same with nobody to tell. Letting an undo pass the limit would make erasing and undoing a way round any quota. So the rule
comes back stuck. A stuck rule spared only a number of copies, and the reaper then took the tape one, so it now also spares
the tape copies that would meet it.

## Moving a rule off a draining store
Placement prefers stores that have the data, so a widened rule settled for another rule's copy. Merely preferring other stores
would fall back to that silently. The rule's new expression leaves out the stores that other rules use, and the drain is blocked
if none is left. They were first found from five files of each dataset, which missed a rule on any other file. Now every file
beneath the rule is read, in each pass for as long as the rule is blocked. The datasets' totals would be cheaper, but count cached and
spare copies too, and so would block moves that are sound. Two expirers could each look before the other had moved its rule, and both
choose one store. So a drain counts the rules that it has moved, and another drain's look is void once that count has changed.

## A closed dataset and an upload that never arrives
Keeping the file in the dataset as a permanent gap would need a new state for files in every counter. Refusing to close needs none,
and tells the user while they can still upload it. A file that is verified in a tape buffer does not block closing, since that can
take a day. If it then failed, the closed dataset shrank and its rules were OK. Such a file was verified and acknowledged, so it now
becomes an ordinary lost file, which needs no new state. Doing that only for closed datasets would race with the closing.

## Writing off while a store is away
A store that did not answer counted as having nothing, so declaring its replicas lost and writing them off ended good files. Refusing
until it answers would be for ever at a burnt store, or at one that fails every request for that path. So silence is believed at once
if the store is being drained as dead, and otherwise a day after the loss.

## The model test
A seeded history of 220 calls is compared, after each, with a model that was written from the manual and shares no code.
A second test takes a backup on the way, and requires that the restored catalogue ends nothing that lives on without it.

The model found no fault in 30 seeds: it was written after the decision, by the same hand. So we tested the test, by taking
out twelve conditions one at a time. Four seeds noticed 8. With histories that favour what is being erased, six seeds noticed
three of the other four, and missed one that had been noticed before. A window that restarts on a detachment was never
noticed. Random histories are thin where three things must meet, so `tests/unit/test_ending.py` also tries each condition alone.

The same held for restores. Thirty-three seeds passed, while reading the code with the model's question in mind found three ways to
lose a file of a threatened dataset: since the backup its scope was given away, its own "delete after" was made permanent,
or it left the one dataset that had the right to take it. Each now has a test in `tests/catalogue/test_orders.py`.

**What would reopen it:** sites that want an administrator's orders to survive a retirement.
