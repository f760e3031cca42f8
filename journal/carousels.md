# Carousels

**The problem.** To reprocess what is on tape, a workflow system had to meter out rules itself. And each file was recalled twice: once for its copy, and once as the witness of that copy's deletion.

## What each change gains

`python -m benchmarks.carousel --seconds 4 --patience 40`: 32 datasets of uneven size go from a stand-in tape with two drives through a disk of a quarter of their size. A job keeps each for 3 s.
Old and new ran in turn, three times each, on an otherwise idle machine of 32 cores. The new code's four rows ran side by side.

| | Share of the drives' rate | Recalls a file |
|---|---|---|
| A rule for each dataset (`--rules`), before | Jammed after 9, 6 and 7 datasets | |
| The same, with [whole recalls](whole-recalls.md) | 53.9, 51.6, 53.4% | 2.00 |
| **A carousel** | **95.3, 98.3, 98.7%** | 1.00 |
| `--cells 3` | 97.0, 97.6, 96.2% | 1.00 |
| `--drives 8 --datasets 128` | 94.4, 95.1, 96.0% | 1.00 |

The drives' rate allows one mount for each dataset. What is missing is the start, and the end in which one drive idles. Half way through runs of about 85 s, the forecast was from 1 s early to 11 s late.
The stand-in keeps a dataset on one cartridge and never seeks, and files are some 200 kB. No real library was tried.

## A rule for each dataset

| Option | |
|---|---|
| One rule on the container, whose locks are made dataset by dataset | Not built. `OK` means that every file is locked and there, and the evaluator, quota and `kestrel check` all rest on that |
| A client that states and removes rules | Not built. It dies with its terminal, and cannot declare a copy temporary |
| **Rows in cell 0, and an ordinary rule for each dataset** | Chosen. Quota, explanations, sick stores and cells need nothing new. The row and the rule commit together |

Its rules have words of their own (`STORE&*`). Otherwise the account's own rule for that dataset and store would be refused as a duplicate of one that is about to end.

## Counting the recall

A copy that only the carousel has used can go without a new reading: the file then ends as if it had never been copied. But the same argument would excuse [the loss to a rotten witness](rotten-witness.md), and has no time limit. So it holds only for copies that were declared temporary beforehand, for seven days.

- **The fact is stored once.** The mover writes a row when it has seen the file on tape alone, and the copy's incarnation joins it when that passes its check. A copy that is adopted after a mover's death has no known source, and gets none.
- **`files.hold` drops the row** when the copy gains a lock, or any replica of the file is given up. A hook in the reaper would know the witness exactly, but any other way of relying on a copy would have to remember it too. The cost is a needless recall when two carousels have one file at once.
- **A mark on the replica** would save the look-up. But it would change the packed form of every file, for the sake of a few.
- **Anyone may name the activity,** so that only tells the mover to ask cell 0 whether a carousel made the rule.

## What was nearly missed

The recall was at first counted [for a file that dCache had never written to tape](bugs/carousel-believes-dcaches-tape.md).

A copy on tape that no rule keeps is spare as soon as a rule locks one on disk. A carousel of such data would have deleted the tape's copies and kept its own for good. It now skips those datasets.
