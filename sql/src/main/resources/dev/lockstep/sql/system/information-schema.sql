CREATE VIEW information_schema.schemata AS
SELECT current_database() AS catalog_name, nspname AS schema_name FROM pg_catalog.pg_namespace;

-- As in PostgreSQL, the information schema omits materialized views.
CREATE VIEW information_schema.tables AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, name AS table_name,
    CASE kind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type
FROM lockstep.relations WHERE kind <> 'm';

CREATE VIEW information_schema.views AS
SELECT current_database() AS table_catalog, schemaname AS table_schema, viewname AS table_name, definition AS view_definition
FROM pg_catalog.pg_views;

CREATE VIEW information_schema.columns AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, relation_name AS table_name,
    c.name AS column_name, ordinal AS ordinal_position, default_value AS column_default,
    CASE WHEN nullable OR r.kind = 'v' THEN 'YES' ELSE 'NO' END AS is_nullable, split_part(type_name, '(', 1) AS data_type,
    CASE WHEN t.name = 'varchar' THEN nullif(type_modifier, -1) - 4 END AS character_maximum_length,
    CASE WHEN t.name = 'numeric' THEN (nullif(type_modifier, -1) - 4) / 65536 WHEN t.name = 'float8' THEN 53
        WHEN t.name IN ('int2', 'int4', 'int8') THEN 8 * size_bytes END AS numeric_precision,
    CASE WHEN t.name = 'numeric' THEN (nullif(type_modifier, -1) - 4) % 65536
        WHEN t.name IN ('int2', 'int4', 'int8') THEN 0 END AS numeric_scale,
    t.name AS udt_name, 'pg_catalog' AS udt_schema, current_database() AS udt_catalog,
    CASE WHEN t.name = 'date' THEN 0 WHEN t.name IN ('timestamp', 'timestamptz', 'interval') THEN 6 END AS datetime_precision,
    NULL AS collation_name, NULL AS domain_schema, NULL AS domain_name, 'NO' AS is_identity, NULL AS identity_generation,
    'NEVER' AS is_generated, NULL AS generation_expression
FROM lockstep.columns c
JOIN lockstep.types t ON t.oid = c.type_oid
JOIN lockstep.relations r ON r.oid = c.relation_oid AND r.kind <> 'm';

CREATE VIEW information_schema.key_column_usage AS
SELECT current_database() AS table_catalog, 'public' AS table_schema, relation_name AS table_name,
    'public' AS constraint_schema, r.key_name AS constraint_name, c.name AS column_name,
    key_ordinal AS ordinal_position, current_database() AS constraint_catalog
FROM lockstep.columns c JOIN lockstep.relations r ON r.oid = c.relation_oid WHERE key_ordinal > 0;

CREATE VIEW information_schema.table_constraints AS
SELECT table_catalog, table_schema, table_name, constraint_schema, constraint_name, 'PRIMARY KEY' AS constraint_type,
    constraint_catalog
FROM information_schema.key_column_usage WHERE ordinal_position = 1;
