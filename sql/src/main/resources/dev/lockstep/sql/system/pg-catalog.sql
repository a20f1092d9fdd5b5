-- PostgreSQL 15's catalogs, with the columns that clients read. 2200 is the schema public, 11 is pg_catalog, and 10 is the
-- administrator, who owns everything.

CREATE VIEW pg_catalog.pg_namespace AS
SELECT oid::oid, nspname, 10::oid AS nspowner, NULL::text[] AS nspacl
FROM (VALUES (11, 'pg_catalog'), (2200, 'public'), (13000, 'information_schema')) AS n (oid, nspname);

CREATE VIEW pg_catalog.pg_database AS
SELECT 1::oid AS oid, current_database() AS datname, 10::oid AS datdba, 6 AS encoding, 'C' AS datcollate, 'C' AS datctype,
    NULL AS daticulocale, 'c' AS datlocprovider, true AS datallowconn, false AS datistemplate, -1 AS datconnlimit,
    1663::oid AS dattablespace, NULL::text[] AS datacl;

CREATE VIEW pg_catalog.pg_tablespace AS
SELECT 1663::oid AS oid, 'pg_default' AS spcname, 10::oid AS spcowner;

CREATE VIEW pg_catalog.pg_roles AS
SELECT (9 + row_number() OVER (ORDER BY name <> 'lockstep', NOT superuser, name))::oid AS oid, name AS rolname,
    superuser AS rolsuper, true AS rolinherit, superuser AS rolcreaterole, false AS rolcreatedb, can_login AS rolcanlogin,
    -1 AS rolconnlimit, NULL::timestamptz AS rolvaliduntil, false AS rolreplication, false AS rolbypassrls
FROM lockstep.users;

CREATE VIEW pg_catalog.pg_user AS
SELECT rolname AS usename, oid AS usesysid, rolcreatedb AS usecreatedb, rolsuper AS usesuper
FROM pg_catalog.pg_roles WHERE rolcanlogin;

CREATE VIEW pg_catalog.pg_settings AS
SELECT * FROM (VALUES
    ('max_index_keys', '32'),
    ('default_transaction_isolation', current_setting('default_transaction_isolation'))) AS s (name, setting);

CREATE VIEW pg_catalog.pg_am AS
SELECT oid::oid, amname, amtype
FROM (VALUES (2, 'heap', 't'), (403, 'btree', 'i'), (405, 'hash', 'i')) AS a (oid, amname, amtype);

-- A primary key's index and constraint have one object id.
CREATE VIEW lockstep.primary_keys AS
SELECT (oid + 1000000000)::oid AS oid, oid::oid AS table_oid, name || '_pkey' AS name, name AS table_name, primary_key,
    key_ordinals, cardinality(key_ordinals) AS column_count
FROM lockstep.relations WHERE primary_key IS NOT NULL;

CREATE VIEW pg_catalog.pg_class AS
SELECT oid::oid, name AS relname, 2200::oid AS relnamespace, 0::oid AS reltype, 0::oid AS reloftype, 10::oid AS relowner,
    (CASE kind WHEN 'i' THEN 405 WHEN 'v' THEN 0 ELSE 2 END)::oid AS relam, 0::oid AS reltablespace, 0 AS relpages,
    -1::real AS reltuples, 0::oid AS reltoastrelid, relhasindex, 'p' AS relpersistence, kind AS relkind,
    column_count::int2 AS relnatts, 0::int2 AS relchecks, false AS relhasrules, false AS relhastriggers,
    false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated,
    CASE WHEN kind IN ('r', 'm') THEN 'd' ELSE 'n' END AS relreplident, false AS relispartition, grants AS relacl,
    NULL::text[] AS reloptions, NULL AS relpartbound
FROM (
    SELECT oid, name, kind, column_count, primary_key IS NOT NULL AS relhasindex, grants FROM lockstep.relations
    UNION ALL SELECT oid, name, 'i', column_count, false, NULL FROM lockstep.primary_keys) AS r;

