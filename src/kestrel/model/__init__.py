"""The vocabulary: names, stores, files, rules, units and errors. No input or output."""
