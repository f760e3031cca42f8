-- A file that was released late in its dataset's undo window gets an erasure of its own.
ALTER TABLE erasures DROP CONSTRAINT erasures_cause_check,
    ADD CONSTRAINT erasures_cause_check CHECK (cause IN ('erase', 'lifetime', 'delete after', 'held', 'with its dataset'));
