-- What fits none of the rule's stores whole, and so goes file by file: some of its datasets, or its own DID for everything.
ALTER TABLE rules ADD divided bigint[] NOT NULL DEFAULT '{}';
