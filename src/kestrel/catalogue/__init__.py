"""All SQL and every state change. Each module keeps its statements in a .sql file of the same name."""
