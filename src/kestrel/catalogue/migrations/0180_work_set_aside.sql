-- Work that failed, overran or ended its process, for every step of every daemon. It also stays in its own queue.
CREATE TABLE set_aside (
    step       text NOT NULL,
    item       bigint[] NOT NULL,
    kind       text NOT NULL,  -- What the item's first number is: see `aside.Kind`.
    failures   integer NOT NULL DEFAULT 0,  -- While it was tried alone.
    error      text,
    not_before timestamptz NOT NULL DEFAULT now(),
    asked      bigint NOT NULL DEFAULT 0,  -- Rises when it is wanted again, which a try that has begun may not see.
    PRIMARY KEY (step, item)
);
CREATE INDEX set_aside_due ON set_aside (step, not_before);

-- What a process is working on, so that it is known should the process die. With no worker: it has died.
CREATE TABLE in_hand (
    id     bigint PRIMARY KEY,
    worker bigint,
    step   text NOT NULL,
    kind   text NOT NULL,
    items  text[] NOT NULL,
    since  timestamptz NOT NULL DEFAULT now()
);

-- Whether a try may take the item: the one that it is for, or else any that is not set aside.
CREATE FUNCTION in_share(item bigint[], step text, alone bigint[]) RETURNS boolean LANGUAGE sql STABLE AS $$
    SELECT coalesce($1 = $3, NOT EXISTS (SELECT FROM set_aside a WHERE a.step = $2 AND a.item = $1))
$$;

-- By name, the error of each of its loops that keeps failing.
ALTER TABLE workers ADD failing jsonb NOT NULL DEFAULT '{}';

-- What these had set aside is simply tried again.
ALTER TABLE pending DROP failures, DROP error, DROP not_before;
