# The time left was hours off when copies ended in bursts

**Found by** a model that tried the dashboard in Chromium.

**How it showed.** A rule that took 604 s was given 4.7 h, then "waiting", then 1.1 h. One lost file hid the figure.

**Cause.** The server and the page each took the last minute's rate, even from one copy.

**Fix.** `decisions/reports/time_left.py` goes by up to 15 minutes unless copies end steadily, counts a silence as time already spent, and gives no figure from too few copies. A rule's page shows that figure. Lists show their own only for steady copies.

**Cost.** A slow rule has no figure until 20 copies, or a tenth of its work, are done.

**Test.** `tests/unit/test_time_left.py`.

**Measured.** The same case on a busy machine took 621 s. Asked every 20 s, it gave no figure 8 times. Up to 500 s the figures were 1.2 to 3.4 times the truth.
In the last 100 s it said about 3 minutes throughout, since it cannot see how far running copies have come. A closer figure needs that.
