-- PostgreSQL 15's catalogs, with the columns that clients read. 2200 is the schema public, 11 is pg_catalog, and 10 is the
-- administrator, who owns everything.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid::oid, nspname, (CASE oid WHEN 2200 THEN 6171 ELSE 10 END)::oid AS nspowner,
    CASE oid WHEN 2200 THEN '{pg_database_owner=UC/pg_database_owner,=U/pg_database_owner}'::text[] END AS nspacl,
    2615::oid AS tableoid
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) AS n (oid, nspname);

CREATE VIEW pg_catalog.pg_database AS
SELECT 1::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
    NULL AS daticulocale, 'c' AS datlocprovider, true AS datallowconn, false AS datistemplate, -1 AS datconnlimit,
    1663::oid AS dattablespace, NULL::text[] AS datacl, 0 AS datfrozenxid, 0 AS datminmxid, NULL AS datcollversion,
    1262::oid AS tableoid;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner, NULL::text[] AS spcacl, NULL::text[] AS spcoptions;

CREATE VIEW pg_catalog.pg_roles AS
SELECT (9 + row_number() OVER (ORDER BY name <> 'lockstep', NOT superuser, name))::oid AS oid, name AS rolname,
    superuser AS rolsuper, true AS rolinherit, superuser AS rolcreaterole, false AS rolcreatedb, can_login AS rolcanlogin,
    -1 AS rolconnlimit, NULL::timestamptz AS rolvaliduntil, false AS rolreplication, false AS rolbypassrls
FROM lockstep.users
UNION ALL SELECT 6171::oid, 'pg_database_owner', false, true, false, false, false, -1, NULL, false, false;

-- pg_dump omits the schema public only if it has the default owner, privileges and comment.
CREATE VIEW pg_catalog.pg_description AS
SELECT 2200::oid AS objoid, 2615::oid AS classoid, 0 AS objsubid, 'standard public schema' AS description
UNION ALL SELECT relation_oid::oid, 1259::oid, ordinal, description FROM lockstep.comments;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper
FROM pg_catalog.pg_roles WHERE rolcanlogin;

CREATE VIEW pg_catalog.pg_settings AS
SELECT name, value AS setting, NULL AS unit, NULL AS source, NULL AS boot_val
FROM lockstep.settings WHERE name <> 'session_authorization';

CREATE VIEW pg_catalog.pg_am AS
SELECT oid::oid, amname, 0::oid AS amhandler, amtype, 2601::oid AS tableoid
FROM (VALUES (2, 'heap', 't'), (403, 'btree', 'i'), (405, 'hash', 'i')) AS a (oid, amname, amtype);

-- A primary key's index and constraint have one object id.
CREATE VIEW lockstep.primary_keys AS
SELECT (oid + 1000000000)::oid AS oid, oid::oid AS table_oid, key_name AS name, name AS table_name, primary_key,
    key_ordinals, cardinality(key_ordinals) AS column_count
FROM lockstep.relations WHERE primary_key IS NOT NULL;

CREATE VIEW lockstep.indexes AS
SELECT oid, table_oid, name, table_name, key_ordinals, column_count, true AS is_primary, rtrim(repeat('0 ', column_count)) AS options
FROM lockstep.primary_keys
UNION ALL SELECT i.oid::oid, table_oid::oid, i.name, r.name, i.key_ordinals, cardinality(i.key_ordinals), false, options
FROM lockstep.secondary_indexes i JOIN lockstep.relations r ON r.oid = table_oid;

CREATE VIEW lockstep.index_columns AS
SELECT relation_oid + 1000000000 AS index_oid, name, type_oid, type_modifier, key_ordinal, 0 AS key_option
FROM lockstep.columns WHERE key_ordinal > 0
UNION ALL SELECT index_oid, name, type_oid, type_modifier, k.key_ordinal, key_option
FROM lockstep.secondary_index_columns k JOIN lockstep.columns USING (relation_oid, ordinal);

