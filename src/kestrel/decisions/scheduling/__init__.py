"""Which copy a mover makes next, and from where. Start with `scheduler`.

Nothing here reads a clock or draws a number, so the same calls always give the same actions. For that reason sets whose
order matters are dicts. Only this package changes its objects; the mover calls their methods and reads their fields.
"""
