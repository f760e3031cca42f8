-- Files whose MD5 came with their registration, and was never compared with their bytes. It is shown, and proves nothing.
CREATE TABLE unchecked_md5s (file bigint PRIMARY KEY);

-- Of those that earlier releases registered, only the ones that still have that replica can be told.
INSERT INTO unchecked_md5s
SELECT DISTINCT file FROM replica_notes JOIN dids ON id = file
WHERE md5 IS NOT NULL AND path NOT LIKE '%' || to_hex(incarnation);
