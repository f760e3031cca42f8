-- Write-offs were numbered without the grid's revision, so every order since the second cell passed for a later one.
-- Only a request to erase the file that was made after the write-off stays ahead of it.
ALTER TABLE write_offs ALTER serial SET DEFAULT next_serial();
UPDATE write_offs w SET serial = coalesce(
    (SELECT e.serial FROM erasures e WHERE e.did = w.file AND e.cause = 'erase' AND e.asked_at > w.at), next_serial())
WHERE (SELECT revision FROM this_cell) > 0;

-- Files that have come back from a write-off. The rules that it ended have not, so the older orders go on waiting.
CREATE TABLE past_write_offs (file bigint PRIMARY KEY, serial bigint NOT NULL);
INSERT INTO past_write_offs
SELECT did, next_serial() FROM (
    SELECT did, asked_at FROM erasures UNION ALL SELECT did, created_at FROM rules WHERE erases AND NOT ended) orders
WHERE EXISTS (SELECT FROM events_of(orders.did) WHERE kind = 'file.written_off' AND at >= asked_at)
    AND NOT EXISTS (SELECT FROM write_offs WHERE file = orders.did)
GROUP BY did;
