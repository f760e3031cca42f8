# Second reading: the tests that lists and early refusals changed

A model that wrote none of them read each against the diff. No limit, timing or seed was eased.

| Test | Verdict |
|---|---|
| `test_a_read_is_refused_only_when_it_has_waited` | It contradicts refusal on arrival. Its replacements demand more of what stays promised: nobody who waits is refused, the line stays full at three times its limit, and a burst of 5,000 quick calls waits. That a swamped line of reads takes 1,000 more is given up on purpose |
| The probe of `tests/cells/test_relaying.py` | As strict. It marks the same answers, where they leave the helper, and the assertions are the same |
| `test_alerts_and_the_manual_name_real_metrics_and_runbooks` | As strict. The manual must still name exactly what is served, now with each suffix |
| The fixture of `tests/drivers/test_server.py` | Stricter: each test that takes it runs on both transports |
| `test_a_flood_of_connections_from_one_address_neither_delays_nor_pushes_out_anothers` | As strict. It sets the same 150 on the limit that now closes connections |
| `test_a_flood_of_connections_pushes_out_no_other_from_its_address` | Moved unchanged. It shows that a sweep closes no live connection. It does not reach `MOST_WAITING`, past which some are still closed |
| The two tests that moved to `tests/api/test_lines.py` | Unchanged, but that they must now pass |
| The simulation's `Listener` | It ignores `tick`, so no seed covers that transport |
| The crowd of starts in `tests/api/test_lists.py` | It had been tripled for three cells, on a wrong guess at [a bug](../bugs/listed-starts-refused-with-cells.md). It is back at its first size |
