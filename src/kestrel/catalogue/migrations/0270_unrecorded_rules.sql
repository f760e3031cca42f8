-- The datasets and files beneath an erasure by which 0.2 ended rules, until those have been given former locks.
CREATE TABLE unrecorded (did bigint, dataset bigint, after_file bigint NOT NULL DEFAULT 0, PRIMARY KEY (did, dataset));

INSERT INTO unrecorded (did, dataset)
SELECT e.did, b.did FROM erasures e, beneath(e.did) b
WHERE e.ended @? '$[*] ? (!exists(@.unrecorded))' ON CONFLICT DO NOTHING;
