# Listing a container of several hundred thousand datasets may take too long

**Open.** It is suspected from [how listings are read](../listing-by-id.md): each window's statement visits every dataset, and is cut
off after 20 s. It has not been seen, and no fix was tried. Listing the container's parts one by one avoids it.
