"""A module per noun. Each is imported when the server starts, and its `@route` functions are served."""
