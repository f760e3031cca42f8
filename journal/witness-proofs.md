# Every proof of a witness heeds doubts and pauses

## The problem

A witness is proven by a small reading, a large one, a store's fresh sum or an earlier reading. Only the last heeded reports and probes. And a large reading was dated by a look after its end, however long its process had been paused.

## Doubts

`dooming.is_in_doubt` is asked for every proof on which a good copy goes, and for the deletion of an unregistered write. No proof counts beside a pending probe, or a report from after its beginning. A probe has no date, so any that is pending counts. With one, a newer reading could overrule it, but the verifier is about to read that witness anyway. The reaper makes no dear reading meanwhile.

## Slow or paused

| Option | Outcome |
|---|---|
| Allow a minute, and a second for each MB | A slower disk or a longer queue could never delete anything |
| Date a copy by its last marker with no bytes | Markers wait in a paused process's socket too, and readers send none |
| Look at the catalogue each 7.5 s, and stop at a gap of over 30 s | Chosen. The last look of the unbroken chain dates the proof, and the commit's one test of staleness does the rest |

An outage of the catalogue of over 30 s looks like a pause, and costs a long reading a repeat.

## Cost

No request to a store and no byte more, unless a doubt or a pause has the witness read again. A batch of deletions has two more statements. A large reading has two batched looks at the catalogue before it, and one each 7.5 s.
