# A lone file whose sources were all cut off stayed stuck

**Found by** an independent test of transfers, by a model.

**How it showed.** One file had four sources, whose links to its destination all failed. After two minutes it was still stuck, though a stop could have passed it on.

**Cause.** A file goes round once all its links count as failing, and each needed three failures. One task rests up to a minute between tries and takes its sources in turn, and a link forgets a failure after two minutes.

**Fix.** Once a task with several sources has failed three times, one more failure trips a link that has carried nothing for two minutes. Such a try does not lengthen the task's rest.

**Cost.** A file that no link can carry marks each of its idle links as failing, as it did when it had one source. They are tried again after 15 s, and one good copy resets each.

**Test.** `tests/transfers/test_other_sources.py`: `test_a_lone_file_goes_round_when_the_links_from_all_its_sources_fail`.
