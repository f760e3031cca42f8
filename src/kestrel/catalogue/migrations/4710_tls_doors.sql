ALTER TABLE stores ADD tls_doors text[] NOT NULL DEFAULT '{}';