CREATE VIEW pg_catalog.pg_index AS
SELECT oid AS indexrelid, table_oid AS indrelid, column_count::int2 AS indnatts, column_count::int2 AS indnkeyatts,
    true AS indisunique, false AS indnullsnotdistinct, true AS indisprimary, false AS indisexclusion, true AS indimmediate,
    false AS indisclustered, true AS indisvalid, true AS indisready, true AS indislive, false AS indisreplident,
    array_to_string(key_ordinals, ' ')::int2vector AS indkey, rtrim(repeat('0 ', column_count))::oidvector AS indclass,
    rtrim(repeat('0 ', column_count))::int2vector AS indoption, NULL AS indexprs, NULL AS indpred
FROM lockstep.primary_keys;

CREATE VIEW pg_catalog.pg_constraint AS
SELECT oid, name AS conname, 2200::oid AS connamespace, 'p' AS contype, false AS condeferrable, false AS condeferred,
    true AS convalidated, table_oid AS conrelid, 0::oid AS contypid, oid AS conindid, 0::oid AS conparentid,
    0::oid AS confrelid, ' ' AS confupdtype, ' ' AS confdeltype, ' ' AS confmatchtype, true AS conislocal,
    0 AS coninhcount, true AS connoinherit, key_ordinals AS conkey, NULL::int2[] AS confkey, NULL AS conbin
FROM lockstep.primary_keys;

CREATE VIEW pg_catalog.pg_type AS
SELECT oid::oid, name AS typname, 11::oid AS typnamespace, 10::oid AS typowner, size_bytes::int2 AS typlen,
    'b' AS typtype, true AS typisdefined, ',' AS typdelim, 0::oid AS typrelid, element_oid::oid AS typelem,
    array_oid::oid AS typarray, (CASE element_oid WHEN 0 THEN 0 ELSE 750 END)::oid AS typinput, false AS typnotnull,
    0::oid AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0::oid AS typcollation, NULL AS typdefault,
    NULL::text[] AS typacl
FROM lockstep.types;

CREATE VIEW pg_catalog.pg_collation AS
SELECT 950::oid AS oid, 'C' AS collname, 11::oid AS collnamespace;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT attrelid::oid, c.name AS attname, type_oid::oid AS atttypid, t.size_bytes::int2 AS attlen, attnum::int2,
    0 AS attndims, type_modifier AS atttypmod, attnotnull, atthasdef, '' AS attidentity, '' AS attgenerated,
    false AS attisdropped, true AS attislocal, 0::oid AS attcollation, 'p' AS attstorage, '' AS attcompression,
    -1 AS attstattarget, NULL::text[] AS attacl, NULL::text[] AS attoptions, NULL::text[] AS attfdwoptions
FROM (
    SELECT relation_oid AS attrelid, name, type_oid, type_modifier, ordinal AS attnum, NOT nullable AS attnotnull,
        default_value IS NOT NULL AS atthasdef
    FROM lockstep.columns
    UNION ALL SELECT k.oid, c.name, type_oid, type_modifier, key_ordinal, false, false
    FROM lockstep.columns c JOIN lockstep.primary_keys k ON k.table_oid = relation_oid WHERE key_ordinal > 0) AS c
JOIN lockstep.types t ON t.oid = type_oid;

CREATE VIEW pg_catalog.pg_attrdef AS
SELECT relation_oid::oid AS adrelid, ordinal::int2 AS adnum, default_value AS adbin
FROM lockstep.columns WHERE default_value IS NOT NULL;

CREATE VIEW pg_catalog.pg_tables AS
SELECT 'public' AS schemaname, name AS tablename, 'lockstep' AS tableowner, NULL AS tablespace,
    primary_key IS NOT NULL AS hasindexes
FROM lockstep.relations WHERE kind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT 'public' AS schemaname, name AS viewname, definition FROM lockstep.relations WHERE kind = 'v';

