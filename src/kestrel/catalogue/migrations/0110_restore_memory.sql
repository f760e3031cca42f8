-- What a restore knows of the catalogues before it, and what `kestrel recover` has done.
ALTER TABLE restores
    ADD covered boolean NOT NULL DEFAULT false,  -- A later catalogue has taken over what it had spared.
    ADD trusted boolean NOT NULL DEFAULT false;  -- The operator said that nothing was undone after the backup.

-- Each is put back once. From then on it is its owner's to take out.
CREATE TABLE recovered_members (file bigint NOT NULL, dataset bigint NOT NULL, PRIMARY KEY (file, dataset));
