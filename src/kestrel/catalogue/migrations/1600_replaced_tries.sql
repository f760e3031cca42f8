-- A signed path is kept with its attempt's final path and server, so that a claim can open it again.
ALTER TABLE signed_uploads ADD final bigint, ADD server text;
