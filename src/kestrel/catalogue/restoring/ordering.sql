-- name: packs
DO $$
DECLARE
    wrong text;
    page record;
BEGIN
    FOREACH wrong IN ARRAY ARRAY(
        SELECT DISTINCT scope FROM (
            SELECT scope, names[1] < lag(last_name) OVER (PARTITION BY scope ORDER BY last_name)
                OR names <> ARRAY(SELECT unnest(names) ORDER BY 1) AS astray
            FROM packs) each
        WHERE astray)
    LOOP
        CREATE TEMP TABLE former AS SELECT d, f FROM packs p,
            LATERAL (SELECT d, f FROM dids_in(p.pack, p.ids) d JOIN states_in(p.pack, p.ids) f ON file = id OFFSET 0) slots
        WHERE p.scope = wrong;
        DELETE FROM pack_states WHERE pack IN (SELECT pack FROM packs WHERE scope = wrong);
        DELETE FROM packs WHERE scope = wrong;
        FOR page IN
            SELECT array_agg(d) AS named, array_agg(f) AS stated
            FROM (SELECT *, (row_number() OVER (ORDER BY (d).name) - 1) / 4096 AS number FROM former) numbered GROUP BY number
        LOOP
            PERFORM place_files(array_agg(id), array_agg(pack)) FROM write_pack(NULL, page.named, page.stated);
        END LOOP;
        DROP TABLE former;
    END LOOP;
END $$;

-- name: metadata
UPDATE metadata_blocks SET (least_text, greatest_text) = (SELECT min(text), max(text) FROM jsonb_array_elements_text(vals) text)
WHERE least_text <> greatest_text
    AND ARRAY[least_text, greatest_text] <> (SELECT ARRAY[min(text), max(text)] FROM jsonb_array_elements_text(vals) text);
