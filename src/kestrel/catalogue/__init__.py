"""All SQL and every state change. A module with many statements keeps them in a .sql file of the same name."""
