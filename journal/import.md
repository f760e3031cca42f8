# An import that drops nothing in silence

## The problem

A trial against Rucio 41.5.1, by a model acting as an operator, lost all metadata, event counts, a subscription, a
lifetime, an identity and a read address, with no line in the report. `type=DATADISK` was refused as an attribute, and
`tier=1\type=DATADISK` then included the very store that it was meant to leave out. The cause of the first was that the
import named what it took, and nothing looked at the rest. The cause of the second was that it passed text on unread.

## Fields

`client/importing/fields.py` names, for each kind of record, the fields that are taken, those that Kestrel works out
itself, and the values that say nothing. Everything else is counted, so a newer Rucio's field shows without a change here.
For a DID the default is better still: an unknown field is metadata, and arrives.

Not built: a dictionary that notes which keys were read. It needs no table, but a field that is read and then dropped
would count as taken. The table can be wrong in that way too, so the replayed test checks the values that arrive and
the exact list of those that do not.

What has no place is counted, and is no problem. Otherwise no real import could ever exit with 0.

## Expressions

Rucio is asked what each expression picks. Evaluating it ourselves over Rucio's attributes would repeat our own
misreadings, and its source showed one that we would have made: `city`, `continent`, `qos_class` and others are columns,
which its expressions see before attributes. Kestrel's side is evaluated in the client, by the server's own code, so that a
dry run can judge stores that do not exist yet.

| Choice | Why |
|---|---|
| Computed names are renamed unasked | An option that must be known is no fix. Renaming only where values disagree would change between runs |
| Fewer stores: imported, and reported | Leaving the rule out would put its copies up for deletion because one store is away |
| A store that Rucio lacks is allowed | Refusing would leave no way to import `*` once Kestrel has a store of its own, and the same label a minute later has the same effect |

## Records in place of a mark

One mark said that the last import had kept no values. Any run that ended cleared it, even one that had not read every
account, and 0.2's command never set it. Now an account, store or rule is recorded before it is made, or after the whole of
it has been compared. Absence is the safe state, so nothing has to be set or cleared in time.

Metadata's records are by DID, in the catalogue, and compared there: the client cannot hold a row for each file.

## Wrong guesses

- Setting `dids.created_at` to Rucio's date. A restore finds what is newer than its backup by that column, and would have
  passed over imported files. The date that users see is in `imported_dids`.
- Importing subscriptions last would keep them off imported data. On a repeat they are there already, race with the rules
  that Rucio's made, and charge twice. Imported collections are now not offered, unless Rucio still has them as `is_new`.
- The real server answers "no subscriptions" with 404 and "no store" with 400, and lists the distances of deleted RSEs
  (871 for our one). The mock now builds its records from the recorded answers, and refuses in the same way.

## A collection's events

They are added up when asked for. A counter would have to be kept by every attachment and every change of metadata, on
the main job's path, for a number that few read. Where no DID has `events`, the sum costs one look at an index.
With a million files that all had one it took 7.6 s on a busy machine, too near a read's limit of 20 s, so answers stop at 250,000.

## Tried

Against a real Rucio 41.5.1 on the same busy machine, with 2,000 files in 20 datasets, 6,000 metadata values and 20 rules on
`type=DATADISK`, in single runs: a dry run took 4.0 s, the import 6.7 s and a repeat 4.7 s.

The nine scripts for earlier bugs of the import have a mock that lacks the routes now read, so the import stops there: four
failed in their set-up, one showed its bug, and four passed without meaning. With a copy of that mock that also answers for
expressions, limits, QoS policies and subscriptions, and the scripts themselves unchanged, all nine are clean.
