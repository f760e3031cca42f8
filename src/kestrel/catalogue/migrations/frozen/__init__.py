"""How earlier releases read what they stored, for converting it.

Like a released migration, none of it is ever edited, and it imports nothing else of Kestrel. So an upgrade means the
same whichever later release runs it.
"""
