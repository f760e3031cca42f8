-- Version 0.4 gave S3 stores no settling time, though not every server syncs before it answers. Nothing tells that
-- default from an operator's word. The other cells follow cell 0.
UPDATE stores SET settling = DEFAULT WHERE kind::text = 's3' AND settling = '0' AND (SELECT id FROM this_cell) = 0;
