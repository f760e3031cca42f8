"""Bulk-loads the archive of the mix as the packer would have left it. Each cell writes its share, and asks no other."""
