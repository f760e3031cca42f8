"""Pure choices: placement, locks, reaping, scheduling and dump verdicts. Time and chance are arguments."""
