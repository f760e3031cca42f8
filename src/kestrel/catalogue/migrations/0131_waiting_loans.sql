-- Since when the mover has had slots, or has wished for some and had none.
ALTER TABLE loans ADD since timestamptz NOT NULL DEFAULT now();
