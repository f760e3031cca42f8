ALTER TABLE memberships ADD by_group boolean NOT NULL DEFAULT false;

CREATE OR REPLACE VIEW usable_memberships AS
SELECT m.* FROM memberships m
WHERE (SELECT status FROM accounts WHERE id = m.account) = 'active'
    AND NOT EXISTS (SELECT FROM shut_out_people s WHERE s.identity = m.identity OFFSET 0);
