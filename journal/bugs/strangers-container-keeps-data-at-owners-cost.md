# Any account can hold up another's erasure for ever with a monotonic container, and the owner pays

**Found by** an independent test of the manual, by a model.

**Harm:** broken promise.

**Promise:** "Whoever keeps a file pays for it" (`docs/erasure.md`; Q9), and X2: a stranger changes nothing.

**Takes:** plain use. Omar, who has no quota at all, attaches mei's dataset to a monotonic container of his, as a
record of his inputs. Mei erases her dataset.

**Expected:** the erasure goes on, or the attachment is refused, or omar is billed as for a dataset of his.

**Got:** her rules end, and the erasure waits for his container. All 50 kB stay held against her quota, which stays
full. Not even root can detach the dataset. By hand, `held erase --yes` did free her files one by one, but nothing
tells her so, and the empty dataset then still waits.

**Cause:** `_parent_keeps` in `decisions/deletion/ending.py` waits for any monotonic parent, whoever owns it.
`catalogue/policy/keepers.py` bills only for a dataset that has the file, and not for a container.

**Repeated:** 2 of 2, and once by hand on three cells. The control (a plain container) passed.

**Fix.** Only someone who may erase a collection may attach it to a monotonic container, or make a container monotonic that has it. Others get 403, and nothing changes.

**Cost.** A production account needs an administrator, or a plain container, for others' datasets. What 0.4 let strangers attach [stays held](old-monotonic-links-hold-up-erasure.md) until an administrator erases their container.

**Tried.** Billing the container's account was built, and undone: [the owner could then bill it any amount](owner-loads-uploads-onto-containers-account.md).
Letting a stranger's container hold nothing was not built. An upgrade would then erase data that 0.4 had promised to keep, and a monotonic container could shrink.

**Test.** `tests/catalogue/test_orders.py`: `test_only_those_who_may_erase_a_collection_may_hold_it_in_a_monotonic_container`.
