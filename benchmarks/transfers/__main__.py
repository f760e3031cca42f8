import click

from benchmarks.transfers import bandwidth, busiest, contention, continents, crowds, flood, idle, long_copies, storm

if __name__ == "__main__":
    commands = [storm.storm, flood.flood, contention.contention, crowds.crowds]
    commands += [busiest.busiest, bandwidth.bandwidth, long_copies.long_copies, idle.idle, continents.continents]
    click.Group(commands=commands, context_settings={"show_default": True})()