CREATE VIEW pg_catalog.pg_class AS
SELECT oid::oid, name AS relname, 2200::oid AS relnamespace, 0::oid AS reltype, 0::oid AS reloftype, 10::oid AS relowner,
    relam::oid, 0::oid AS reltablespace, 0 AS relpages,
    -1::real AS reltuples, 0::oid AS reltoastrelid, relhasindex, 'p' AS relpersistence, kind AS relkind,
    column_count::int2 AS relnatts, 0::int2 AS relchecks, false AS relhasrules, false AS relhastriggers,
    false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated,
    CASE WHEN kind IN ('r', 'm') THEN 'd' ELSE 'n' END AS relreplident, false AS relispartition, NULL AS relpartbound,
    CASE WHEN grants IS NOT NULL THEN ARRAY['lockstep=arwdDxt/lockstep'] || grants END AS relacl,
    NULL::text[] AS reloptions, oid::oid AS relfilenode, 0 AS relallvisible, false AS relisshared, 0 AS relfrozenxid,
    0 AS relminmxid, 1259::oid AS tableoid
FROM (
    SELECT oid, name, kind, column_count,
        primary_key IS NOT NULL OR EXISTS (SELECT FROM lockstep.secondary_indexes WHERE table_oid = relations.oid) AS relhasindex, grants, CASE kind WHEN 'v' THEN 0 ELSE 2 END AS relam
    FROM lockstep.relations
    UNION ALL SELECT oid, name, 'i', column_count, false, NULL, 405 FROM lockstep.primary_keys
    UNION ALL SELECT oid, name, 'i', cardinality(key_ordinals), false, NULL, 403 FROM lockstep.secondary_indexes) AS r;

CREATE VIEW pg_catalog.pg_index AS
SELECT oid AS indexrelid, table_oid AS indrelid, column_count::int2 AS indnatts, column_count::int2 AS indnkeyatts,
    is_primary AS indisunique, false AS indnullsnotdistinct, is_primary AS indisprimary, false AS indisexclusion, true AS indimmediate,
    false AS indisclustered, true AS indisvalid, true AS indisready, true AS indislive, false AS indisreplident,
    array_to_string(key_ordinals, ' ')::int2vector AS indkey, rtrim(repeat('0 ', column_count))::oidvector AS indclass,
    options::int2vector AS indoption, rtrim(repeat('0 ', column_count))::oidvector AS indcollation,
    NULL AS indexprs, NULL AS indpred
FROM lockstep.indexes;

CREATE VIEW pg_catalog.pg_constraint AS
SELECT oid, name AS conname, 2200::oid AS connamespace, 'p' AS contype, false AS condeferrable, false AS condeferred,
    true AS convalidated, table_oid AS conrelid, 0::oid AS contypid, oid AS conindid, 0::oid AS conparentid,
    0::oid AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype, true AS conislocal,
    0 AS coninhcount, true AS connoinherit, key_ordinals AS conkey, NULL::int2[] AS confkey, NULL AS conbin,
    2606::oid AS tableoid
FROM lockstep.primary_keys;

CREATE VIEW pg_catalog.pg_type AS
SELECT oid::oid, name AS typname, 11::oid AS typnamespace, 10::oid AS typowner, size_bytes::int2 AS typlen,
    'b' AS typtype, true AS typisdefined, ',' AS typdelim, 0::oid AS typrelid, element_oid::oid AS typelem,
    array_oid::oid AS typarray, (CASE element_oid WHEN 0 THEN 0 ELSE 750 END)::oid AS typinput, false AS typnotnull,
    0::oid AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0::oid AS typcollation, NULL AS typdefault,
    NULL::text[] AS typacl, 'p' AS typstorage, NULL AS typdefaultbin, 1247::oid AS tableoid,
    CASE WHEN element_oid <> 0 THEN 'A' WHEN name = 'bool' THEN 'B' WHEN name = 'interval' THEN 'T' WHEN name = 'uuid' THEN 'U'
        WHEN name IN ('date', 'timestamp', 'timestamptz') THEN 'D' WHEN name = 'unknown' THEN 'X'
        WHEN name IN ('text', 'varchar', 'bpchar', 'name') THEN 'S' ELSE 'N' END AS typcategory
