# Two stores on one host saved each other's uploads

**Found by:** an independent test of quick uploads, by a model

**How it showed:** By reading. A store with no `site` was a site of its own. So after an upgrade, a data area and a scratch area of one server could hold an upload and its guard copy, and one power cut could lose a confirmed file.

**Cause:** An unknown site was taken for another site.

**Fix:** Unless both stores name their site, their hosts must be in different domains. Loopback is exempt, since a trial's stores play sites there. A wrong guess costs only time, and naming the sites ends it.

**Test:** `tests/transfers/test_second_sites.py`, `test_stores_in_one_domain_are_one_site_unless_both_name_theirs`.
