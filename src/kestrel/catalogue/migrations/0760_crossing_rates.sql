ALTER TABLE workers ADD commits double precision NOT NULL DEFAULT 0, ADD crossings double precision NOT NULL DEFAULT 0;
