"""A machine's part in a catalogue of several cells."""
