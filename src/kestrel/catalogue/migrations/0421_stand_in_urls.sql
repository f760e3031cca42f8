-- Where a launcher has run a stand-in. A restore into another cluster changes the address of no other store.
CREATE TABLE stand_in_urls (url text PRIMARY KEY);

-- Earlier releases did not record it. They ran stand-ins at /data/, on the machine of the API, which issues the tokens.
INSERT INTO stand_in_urls
SELECT DISTINCT url FROM stores, substring(url FROM '^https://(.*):[0-9]+/data/$') host
WHERE kind = 'standin' OR host IN ('127.0.0.1', 'localhost')
    OR starts_with((SELECT value FROM settings WHERE key = 'tokens.issuer'), 'https://' || host || ':');
