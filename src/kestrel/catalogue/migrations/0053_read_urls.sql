-- Further addresses of a store's root, such as root://HOST//PATH/, which look-ups give on request.
ALTER TABLE stores ADD read_urls text[] NOT NULL DEFAULT '{}';
