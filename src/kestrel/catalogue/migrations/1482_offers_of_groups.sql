-- The accounts that groups gave to people are taken to have seen today's entries.
INSERT INTO account_labels (account, key, value)
SELECT a.id, 'oidc.offers', jsonb_path_query_array(s.value::jsonb, '$[*] ? (!exists(@.account ? (@ != null)))')::text
FROM accounts a, settings s WHERE s.key = 'oidc.groups' AND s.value IS JSON AND a.kind = 'user'
    AND EXISTS (SELECT FROM memberships WHERE account = a.id AND by_group)
ON CONFLICT DO NOTHING;
