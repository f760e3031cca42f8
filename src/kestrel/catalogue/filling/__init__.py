"""Work that migrations leave to be done while the cluster serves: backfills, and indexes of large tables."""
