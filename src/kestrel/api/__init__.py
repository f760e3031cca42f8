"""The HTTPS API: authenticate, parse, call the catalogue, translate errors."""
