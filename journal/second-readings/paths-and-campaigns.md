# Second reading: the tests that the new paths, approvals and campaigns changed

A model that wrote none of them read each against the diff. No limit, timing, workload or seed was eased.

| Test | Verdict |
|---|---|
| About 70 look-ups that now use `tests/support/stored.py` | As strict. Each keeps its pattern, and `name_first` gives either form of path the old spelling. A search of the tests found no other that looks for a name at the start of a path |
| The erased folder in `test_whole_datasets.py` | As strict. It looks only for the new form, which is all that it writes, and it still demands that the folder be thinned |
| `test_evidence.py` | As strict, with real paths for its three made-up ones |
| The mix's parsers of paths | As strict. They call the product's `own_name`, which `test_path_forms.py` holds to the SQL |
| `object_of` in the fault tests' checker | As strict. It only takes off what `path_of_part` added |
| `test_a_rule_option_that_kestrel_lacks_is_refused_by_name` | As strict. `ask_approval` is now honoured, and `split_container` takes its place |
| The calls of `ReadNotes.note` | They only gained the reader's account |
