# While one cell of a spread dataset is away, `kestrel upload` and `kestrel register` can add no file to it

**Open.** No fix has been tried.

**Found by** an independent test of the clients, by a model.

**Harm:** broken promise. Busy datasets are the ones that get spread, so one cell's outage stops the jobs that write to them with Kestrel's client.

**Promise:** CE6. `docs/running-cells.md`, While a cell is away: "New files still join it in the others."

**Takes:** one ordinary fault. A dataset has its home in cell 1, and one file in cell 2. Cell 2's catalogue is stopped.

**Expected:** the new file joins the dataset in cell 1. It does with `rucio upload`, and with a plain `POST /v1/uploads`.

**Got:** both commands try for 60 s, send nothing, and exit with 75: "Cell 2 is not answering." `--no-rule` does not help.

**Cause:** `client/client.py`, `prepare_dataset`. To learn an existing dataset's type it calls `GET /dids/{scope}/{name}`, which adds up the totals of all parts. From the code, its dry run of the upload's rule, which comes next, may need all parts too.

**Repeated:** 2 of 2, and once by hand. The control, in which the stopped cell has no file of the dataset, passes.

**Test.** `tests/known/clients/upload-needs-every-part.py`, which is expected to fail.