FROM lockstep.types;

CREATE VIEW pg_catalog.pg_collation AS
SELECT 950::oid AS oid, 'C' AS collname, 11::oid AS collnamespace, 10::oid AS collowner, -1 AS collencoding,
    'c' AS collprovider, true AS collisdeterministic, 'C' AS collcollate, 'C' AS collctype, NULL AS colliculocale,
    3456::oid AS tableoid;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT attrelid::oid, c.name AS attname, type_oid::oid AS atttypid, coalesce(t.size_bytes, -1)::int2 AS attlen, attnum::int2,
    0 AS attndims, type_modifier AS atttypmod, attnotnull, atthasdef, '' AS attidentity, '' AS attgenerated,
    type_oid = 0 AS attisdropped, true AS attislocal, 0::oid AS attcollation, 'p' AS attstorage, '' AS attcompression,
    -1 AS attstattarget, NULL::text[] AS attacl, NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions,
    'i' AS attalign, false AS atthasmissing, NULL::text[] AS attmissingval, 0 AS attinhcount
FROM (
    SELECT relation_oid AS attrelid, name, type_oid, type_modifier, ordinal AS attnum, NOT nullable AND relation_kind = 'r' AS attnotnull,
        default_value IS NOT NULL AS atthasdef
    FROM lockstep.columns
    UNION ALL SELECT relation_oid, '........pg.dropped.' || ordinal || '........', 0, -1, ordinal, false, false FROM lockstep.dropped_columns
    UNION ALL SELECT index_oid, name, type_oid, type_modifier, key_ordinal, false, false FROM lockstep.index_columns) AS c
LEFT JOIN lockstep.types t ON t.oid = type_oid;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT relation_oid::oid AS adrelid, ordinal::int2 AS adnum, default_value AS adbin,
    (row_number() OVER (ORDER BY relation_oid, ordinal) + 2000000000)::oid AS oid, 2604::oid AS tableoid
FROM lockstep.columns WHERE default_value IS NOT NULL;

CREATE VIEW pg_catalog.pg_tables AS
SELECT 'public' AS schemaname, name AS tablename, 'lockstep' AS tableowner, NULL AS tablespace,
    primary_key IS NOT NULL OR EXISTS (SELECT FROM lockstep.secondary_indexes WHERE table_oid = relations.oid) AS hasindexes
FROM lockstep.relations WHERE kind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT 'public' AS schemaname, name AS viewname, 'lockstep' AS viewowner, definition FROM lockstep.relations WHERE kind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT 'public' AS schemaname, name AS matviewname, 'lockstep' AS matviewowner, true AS ispopulated, definition
FROM lockstep.relations WHERE kind = 'm';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT 'public' AS schemaname, table_name AS tablename, name AS indexname, NULL AS tablespace,
    pg_get_indexdef(oid) AS indexdef
FROM lockstep.indexes;

-- The names of regclass and the other aliases of oid. Only a canonical name is printed.
CREATE VIEW lockstep.object_names AS
SELECT 'regclass' AS alias, oid, 'public' AS schema_name, relname AS name, true AS is_canonical FROM pg_catalog.pg_class
UNION ALL SELECT 'regclass', oid, 'pg_catalog', name, true FROM lockstep.catalog_tables
UNION ALL SELECT 'regtype', oid, 'pg_catalog', sql_name, true FROM lockstep.types
UNION ALL SELECT 'regtype', oid, 'pg_catalog', name, false FROM lockstep.types WHERE name <> sql_name
UNION ALL SELECT 'regtype', array_oid, 'pg_catalog', name || '[]', false FROM lockstep.types WHERE array_oid <> 0
UNION ALL SELECT 'regtype', oid, 'pg_catalog', name, false FROM (VALUES
    (23, 'int'), (1007, 'int[]'), (1700, 'decimal'), (1231, 'decimal[]'), (701, 'float'), (1022, 'float[]'), (1042, 'char'))
    AS t (oid, name)
