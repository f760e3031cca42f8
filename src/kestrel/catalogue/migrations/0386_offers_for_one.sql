-- If set, the offer is only for this subscription's waiting match, which has not been tried under its new filter.
ALTER TABLE unmatched ADD only_for bigint;
