"""What every server process shares: its connections, loops and task handling."""
