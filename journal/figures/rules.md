# Large rules

**Status:** a record of versions 0.1 to 0.3. [The manual](../../docs/performance.md) has the present figures.

```
python -m benchmarks.big_rules --alone
```

One run of commit `abf30d4` (version 0.1) on Python 3.14.8, confined to 8 cores of a 32-core AMD EPYC VM. Two other benchmarks ran on
other cores, and nothing else. It has 6 evaluators and `catalogue.memory=8GB`. Every daemon and stand-in store runs on
those 8 cores, and copies are made meanwhile. Each rule asks for one new copy; its locks and its quota are then counted.

| Rule on | Acknowledged | All locks made | CPU of catalogue + evaluators | Removal acknowledged | All released |
|---|---|---|---|---|---|
| A dataset of 3 million files | 6 ms | 18.0 s | 54 + 43 s | 6 ms | 16.6 s |
| A container of 25,000 datasets, 300,000 files | 0.65 s | 2.9 s | 8 + 6 s | 6 ms | 2.4 s |

The goals are 100 ms for the dataset, 2 s for the container, and 20 s for the 3 million locks. They are met, but
the 18.0 s has little to spare. It is [missed on an overloaded machine](../one-entrance.md#three-million-locks-on-a-busy-machine).

Grouping `NONE` costs little more, because a rule of over 20,000 files chooses stores for lots of them. On 3.1 million
files it took 23.9 s against 21.1 s, and 41 + 54 s of CPU against 41 + 41 s. That run, and the next table, are of commits
`1375100` to `15b0f1c` on 6 cores, at a load of 35 to 58, with the catalogue on a memory file system.

A `NONE` rule that no one store's limit can hold must read every file's size, and a rule on a container must place every
dataset. Such rules are planned apart, so the same account's small rules were stated meanwhile.

| Rule on | Acknowledged | Slowest small rule |
|---|---|---|
| 3.1 million files, packed into three limits | 2.7 s | 94 ms |
| 7.4 million | 7.5 s | 38 ms |
| 11.1 million | 29 s | 29 ms |
| A container of 290,000 datasets | 21 s | 1.7 s |

The benchmark makes the first row; the others were single calls on catalogues from `benchmarks.background`. Kestrel's client
repeats a call after 10 s, so the last two were planned twice. [Rules](../../docs/rules.md) says when planning gives up.

Kestrel's largest process was the reaper, at 181 MB. The API reached 102 MB and an evaluator 66 MB. No PostgreSQL process
had more than 89 MB beside the shared buffers.

| Read, on the same catalogue (median of 5) | Time |
|---|---|
| The stores that hold all 3 million files | 2 ms |
| The stores that hold all 25,000 datasets | 154 ms |
| 100 files by the start of their names | 4 ms |
| 10 of 25,000 datasets by the middle of their names | 21 ms |
| 1 of 25,000 datasets by a metadata value | 4 ms |

## Crowds

```
python -m benchmarks.transfers crowds popular --size 1000 --folder /dev/shm
```

These are many rules, datasets or containers on the same files, while another account states three small rules a second.
Each figure is one run of commit `db6e920` on Python 3.14, with one process of each kind, on 4 cores of
a 32-core AMD EPYC VM whose other cores were busy. The goals are that ten times the size takes at most fifteen times as long, and
that the other account's rules are OK within 2 s.

| Shape | Sizes | Until all are OK | Ratio | The other account's slowest rule, at the larger size |
|---|---|---|---|---|
| `popular`: rules for two copies on a dataset that gains 2,000 files | 100, 1,000 | 14.7 s, 31.8 s | 2 | 0.7 s |
| `same-files`: rules stated at once on 100 files | 100, 1,000 | 0.82 s, 2.8 s | 3 | 1.1 s |
| `many-datasets`: a rule on a container of datasets that share 10 files | 300, 3,000 | 0.16 s, 1.1 s | 7 | 0.2 s |
| `chain`: a rule on containers that lie within each other | 100, 1,000 | 0.23 s, 0.48 s | 2 | 0.4 s |

These two are one run each of commit `c2fe1901`, on Python 3.11 and the same VM, all of whose cores were busy:

| Shape | Sizes | Until all are settled | Ratio | The other account's slowest rule, at the larger size |
|---|---|---|---|---|
| `many-accounts`: a rule for each account on the same 100 files | 100, 1,000 | 0.34 s, 2.2 s | 6 | 0.4 s |
| `no-quota`: rules of an account with 1 kB, on a dataset that gains 200 files | 150, 1,500 | 2.2 s, 15.4 s | 7 | 0.5 s |

The 4 million locks of `popular` were made in 5.7 s. With 10,000 rules `stuck` for quota, the evaluator and the catalogue use
0.04 to 0.07 cores, and others' slowest rule took 0.4 s. Such rules are also planned again at doubling intervals, from a minute to six
hours. Each such round takes about 40 s of CPU, against 5 s for 1,000 rules.
