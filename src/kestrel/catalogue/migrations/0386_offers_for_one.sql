-- If set, the offer is only for these subscriptions' waiting matches, which have not been tried under their new filters.
ALTER TABLE unmatched ADD only_for bigint[];
