CREATE TABLE t (id bigint, "Order" int, name varchar(9), amount numeric(6,2), ok boolean, day date, PRIMARY KEY ("Order", id));
CREATE VIEW v AS SELECT id FROM t;
INSERT INTO t VALUES (10, 1, 'a b', 1.5, true, '2027-01-02'), (9, 1, 'null', NULL, false, NULL), (3, 2, '', 2, NULL, NULL),
    (4, 2, NULL, 2, true, NULL), (5, 2, '"\,{', 2, true, NULL);

SELECT ARRAY[id, "Order", NULL], ARRAY[name], ARRAY[amount, 1], ARRAY[ok], ARRAY[day], (ARRAY[name, 'x'])[1] FROM t ORDER BY id;
SELECT "Order", array_agg(id ORDER BY id), array_agg(name ORDER BY id DESC), array_agg(DISTINCT id), array_agg(DISTINCT amount),
    array_agg(id ORDER BY id) FILTER (WHERE id > 9) FROM t GROUP BY 1 ORDER BY 1;
SELECT id, array_agg(id) OVER (ORDER BY id), ARRAY(SELECT u.id FROM t u WHERE u.id > t.id ORDER BY 1 DESC) FROM t ORDER BY 1;
SELECT '{ 1, "2" ,NULL}'::int[], ARRAY[]::text[], ARRAY['1', '02']::int[], '{1,2}'::int[] = ARRAY[1, 2], (ARRAY[1])[0], (ARRAY[1])[NULL];
SELECT ARRAY[1] || ARRAY[2, 3], ARRAY[1] || 2, 0 || ARRAY[1], NULL::int[] || ARRAY[1], ARRAY[1] || '{}', ARRAY['a'] || NULL::text;
SELECT cardinality('{}'::int[]), array_length('{}'::int[], 1), array_length(ARRAY[1], 2), array_upper(ARRAY[5, 6], 1),
    array_lower(ARRAY[5, 6], 1), array_to_string(ARRAY['a', NULL, 'b c'], '-');
SELECT id, id = ANY (a), id <> ALL (a), NULL::int8 = ANY (a)
FROM t, (VALUES (1, ARRAY[3, 4]::int8[]), (2, '{}'), (3, NULL), (4, '{9,NULL}')) v (n, a) ORDER BY n, id;
SELECT id FROM t WHERE id = ANY ('{3,9}'::bigint[]) OR name = ANY (ARRAY['a b']::text[]) ORDER BY 1;
SELECT unnest(ARRAY[10, 9, 8]), unnest(ARRAY['a']), generate_subscripts(ARRAY[7, 7], 1);
SELECT id, x FROM t, unnest(ARRAY[id, "Order"]) x ORDER BY 1, 2;
SELECT * FROM unnest(ARRAY['z', 'y']);
SELECT id, count(n) FROM t LEFT JOIN LATERAL generate_series(5, id) n ON true GROUP BY 1 ORDER BY 1;
SELECT length(ARRAY['a']);
SELECT '{1,x}'::int[];

SELECT 't'::regclass, 'public.t'::regclass::text, 'int8'::regtype, 1043::regtype, to_regclass('absent'), 'x' || 't'::regclass;
SELECT 'absent'::regclass;
SELECT ARRAY(SELECT * FROM generate_series(1, 12)), concat(ARRAY[1], 'x'), array_position('{1}'::int2[], 100000);
SELECT to_regclass('pg_catalog.t'), to_regclass('PUBLIC."t"'), to_regtype('int'), 'varchar(3)'::regtype, 'int8[]'::regtype;
SELECT unnest('{3,1,NULL}'::int[]);
SELECT id, generate_series(3, id::int) FROM t WHERE id < 5 ORDER BY 1, 2;
SELECT attname, attnum, format_type(atttypid, atttypmod), attnotnull, atttypid::regtype FROM pg_attribute
WHERE attrelid IN ('t'::regclass, 't_pkey'::regclass) AND attnum > 0 ORDER BY attrelid, attnum;
SELECT indexrelid::regclass, indkey, indkey[0], array_upper(indkey, 1), conkey, pg_get_constraintdef(c.oid), pg_get_indexdef(indexrelid, 1, true)
FROM pg_index JOIN pg_constraint c ON conindid = indexrelid WHERE indrelid = 't'::regclass;
SELECT a.attname FROM pg_index i JOIN pg_attribute a ON a.attrelid = i.indrelid AND a.attnum = ANY (i.indkey)
WHERE i.indrelid = 't'::regclass AND i.indisprimary ORDER BY 1;
SELECT pg_catalog.pg_class.relname, relkind, relnatts FROM pg_catalog.pg_class WHERE relnamespace = 'public'::regnamespace ORDER BY 1;
SELECT oid, typname, typlen, typelem, typarray FROM pg_type WHERE typname ~ '^_?(bool|int[248]|float[48]|numeric|text|varchar|date|timestamp(tz)?|interval|uuid|oid)$' ORDER BY 1;
SELECT quote_ident('a'), quote_ident('A"'), quote_ident('order'), current_setting('server_encoding'), current_user = session_user;
SELECT n, pg_size_pretty(n) FROM unnest(ARRAY[10239, 10240, -10752, 10485247, 10485248, 20000000000, 20000000000000000]) n;

