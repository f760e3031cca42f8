# Defaults that fit the machine

**Status:** built, in `launcher/planning/fitting.py`.

## The problem
`kestrel up` started one process of each kind, so any machine held about K = 10. The benchmark had a table of its own, and its figures were for no cluster that a user got.
That table gave an API process K = 15, at which it is full. So K = 30 was missed on look-ups with most of 32 cores idle.

## The rule
Under the mix the API takes about four tenths of the CPU, and the daemons and PostgreSQL three each. A machine's cores go to the parts that it runs in those shares.
The API gets more processes than it can fill, since look-ups queue in one that is 70% busy. The benchmark calls the same function, for as many cores as its K needs.

| Choice | Why |
|---|---|
| Counted at each start, and not kept in the plan | A folder may be moved, and a VM resized |
| A core counts only with 2 GiB of memory | A laptop with 16 threads and 16 GB would else start six API processes |
| Limits of cgroups count | A container sees all of its host's cores and memory |
| The WAL does not grow with the fitted memory | It follows a given `catalogue.memory`. By that rule 32 cores would keep 60 GiB, on a disk of which nothing is known |
| A variable, beside the setting | Tests and the demo start `kestrel up` in many ways, and some of them an older release, which would refuse the setting |

## Fewer processes, once look-ups went in lists
The first rule gave 8 cores three API processes and no registrar. Three sizes ran side by side at K = 10, once, with the pauses of a busy cluster, on a machine with a load of 90. Figures are ms of CPU for K = 1.

| API processes, registrars | All | API and registrar | PostgreSQL | Look-ups' p99 under 50 ms |
|---|---|---|---|---|
| 1, 0 | 106 | 38 | 32 | No, 84 |
| 1, 1 | 106 | 21 and about 19 | 31 | Yes |
| 3, 0 | 155 | 65 | 53 | Yes |

So a registrar costs nothing and halves the API's share, while each further API process has batches of its own. A machine now has a registrar from 4 cores on, and one of each for every 5 cores.
At 7 of K for each core, that leaves either about 70% busy. The larger sizes follow from these shares, and were not timed against others.

The pauses were whole only once Kestrel's processes used 3 cores, which on a machine of 4 they never do. Below 12 cores that threshold now shrinks with the machine.

## Deployments
`kestrel deploy` cannot see the machines, yet must fix the catalogue's connections, which only a restart raises.

| Option | Verdict |
|---|---|
| The administrator's own cores | That is often a laptop |
| Connections for 64 cores on every machine | 100 small machines would ask for about 70,000, each with room for 2,048 locks |
| Machines report, and the catalogue restarts itself | Adding an API machine would cause a failover |
| **128 cores, shared by the machines that declare none** | Chosen. Each plan has its ceiling, so the connections always suffice |

## What it costs
Each process has its own batches, tokens and connections, so more processes take more CPU for the same work. K = 80 on 12 API processes took 209 ms for K = 1, and K = 100 on 11 took 182.
Those are single runs, in which the big rule's share and the host's load also differed. An idle cluster's cost at these sizes was not measured.
