ALTER TABLE registrars ADD under text[];
