-- The requests that are open at tape stores. Each pins files in a buffer until it is ended, whatever becomes of its task.
CREATE TABLE stage_requests (
    store   integer NOT NULL,
    id      text NOT NULL,
    worker  bigint NOT NULL,
    made_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (store, id)
);

INSERT INTO stage_requests (store, id, worker)
SELECT DISTINCT (recall ->> 0)::int, recall ->> 1, 0 FROM tasks WHERE recall IS NOT NULL;
