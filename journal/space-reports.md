# Free space from the store's own report

**Status:** in use. The report's fields come from EOS's source and StoRM's examples, and the quota from dCache's source. Neither was read from a real server.

## The problem
A store's capacity was only what an operator typed. When a site lost disks, or shared them, Kestrel learnt of it from failed copies.

## Choices
- **A report is kept as a capacity:** its free space plus what Kestrel has there. Kept as free space, it would be wrong after the next write, and every user of
  room would need a second rule. As a capacity it goes through the counters that exist, and placement, caches and alerts follow with no change.
- **Each report is taken once,** by its timestamp. Sites renew theirs seldom, and adding the same free space to a grown usage would never fill the store.
- **The typed capacity stays,** and the lesser counts, since a site may promise less than it has.
- **A WebDAV quota is read only at dCache.** EOS gives one too, but for the identity that asks, and there our reader and our writer differ. XRootD and StoRM WebDAV give none.
- **It lies in the `stores` table,** which every process caches, so a copy's start reads nothing more. Each change reloads the grid, so all stores are written in one transaction.
