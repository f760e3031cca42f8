"""What each machine is to run, with its settings and secrets."""
