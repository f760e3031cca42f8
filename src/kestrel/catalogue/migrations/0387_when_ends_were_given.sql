-- When `expires_at` and `clause_ends` were last set. NULL stands for `created_at`.
ALTER TABLE rules ADD end_given_at timestamptz, ADD clause_ends_given_at timestamptz;
