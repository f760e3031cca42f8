"""How Kestrel talks to stores: the driver's interface, the drivers, and tokens."""
