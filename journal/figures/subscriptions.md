# Subscriptions

**Status:** a record of version 0.2. [The manual](../../docs/performance.md) has the present figures.

```
python -m benchmarks.subscriptions
```

One run of commit `db6e920` on a 32-core AMD EPYC VM that other work kept at a load of about 25, so the times are rough.
The datasets are empty. A bystander with a subscription of its own makes datasets and states rules throughout.

| Shape | Subscriptions | Rules made | Time | Longest wait for the bystander's subscribed rule | For its stated rule to be OK |
|---|---|---|---|---|---|
| Each matches two datasets of its own | 100 | 200 | 0.5 s | 0.5 s | 0.2 s |
| | 1,000 | 2,000 | 2.1 s | 0.8 s | 0.1 s |
| All match the same ten datasets | 100 | 1,000 | 1.1 s | 0.5 s | 0.1 s |
| | 1,000 | 10,000 | 4.7 s | 0.5 s | 0.1 s |

The goal is that ten times the size takes at most fifteen times as long. It took four times as long in both shapes.
