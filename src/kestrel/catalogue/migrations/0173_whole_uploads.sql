-- Open uploads that were seen whole at their stores, and had to wait before any try at their copy.
CREATE TABLE whole_uploads (file bigint, incarnation bigint, PRIMARY KEY (file, incarnation));
