# Journal

Each entry records a decision or an investigation: the problem, what was tried, with numbers, and what was chosen. Each starts
with its present status. The rest is as of its time, and [docs/](../docs/architecture.md) describes the present. A folder of the same name holds an entry's prototypes and raw results.

[bugs/](bugs/README.md) has a page for each bug: who found it, its cause, the fix, what that cost, and its test.

## The catalogue

- [The schema: plain rows, one entrance](schema.md)
- [One entrance: hold, change in memory, derive the rest](one-entrance.md)
- [Revising a rule in place, and reserving quota that is sure to fit](revising-rules.md)
- [Sentences: the plain meaning, or a refusal](sentences.md)
- [Luck that belongs to the dataset, and leaving a full store](placing-together.md)
- [Pinging idle stores](idle-stores.md)
- [A source that fails counts against its link, if it blocks a way round](failing-sources.md)
- [A step of a store's test that could not be tried is no failure](untried-steps.md)
- [Matching a thousand subscriptions](subscriptions.md)
- [Subscriptions decide once](decide-once.md)
- [No crowd of rules holds up the others](crowds-take-turns.md)
- [Metadata as one indexed row for each key](metadata-index.md)
- [Checking the catalogue in ranges](checking-in-ranges.md)
- [Reads that let a daemon give work up](fencing-the-daemons.md)
- [One clock](one-clock.md)
- [No call fails for one failure](no-call-fails.md)
- [Look-ups in a failover](look-ups-in-a-failover.md)
- [Upgrades without a stop](upgrades.md)
- [A new database password, and a new PostgreSQL](routine-care.md)
- [Incremental bases, from the third node](incremental-bases.md)
- [Noticing that a site's own server has gone back](own-server.md)
- [A server is compared with the commits that it acknowledged](acknowledged-commits.md)
- [Each term declares its careful side](careful-sides.md)
- [Answers from a complete reading](whole-answers.md)
- [Counting a read before it is answered](counting-reads.md)
- [Finders: who reads the cells for a look-up](finders.md)
- [Waits across cells](waits-across-cells.md)
- [Receipts: time in which an undo could commit](receipts.md)
- [An upgrade acts on recorded facts](upgrade-on-facts.md)
- [Several orders on one DID](several-orders.md)
- [Who pays for the copies that a waiting rule keeps](paying-for-waits.md)
- [The software that experiments already run](the-fields-software.md)
- [Scratch space that empties](scratch-space.md)
- [Where the record cannot tell, the data stays](doubts-keep-data.md)
- [The event feed's cursor](event-feed.md)
- [Packed rows and shards](packed-and-sharded.md)
- [A thousand rules on one dataset](crowds.md)
- [One row a file](one-row.md)
- [Work costs what it touches](work-by-store.md)
- [The seam between a hub and shards](hub-and-shards.md)
- [One transaction in several cells](crossings.md)
- [Crossings that have given up go one at a time](right-of-way.md)
- [The schema's text, and a catalogue's servers as a unit](groundwork.md)
- [The cells follow the grid](following-the-grid.md)
- [Which cell has a name](directory.md)
- [The cells vouch for each start of a directory](vouching.md)
- [Quota, room and slots over several cells](allowances.md)
- [Starting and adding cells](adding-cells.md)
- [Taking names, uploads and listings to their cells](names-in-cells.md)
- [Reading rules, totals and events from several cells](reading-cells.md)
- [Telling a workflow that its data is complete](webhooks.md)
- [Signing in by browser, and following groups](browser-login.md)
- [What a revocation ends, and whose account is whose](revocations.md)
- [What a restore keeps, and how it knows](what-a-restore-keeps.md)
- [The home decides, and parts follow](parts.md)
- [Whose path it is, with several cells](paths-across-cells.md)
- [Fewer and cheaper transactions](cheap-transactions.md)
- [Pauses that follow the whole cluster's load](pressure.md)
- [Two ceilings at K = 160 that were not the cores](ceilings.md)
- [Cheaper writes, and a history of packed rows](cheap-writes.md)

## Deleting

- [Erasure: the one way to lose a last copy](erasure.md)
- [Who pays for each byte](payers.md)
- [One decision before every end of a file](ending.md)
- [A write-off destroys nothing](write-offs.md)
- [No marker, no trust](markers.md)
- [One last look before each deletion](last-look.md)
- [Every proof of a witness heeds doubts and pauses](witness-proofs.md)
- [A store gets no trust that its operator has not stated](exclusive-stores.md)
- [Keeping a bad replica until it is replaced](bad-replicas.md)
- [Reading the last other copy before a good one goes](rotten-witness.md)
- [An adaptive limit for readings](reading-limit.md)
- [When a store's disks are full before its slots](busy-disks.md)
- [Readers at sites](readers.md)
- [Deleting imported and dark files](imported-deletions.md)
- [Sealing an upload by a move, behind one driver interface](sealing.md)
- [The CPU of a deletion and of a call to a store](deleting.md)
- [How far a store is believed](believing-stores.md)
- [Speaking to dCache, EOS and StoRM, and to a busy store](storage-dialects.md)
- [S3 stores](s3-stores.md)
- [Draining a store](draining.md)
- [Heirs, and one planner](heirs.md)
- [Each rule stores its number of tapes](number-of-tapes.md)
- [A scratch mark erases only what the owner sent there](scratch-origins.md)
- [Weights, shared files, slips and shortfalls](rule-figures.md)
- [Were locked replicas deleted under overload?](reports-of-p4.md)

## Audits

- [Comparing a dump with the catalogue](dump-comparison.md)
- [From a stale dump to a verdict](dump-verdicts.md)

## Transfers

- [Scheduling transfers](scheduling.md)
- [The mover's thresholds](mover-tuning.md)
- [One crossing, one recall, and ways round](links.md)
- [Rebalancing, weights and pauses](rebalancing.md)
- [What a copy costs the mover](mover-cost.md)
- [Movers, reapers and the evaluator under load](daemons-under-load.md)
- [A store that is too busy for one mover](shared-stores.md)
- [HTTP under the storage driver and the stand-ins](storage-http.md)
- [Copies and uploads into an XRootD cluster](xrootd-clusters.md)
- [Free space from the store's own report](space-reports.md)
- [A folder for each dataset at a tape store](tape-folders.md)
- [Recalls finish whole datasets](whole-recalls.md)
- [Carousels, and the recall that counts as a reading](carousels.md)
- [Abandoned uploads at a throttled stand-in](abandoned-uploads.md)

## The API

- [A numbered call acts once](calls-act-once.md)
- [A change names the state that its preview saw](previews.md)
- [Registrations end alike](registrations-end-alike.md)
- [What a look-up may cost](api-hot-path.md)
- [Pauses that start from nothing](spells.md)
- [Listing a container by file id](listing-by-id.md)
- [Late tries](late-tries.md)
- [Taking access away](taking-access-away.md)
- [Only an administrator gives access back](giving-access-back.md)
- [An upload is saved in seconds, on one record](upload-attempts.md)
- [Only a sync or a settled reading saves a file](saved-uploads.md)
- [Stock XRootD syncs an upload](synced-uploads.md)
- [A path gets one sync](one-sync.md)
- [Uploads in time at every kind of store](guards-while-sealing.md)
- [A claim by name is judged by the paths that its account was given](claims-by-name.md)
- [What a client wrote is only ever a source](writes-are-sources.md)
- [A repeat waits for a job that is alive, and replaces one that is not](held-attempts.md)
- [Uploads from a client that does not say where it wrote](stock-client-uploads.md)
- [One gate, and fair turns](one-gate.md)
- [The API's HTTP server: ours, or granian](api-server.md)
- [Clients that give up](impatient-clients.md)
- [Overload: levelling off instead of collapsing](overload.md)
- [Lines: letting in only what can be done](lines.md)

## Clients

- [The client's HTTP: libcurl for bytes, the standard library for the API](client-http.md)
- [What an uploaded file is called, and where a downloaded one goes](file-names.md)
- [The dashboard: no library, and a grid that zooms](dashboard.md)

## Running a cluster

- [Upgrading from 0.6 with no stop](upgrade-from-0.6.md)
- [One launcher for a laptop and for a thousand machines](launcher.md)
- [Failing over in seconds without losing a write](failover.md)
- [What Kestrel adds to Patroni](beyond-patroni.md)
- [Replacing a silent standby in under a second](replacing-a-standby.md)
- [Going on from one node of three](take-over.md)
- [Where etcd's log lies](etcd-log.md)
- [Comparing the nodes](comparing-nodes.md)
- [Letting a node that waits answer for its disk](waiting-nodes.md)
- [A catalogue whose parts are far apart](distance.md)
- [Machines that are sick but alive](sick-machines.md)
- [Backing up to the second, and catching up from the backup](continuous-backup.md)
- [Restoring under a running cluster](backup.md)
- [What a restore must carry over, and when](restore.md)
- [Restoring some cells, or all](restoring-cells.md)
- [What only the lost disks knew](what-only-lost-disks-knew.md)
- [Which dataset gets a lost one's files](recovering-datasets.md)
- [How a route reaches its cells](routes-in-cells.md)
- [A commit that warns and succeeds, and a migration that freezes](cancelled-commit.md)
- [One list of problems](one-list-of-problems.md)
- [How a running process notices a migration](noticing-a-migration.md)

## Looking for faults

- [Every full run of CI](ci-runs.md)
- [Fault testing](fault-testing.md)
- [A simulation of the whole system](simulation.md)
- [The fault test of cells, on separate machines](cells-on-separate-machines.md)
- [The promises, and a second check of them](outside-check.md)
- [Checking the promises of 0.6](checking-0.6.md)
- [Halving the time of CI](halving-ci.md)
- [Did any eased test hide a fault?](eased-tests.md)
- [The eased tests and untraced runs of 0.4](fault-testing/eased-and-untraced.md)
- [A second reading of the tests of lists and early refusals](second-readings/lists-and-refusals.md)
- [A second reading of the tests of take-overs and disks](second-readings/take-over-and-disks.md)
- [A second reading of the tests of careful sides and of servers that go back](second-readings/going-back.md)
- [A second reading of the tests of the field's software](second-readings/field.md)
- [A second reading of the tests of carousels](second-readings/carousels.md)
- [A second reading of the tests of synced uploads](second-readings/synced-uploads.md)
- [A second reading of the tests of uploads and look-ups, and of the real grid's judges](second-readings/uploads-and-look-ups.md)
- [A second reading of the tests of paths, approvals and campaigns](second-readings/paths-and-campaigns.md)
- [A second reading of late fixes, and of the judge of witnesses](second-readings/late-fixes.md)
- [A second reading of the last changes of 0.6, and of the rewritten manual](second-readings/last-changes-and-the-manual.md)
- [Tests that a busy machine starved](starved-tests.md)
- [What became of the 49 worst bugs of version 0.5?](closing-bugs.md)
- [What became of the bugs that version 0.2 admitted or suspected?](admitted-bugs.md)
- [What did independent tests find after version 0.4, and what is still suspected?](testing-after-0.4.md)
- [What a reading of the safety core found](review.md)
- [An import that drops nothing in silence](import.md)

## Measuring

[figures/](figures) has the manual's pages of figures from earlier versions, and [the table of benchmarks](../docs/performance/benchmarks.md) says which is of what.

- [A model of a real grid](real-grid-model.md)
- [The runs on the real grid, and what they changed](real-grid-runs.md)
- [Measuring K without fooling ourselves](mix-benchmark.md)
- [Stores and a load in Go](instruments-in-go.md)
- [Following the bottleneck of the daily mix](the-mix.md)
- [Version 0.1 beside the first working version](first-working.md)
- [Timing version 0.2: K = 110 holds, on a quarter less CPU](timing-0.2.md)
- [Timing version 0.4 for five minutes](five-minutes.md)
- [What the new uploads, the one clock and the cells' core cost](timing-0.4.md)
- [What the fixes after version 0.4 cost](timing-0.5.md)
- [A tenth less CPU, and why not half](cheaper-mix.md)
- [Files go through their stages in waves](waves.md)
- [An optimised interpreter, and huge pages](interpreter.md)
- [Requests to stores go in lists, beneath the driver](lists-at-stores.md)
- [A mark for links that stand still](stalled-links.md)
- [Switches in expressions](switches.md)
- [Work that fills in while the cluster serves](filling-in.md)
- [Files' metadata is packed by key and block](packed-metadata.md)
- [Listings, sweeps and restores that read little](reading-little.md)
- [Accounting beside the main job](accounting.md)
- [Defaults that fit the machine](fitting.md)
- [The one row in which Rucio was faster](rucio-comparison.md)
- [What timing every interface found](breadth.md)
- [The mix on several cells](cells-under-load.md)
- [Thirty cells: bulletins, connections and spread rules](many-cells.md)
- [Checking cells against the directory](checking-cells.md)
- [900 million files, on separate machines](nine-hundred-million.md)
- [Where the time goes](where-the-time-goes.md)
- [9 billion files](nine-billion.md)
- [Sixteen cells](sixteen-cells.md)
- [The highest K on a cluster](highest-k.md)
- [Earlier figures from separate machines](earlier-scale.md)
- [Slow starts on many cells](slow-starts.md)
- [Full batches: registrars and pooled reads](full-batches.md)
- [Calls in lists](lists.md)
- [Timing lists, waves and the interpreter together](timing-lists-and-waves.md)
- [K = 170, and registrars that take turns](taking-turns.md)
- [A thousand stores, and separate machines](thousand-stores.md)
- [A catalogue larger than its memory](larger-than-memory.md)
- [Files at rest are packed](packs.md)
- [A second reading of the tests of the upgrade and of receipts](second-readings/upgrade-and-receipts.md)
- [A second reading of the tests of packs](second-readings/packs.md)
- [A second reading of the tests of erasures and carousels](second-readings/endings-and-campaigns.md)
- [A second reading of the tests of bases and parts](second-readings/bases-and-parts.md)
