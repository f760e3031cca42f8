-- Lets a test age or damage replicas and locks through their views. Counters and queues do not follow.

CREATE FUNCTION edit_replica() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM loosen(ARRAY[coalesce(OLD.file, NEW.file)]);
    INSERT INTO file_states SELECT NEW.file, false, '', '', '' WHERE TG_OP = 'INSERT' ON CONFLICT DO NOTHING;
    UPDATE file_states f SET replicas = coalesce(
        (SELECT string_agg(packed_replica(incarnation, store, state, verified_at, read_at, keep_until), '')
         FROM unpacked_replicas(f.replicas) WHERE incarnation IS DISTINCT FROM OLD.incarnation), '')
        || CASE TG_OP WHEN 'DELETE' THEN ''
           ELSE packed_replica(NEW.incarnation, NEW.store, NEW.state, NEW.verified_at, NEW.read_at, NEW.keep_until) END
    WHERE file = coalesce(OLD.file, NEW.file);
    INSERT INTO store_changes (stores, files) SELECT ARRAY[NEW.store], ARRAY[NEW.file] WHERE TG_OP <> 'DELETE';
    RETURN coalesce(NEW, OLD);
END $$;
CREATE TRIGGER edit INSTEAD OF INSERT OR UPDATE OR DELETE ON replicas FOR EACH ROW EXECUTE FUNCTION edit_replica();

CREATE FUNCTION edit_lock() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    PERFORM loosen(ARRAY[coalesce(OLD.file, NEW.file)]);
    UPDATE file_states f SET locks = coalesce(
        (SELECT string_agg(packed_lock(rule, store, account, leaving), '')
         FROM unpacked_locks(f.locks) WHERE (rule, store) IS DISTINCT FROM (OLD.rule, OLD.store)), '')
        || CASE TG_OP WHEN 'DELETE' THEN '' ELSE packed_lock(NEW.rule, NEW.store, NEW.account, NEW.leaving IS TRUE) END
    WHERE file = coalesce(OLD.file, NEW.file);
    RETURN coalesce(NEW, OLD);
END $$;
CREATE TRIGGER edit INSTEAD OF INSERT OR UPDATE OR DELETE ON locks FOR EACH ROW EXECUTE FUNCTION edit_lock();
