ALTER TABLE webhooks ADD paused boolean NOT NULL DEFAULT false;
