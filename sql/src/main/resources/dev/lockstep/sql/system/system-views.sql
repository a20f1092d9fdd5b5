-- PostgreSQL's catalogs, with the columns that clients read. 2200 is the schema public and 11 is pg_catalog.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid, nspname, 10 AS nspowner
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) AS n (oid, nspname);

CREATE VIEW pg_catalog.pg_database AS
SELECT 1 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
    NULL AS daticulocale, 'c' AS datlocprovider, true AS datallowconn, false AS datistemplate;

CREATE VIEW pg_catalog.pg_roles AS
SELECT name AS rolname, superuser AS rolsuper, true AS rolinherit, superuser AS rolcreaterole, false AS rolcreatedb,
    can_login AS rolcanlogin, -1 AS rolconnlimit, NULL::timestamptz AS rolvaliduntil, false AS rolreplication,
    false AS rolbypassrls
FROM lockstep.users;

CREATE VIEW pg_catalog.pg_settings AS
SELECT * FROM (VALUES ('max_index_keys', '32'), ('default_transaction_isolation', 'read committed')) AS s (name, setting);

CREATE VIEW pg_catalog.pg_am AS
SELECT 2 AS oid, 'heap' AS amname;

CREATE VIEW pg_catalog.pg_class AS
SELECT oid, name AS relname, 2200 AS relnamespace, kind AS relkind, 10 AS relowner, 0 AS relam, 0 AS relchecks,
    primary_key IS NOT NULL AS relhasindex, false AS relhasrules, false AS relhastriggers, false AS relrowsecurity,
    false AS relforcerowsecurity, false AS relispartition, 0 AS reltablespace, 0 AS reloftype, 0 AS reltoastrelid,
    'p' AS relpersistence, 'd' AS relreplident
FROM lockstep.relations;

CREATE VIEW pg_catalog.pg_type AS
SELECT oid, name AS typname, 11 AS typnamespace, size_bytes AS typlen, 'b' AS typtype, false AS typnotnull,
    -1 AS typtypmod, 0 AS typbasetype, 0 AS typelem, 0 AS typarray, 0 AS typcollation
FROM lockstep.types;

CREATE VIEW pg_catalog.pg_collation AS
SELECT 950 AS oid, 'C' AS collname;

-- type_name stands in for the function format_type.
CREATE VIEW pg_catalog.pg_attribute AS
SELECT c.relation_oid AS attrelid, c.name AS attname, c.type_oid AS atttypid, t.size_bytes AS attlen,
    c.ordinal AS attnum, c.type_modifier AS atttypmod, NOT c.nullable AS attnotnull,
    c.default_value IS NOT NULL AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped,
    0 AS attcollation, 'p' AS attstorage, '' AS attcompression, -1 AS attstattarget, c.type_name
FROM lockstep.columns c JOIN lockstep.types t ON t.oid = c.type_oid;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT relation_oid AS adrelid, ordinal AS adnum, default_value AS adbin
FROM lockstep.columns WHERE default_value IS NOT NULL;

CREATE VIEW pg_catalog.pg_description AS
SELECT 0 AS objoid, 0 AS classoid, 0 AS objsubid, '' AS description WHERE false;

CREATE VIEW pg_catalog.pg_tables AS
SELECT 'public' AS schemaname, name AS tablename FROM lockstep.relations WHERE kind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT 'public' AS schemaname, name AS viewname, definition FROM lockstep.relations WHERE kind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT 'public' AS schemaname, name AS matviewname, true AS ispopulated, definition
FROM lockstep.relations WHERE kind = 'm';

CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name FROM pg_catalog.pg_namespace;

-- As in PostgreSQL, the information schema omits materialized views.
CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, name AS table_name,
    CASE kind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type
FROM lockstep.relations WHERE kind <> 'm';

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, relation_name AS table_name,
    c.name AS column_name, ordinal AS ordinal_position, default_value AS column_default,
    CASE WHEN nullable THEN 'YES' ELSE 'NO' END AS is_nullable, split_part(type_name, '(', 1) AS data_type,
    CASE WHEN t.name = 'varchar' THEN nullif(type_modifier, -1) - 4 END AS character_maximum_length,
    CASE WHEN t.name = 'numeric' THEN (nullif(type_modifier, -1) - 4) / 65536 WHEN t.name = 'float8' THEN 53
        WHEN t.name IN ('int2', 'int4', 'int8') THEN 8 * size_bytes END AS numeric_precision,
    CASE WHEN t.name = 'numeric' THEN (nullif(type_modifier, -1) - 4) % 65536
        WHEN t.name IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
    t.name AS udt_name
FROM lockstep.columns c
JOIN lockstep.types t ON t.oid = c.type_oid
JOIN lockstep.relations r ON r.oid = c.relation_oid AND r.kind <> 'm';

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, relation_name AS table_name,
    'public' AS constraint_schema, relation_name || '_pkey' AS constraint_name, name AS column_name,
    key_ordinal AS ordinal_position
FROM lockstep.columns WHERE key_ordinal > 0;

CREATE VIEW information_schema.table_constraints AS
SELECT table_catalog, table_schema, table_name, constraint_schema, constraint_name, 'PRIMARY KEY' AS constraint_type
FROM information_schema.key_column_usage WHERE ordinal_position = 1;
