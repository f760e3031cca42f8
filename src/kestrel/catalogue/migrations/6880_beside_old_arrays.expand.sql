-- 0.6 fails on a `news` or a `carried` with more fields than it knows.
ALTER TABLE bulletins ADD head text;
ALTER TABLE traffic_batches ADD failed jsonb NOT NULL DEFAULT '[]';
