-- Beside each mover in `found_cut_by`, the file that it found so.
ALTER TABLE tasks ADD cut_files bigint[];