BEGIN;
SAVEPOINT first;
SET LOCAL TIME ZONE 'Europe/Rome';
DELETE FROM t;
SELECT 1 / 0;
ROLLBACK TO first;
SELECT count(*), current_setting('TimeZone') = 'Europe/Rome' FROM t;
DELETE FROM t WHERE id = 3;
SAVEPOINT second;
DELETE FROM t WHERE id = 4;
RELEASE first;
COMMIT;
SELECT count(*) FROM t;
SAVEPOINT outside;

BEGIN;
INSERT INTO t VALUES (20, 1);
SAVEPOINT after_write;
CREATE TABLE undone (id int);
DECLARE undone_cursor CURSOR FOR SELECT 1;
INSERT INTO absent VALUES (1);
SELECT 1;
ROLLBACK TO absent;
ROLLBACK TO after_write;
FETCH undone_cursor;
ROLLBACK TO after_write;
INSERT INTO t VALUES (21, 1);
COMMIT;
BEGIN;
CREATE TABLE kept (id int);
SAVEPOINT before_write;
INSERT INTO t VALUES (22, 1), (20, 1);
ROLLBACK TO before_write;
INSERT INTO kept VALUES (1);
COMMIT;
SELECT ARRAY(SELECT id FROM t ORDER BY id), to_regclass('undone'), (SELECT id FROM kept);

SELECT format('%s %I %L %L%% %s', true, 'a b', 'it''s \', NULL, NULL), string_to_array('a,,null', ','), string_to_array('', ','),
    array_remove(ARRAY[1, NULL, 1, 2], 1), array_remove(ARRAY['a', NULL], NULL), array_position(ARRAY['a', 'b'], 'b');
SELECT name, name = 'v'::regclass FROM (SELECT oid::regclass AS name FROM pg_class WHERE relname IN ('kept', 'v')) r ORDER BY 1;
WITH RECURSIVE r (n) AS (SELECT 1 FROM pg_class WHERE relname = 't' UNION SELECT n % 7 + 1 FROM r) SELECT sum(n) FROM r;
WITH RECURSIVE r (n) AS (SELECT 1 FROM pg_class WHERE relname = 't' UNION ALL SELECT n + 1 FROM r WHERE n < 20 AND now() > '2020-01-01') SELECT * FROM r WHERE n > 5 ORDER BY 1;
WITH RECURSIVE r (n, path) AS (SELECT 1, ARRAY[1] UNION ALL SELECT n % 4 + 1, path || n % 4 + 1 FROM r WHERE n % 4 + 1 <> ALL (path)) SELECT * FROM r ORDER BY 1;
SELECT set_config('application_name', 'report', false);
SELECT current_setting('application_name'), current_setting('absent', true), current_setting('server_version_num')::int / 10000;

-- Forms that Grafana's query editor and dbt's relation cache use.
SELECT extversion FROM pg_extension WHERE extname = 'timescaledb';
SELECT quote_ident(table_name) FROM information_schema.tables WHERE quote_ident(table_schema) IN (
    SELECT CASE trim(path[n]) WHEN '"$user"' THEN user ELSE trim(path[n]) END
    FROM generate_series(1, array_upper(string_to_array(current_setting('search_path'), ','), 1)) AS n,
        string_to_array(current_setting('search_path'), ',') path) ORDER BY 1;
SELECT DISTINCT owner.refobjid::regclass::text, used.refobjid::regclass::text
FROM pg_depend owner JOIN pg_depend used ON used.objid = owner.objid AND used.classid = owner.classid AND used.refobjid <> owner.refobjid
WHERE owner.classid = 'pg_rewrite'::regclass AND owner.deptype = 'i' AND owner.refobjid = 'v'::regclass;

CREATE INDEX ON absent (id);
CREATE INDEX ON t (absent);
CREATE TABLE fees (id int, amount numeric(9,2), note text);
COPY fees FROM STDIN (FORMAT csv, HEADER MATCH, FORCE_NULL (amount), FORCE_NOT_NULL (note));
id,amount,note
"1","",
\.
COPY fees FROM STDIN (FORMAT csv, HEADER MATCH);
id,cost,note
\.
COPY fees TO STDOUT (FORMAT csv, HEADER, FORCE_QUOTE *);
SELECT u FROM unnest(ARRAY(SELECT generate_series(1, 12))) u WHERE u > 9 ORDER BY u;
SELECT * FROM generate_series(1, (SELECT max(n) FROM (VALUES (2), (3)) v (n))) g ORDER BY g;
SELECT * FROM (VALUES (2), (3)) v (n), generate_series(1, (SELECT n - count(*) FROM (VALUES (1)) w)) g ORDER BY n, g;