UNION ALL SELECT 'regnamespace', oid, '', nspname, true FROM pg_catalog.pg_namespace
UNION ALL SELECT 'regrole', oid, '', rolname, true FROM pg_catalog.pg_roles
UNION ALL SELECT 'regproc', 750, 'pg_catalog', 'array_in', true;

CREATE VIEW pg_catalog.pg_rewrite AS
SELECT (oid + 500000000)::oid AS oid, '_RETURN' AS rulename, oid::oid AS ev_class, '1' AS ev_type, 'O' AS ev_enabled, true AS is_instead,
    2618::oid AS tableoid
FROM lockstep.relations WHERE kind <> 'r';

CREATE VIEW pg_catalog.pg_depend AS
SELECT 2618::oid AS classid, (objid + 500000000)::oid AS objid, 0 AS objsubid,
    1259::oid AS refclassid, refobjid::oid, 0 AS refobjsubid, deptype
FROM (
    SELECT view_oid AS objid, relation_oid AS refobjid, 'n' AS deptype FROM lockstep.dependencies
    UNION ALL SELECT oid, oid, 'i' FROM lockstep.relations WHERE kind <> 'r') AS d
UNION ALL SELECT 1259::oid, oid::oid, 0, 2615::oid, 2200::oid, 0, 'n' FROM lockstep.relations;

CREATE VIEW lockstep.catalog_tables AS
SELECT * FROM (VALUES (2600, 'pg_aggregate'), (2601, 'pg_am'), (2602, 'pg_amop'), (2603, 'pg_amproc'), (2604, 'pg_attrdef'),
    (1249, 'pg_attribute'), (1261, 'pg_auth_members'), (1260, 'pg_authid'), (2605, 'pg_cast'), (1259, 'pg_class'),
    (3456, 'pg_collation'), (2606, 'pg_constraint'), (2607, 'pg_conversion'), (1262, 'pg_database'),
    (2964, 'pg_db_role_setting'), (826, 'pg_default_acl'), (2608, 'pg_depend'), (2609, 'pg_description'), (3501, 'pg_enum'),
    (3466, 'pg_event_trigger'), (3079, 'pg_extension'), (2328, 'pg_foreign_data_wrapper'), (1417, 'pg_foreign_server'),
    (3118, 'pg_foreign_table'), (2610, 'pg_index'), (2611, 'pg_inherits'), (3394, 'pg_init_privs'), (2612, 'pg_language'),
    (2995, 'pg_largeobject_metadata'), (2615, 'pg_namespace'), (2616, 'pg_opclass'), (2617, 'pg_operator'),
    (2753, 'pg_opfamily'), (6243, 'pg_parameter_acl'), (3350, 'pg_partitioned_table'), (3256, 'pg_policy'),
    (1255, 'pg_proc'), (6104, 'pg_publication'), (6237, 'pg_publication_namespace'), (6106, 'pg_publication_rel'),
    (3541, 'pg_range'), (2618, 'pg_rewrite'), (3596, 'pg_seclabel'), (2224, 'pg_sequence'), (1214, 'pg_shdepend'),
    (2396, 'pg_shdescription'), (3592, 'pg_shseclabel'), (3381, 'pg_statistic_ext'), (6100, 'pg_subscription'),
    (6102, 'pg_subscription_rel'), (1213, 'pg_tablespace'), (3576, 'pg_transform'), (2620, 'pg_trigger'),
    (3602, 'pg_ts_config'), (3603, 'pg_ts_config_map'), (3600, 'pg_ts_dict'), (3601, 'pg_ts_parser'),
    (3764, 'pg_ts_template'), (1247, 'pg_type'), (1418, 'pg_user_mapping')) AS c (oid, name);
