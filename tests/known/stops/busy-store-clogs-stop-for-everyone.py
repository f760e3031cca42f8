"""Files for a busy store fill a stop for everyone.

--control: C goes down instead of staying busy. --cells: three cells. The story is `busy_goal` in stories.py.
"""

from stories import alone

alone("busy_goal")
