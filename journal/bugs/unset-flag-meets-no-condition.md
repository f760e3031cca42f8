# A search for data that is not hidden found nothing

**Found by** a model that played the users of Rucio's client.

**How it showed.** Once any dataset had `hidden` or `transient`, a search for that key being false found nothing. Rucio finds all the others.

**Cause.** Rucio's columns are free keys here. A search by one was refused only while no data had it, so one DID turned a refusal into a partial answer.

**Fix.** Each such key was compared with Rucio's `models.py`, `did_column_meta.py` and `filter_engine.py`.

| Keys | In Rucio | Here |
|---|---|---|
| `hidden`, `transient` | False by default | The same. The import now takes those that are true |
| `closed_at`, `deleted_at`, `is_new`; `accessed_at` and `access_cnt` but of datasets | Filled in by Rucio | Always refused |
| `is_archive`, `constituent` | Null but for archives, which Kestrel refuses | Free keys, refused while no data has them |
| `availability`, `complete`, `obsolete`, `suppressed`, `updated_at` | A search goes to the free keys | The same |

**Left as it is.** Rucio's `!=` on a column also finds the DIDs that lack it. The manual of 0.5 says that Kestrel's does not, and a script that erases what it finds would silently erase more.

**Cost.** Who used `closed_at` as a key of their own cannot search by it. Flags that 0.5's import reported as not imported come only with a repeat.

**Test.** `tests/api/test_true_answers.py`: `test_a_flag_of_rucios_is_false_until_it_is_set`, and the next.