CREATE VIEW pg_catalog.pg_matviews AS
SELECT 'public' AS schemaname, name AS matviewname, true AS ispopulated, definition
FROM lockstep.relations WHERE kind = 'm';

CREATE VIEW pg_catalog.pg_indexes AS
SELECT 'public' AS schemaname, table_name AS tablename, name AS indexname, NULL AS tablespace,
    pg_get_indexdef(oid) AS indexdef
FROM lockstep.primary_keys;

-- The names of regclass and the other aliases of oid. Only a canonical name is printed.
CREATE VIEW lockstep.object_names AS
SELECT 'regclass' AS alias, oid, quote_ident(relname) AS name, true AS is_canonical FROM pg_catalog.pg_class
UNION ALL SELECT 'regclass', oid, name, true FROM (VALUES
    (1213, 'pg_tablespace'), (1247, 'pg_type'), (1249, 'pg_attribute'), (1255, 'pg_proc'), (1259, 'pg_class'),
    (1260, 'pg_authid'), (1262, 'pg_database'), (2604, 'pg_attrdef'), (2606, 'pg_constraint'), (2610, 'pg_index'),
    (2615, 'pg_namespace'), (2618, 'pg_rewrite'), (2620, 'pg_trigger'), (3079, 'pg_extension')) AS c (oid, name)
UNION ALL SELECT 'regtype', oid, sql_name, true FROM lockstep.types
UNION ALL SELECT 'regtype', oid, name, false FROM lockstep.types WHERE name <> sql_name
UNION ALL SELECT 'regnamespace', oid, nspname, true FROM pg_catalog.pg_namespace
UNION ALL SELECT 'regproc', 750, 'array_in', true;

-- These two are called as functions.

CREATE VIEW pg_catalog.pg_get_keywords AS
SELECT unnest(ARRAY['explain', 'ilike', 'limit', 'materialized', 'offset', 'subscribe']) AS word;

CREATE TABLE pg_catalog.pg_available_extensions (name text, default_version text, comment text);

-- Lockstep has no objects of these kinds.

CREATE TABLE pg_catalog.pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool);
CREATE TABLE pg_catalog.pg_depend (classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid, refobjsubid int4,
    deptype text);
CREATE TABLE pg_catalog.pg_description (objoid oid, classoid oid, objsubid int4, description text);
CREATE TABLE pg_catalog.pg_enum (oid oid, enumtypid oid, enumsortorder float4, enumlabel text);
CREATE TABLE pg_catalog.pg_extension (oid oid, extname text, extowner oid, extnamespace oid, extversion text);
CREATE TABLE pg_catalog.pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[]);
CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool);
CREATE TABLE pg_catalog.pg_opclass (oid oid, opcmethod oid, opcname text, opcdefault bool);
CREATE TABLE pg_catalog.pg_partitioned_table (partrelid oid, partstrat text);
CREATE TABLE pg_catalog.pg_policy (oid oid, polname text, polrelid oid, polcmd text, polpermissive bool, polroles oid[],
    polqual text, polwithcheck text);
CREATE TABLE pg_catalog.pg_proc (oid oid, proname text, pronamespace oid, proowner oid, prolang oid, prokind text,
    proretset bool, prorettype oid, proargtypes oidvector, proallargtypes oid[], proargmodes text[], proargnames text[],
    prosrc text);
CREATE TABLE pg_catalog.pg_publication (oid oid, pubname text, puballtables bool);
CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid);
CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector);
CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid);
CREATE TABLE pg_catalog.pg_rewrite (oid oid, rulename text, ev_class oid, ev_enabled text);
CREATE TABLE pg_catalog.pg_sequence (seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8,
    seqmin int8, seqcache int8, seqcycle bool);
CREATE TABLE pg_catalog.pg_shdescription (objoid oid, classoid oid, description text);
CREATE TABLE pg_catalog.pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid, stxstattarget int4,
    stxkind text[]);
CREATE TABLE pg_catalog.pg_trigger (oid oid, tgrelid oid, tgname text, tgenabled text, tgisinternal bool);
