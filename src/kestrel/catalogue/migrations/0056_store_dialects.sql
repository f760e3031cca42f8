-- The path from which a store counts the paths in our tokens, if that is not the path of its URL.
ALTER TABLE stores ADD token_base text;

-- What the store's last test found wrong. While it is set, the store gets no new rules.
ALTER TABLE stores ADD failed_test text;
