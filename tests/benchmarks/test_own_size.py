import pytest

from benchmarks import own_size


@pytest.mark.slow
def test_small_jobs_cost_little_more_in_ten_times_the_catalogue(database_url):
    """Each job also checks what it finds. Indexes gain a level, and the other differences are a few buffers."""
    small, large = own_size.at_two_sizes(database_url, 2000, jobs=2)
    grown = {job: (small[job][0], large[job][0]) for job in own_size.JOBS if large[job][0] > 2 * small[job][0] + 50}
    assert not grown
