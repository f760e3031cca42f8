# Weights, shared files, slips and shortfalls

**Status:** in use. All four were found by trying the product as a user, by a model.

**Weights.** With weights of 1000 and 1, a dataset of 50 files went to the small store 20 times of 20, because one file lay there: any bytes present ranked before the draw.
A weight of 0 was a very small one, so that store won whenever the other was down. Now 0 takes nothing new, and bytes count against weights only if they are over half of the dataset.
A container's new dataset is placed at its first file, which is always all of it, so there it also takes ten files. Among many stores the stray file had the opposite effect too:
its store was left out of the shortlist's draw. Scaling each weight by the share present was weighed, but would send 49 files of 50 away from where they lie.

**Shared files.** A container's totals count a file once for each dataset. Exact counters would need a row for every container above every file, so the files are counted when someone asks,
up to 200,000. Beyond that the answer is marked as an upper bound. The plan itself is still made and reserved by totals, so a rule gets the stores of its dry run.

**Slips.** `continent=asia\site=tokio` chose Tokyo. Refusing every value that no store has would break rules written for stores to come, which 0.3 allows.
So a value is refused only if it is one letter, or only case, away from a known one. Short words and numbers are not judged, since `de` and `dk` are both meant. Nor is a value that a removed store had,
one that stands beside its other spelling, or one of a series (`diskC` beside `diskA` and `diskB`): programs written for 0.3 have those. The answer names the others.

**Shortfalls.** "Needs 300 kB" did not say that the account was already 900 kB over. A refusal now gives the least limit that would do, with every digit, for each limit that is passed.
Held bytes count only up to the limit, so raising it by the apparent shortfall made more of them count. The figure allows for that, and a test checks that one byte less is still refused.
