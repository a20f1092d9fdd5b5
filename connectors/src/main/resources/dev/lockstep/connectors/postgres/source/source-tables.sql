-- Returns one SourceTable as JSON for each table that exists. It takes no lock on them and reads only catalog tables, so
-- under an imported snapshot it describes them at that snapshot.
-- Parameters: a JSON object with the copied columns of each table, the schema, the publication.
SELECT description::text
FROM jsonb_each(?::jsonb) AS target(table_name, column_names)
    JOIN pg_namespace n ON n.nspname = ?
    JOIN pg_class root ON root.relnamespace = n.oid AND root.relname = table_name::name,
LATERAL (
    WITH RECURSIVE partitions AS (
        SELECT inhrelid AS oid, xmin::text AS attachment FROM pg_inherits WHERE inhparent = root.oid AND root.relkind = 'p'
        UNION ALL
        SELECT inhrelid, i.xmin::text FROM partitions JOIN pg_inherits i ON inhparent = partitions.oid),
    attributes AS (
        SELECT *, xmin::text AS version FROM pg_attribute
        WHERE attrelid = root.oid AND attnum > 0 AND NOT attisdropped AND attgenerated = ''),
    identity_index AS (
        SELECT indexrelid, (indkey::int2[])[:indnkeyatts - 1] AS attnums FROM pg_index
        WHERE indrelid = root.oid AND indimmediate AND indisvalid
            AND CASE root.relreplident WHEN 'i' THEN indisreplident WHEN 'n' THEN false ELSE indisprimary END),
    copied AS (SELECT * FROM attributes WHERE column_names @> to_jsonb(attname)),
    enum_columns AS (
        SELECT attname, e.oid AS enum_oid, e.oid <> t.oid AS is_array
        FROM copied JOIN pg_type t ON t.oid = atttypid JOIN pg_type e ON e.oid IN (t.oid, t.typelem) AND e.typtype = 'e'),
    types AS (
        SELECT atttypid AS oid, 0::oid AS owner, 0::smallint AS field,
            attname NOT IN (SELECT attname FROM enum_columns) AS is_nested, attname AS column_name
        FROM copied
        UNION
        SELECT part.*, is_nested, column_name FROM types JOIN pg_type t USING (oid), LATERAL (
            VALUES (typbasetype, 0::oid, 0::smallint), (typelem, 0::oid, 0::smallint)
            UNION ALL
            -- A dropped attribute has no type, and is the only trace of one that was added and dropped.
            SELECT atttypid, attrelid, CASE WHEN attisdropped THEN -attnum ELSE attnum END
            FROM pg_attribute WHERE attrelid = typrelid AND attnum > 0
            UNION ALL
            -- pg_range lacks rngmultitypid before PostgreSQL 14.
            SELECT rngsubtype, 0::oid, 0::smallint FROM pg_range r
            WHERE typtype IN ('r', 'm') AND t.oid IN (rngtypid, (to_jsonb(r) ->> 'rngmultitypid')::oid)) AS part(oid, owner)
        WHERE part.oid <> 0 OR part.owner <> 0),
    publication AS (SELECT oid, xmin, pubviaroot FROM pg_publication WHERE pubname = ?),
    memberships AS (
        SELECT member.objid::text AS version, listed.refclassid = 'pg_class'::regclass AS is_listed
        FROM publication p, pg_depend member JOIN pg_depend listed USING (classid, objid)
        WHERE member.refclassid = 'pg_publication'::regclass AND member.refobjid = p.oid
            AND (listed.refclassid, listed.refobjid)
                IN (('pg_class'::regclass, root.oid), ('pg_namespace'::regclass, root.relnamespace))
        UNION ALL
        SELECT concat(oid, '/', xmin), false FROM publication
        UNION ALL
        SELECT xmin::text, false FROM pg_depend
        WHERE classid = 'pg_class'::regclass AND objid = root.oid AND refclassid = 'pg_namespace'::regclass)
    SELECT json_build_object(
        'name', table_name,
        'oid', root.oid::bigint,
        'isLogged', root.relpersistence = 'p',
        'isListed', EXISTS (SELECT FROM memberships WHERE is_listed),
        'isPublishedViaRoot', EXISTS (SELECT FROM publication WHERE pubviaroot),
        'isPartition', root.relispartition,
        'hasChildren', root.relkind <> 'p' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = root.oid OFFSET 0),
        'mayHaveHadDescendants', root.relkind = 'p' OR root.relhassubclass,
        'columns', ARRAY(
            SELECT json_build_object(
                'name', attname,
                'type', json_build_object('oid', atttypid::integer, 'modifier', atttypmod),
                'baseType', (
                    WITH RECURSIVE bases AS (
                        SELECT atttypid AS oid, atttypmod AS modifier, 0 AS depth
                        UNION ALL
                        SELECT typbasetype, typtypmod, depth + 1 FROM bases JOIN pg_type USING (oid) WHERE typtype = 'd')
                    SELECT json_build_object('oid', oid::integer, 'modifier', modifier) FROM bases
                    ORDER BY depth DESC LIMIT 1),
                'isKey', EXISTS (SELECT FROM identity_index WHERE attnum = ANY (attnums)))
            FROM attributes ORDER BY attnum),
        'structure', concat(
            ARRAY(SELECT attnum FROM copied ORDER BY 1), ARRAY(SELECT version FROM memberships ORDER BY 1)),
        'bindings', concat(
            ARRAY(SELECT attname FROM copied ORDER BY attnum),
            ARRAY(SELECT DISTINCT (owner, field) FROM types WHERE owner <> 0 ORDER BY 1),
            -- The saved hashes include this suffix.
            '{""}{}'),
        'objectNameColumns', ARRAY(
            SELECT DISTINCT format('"%s" (%s)', column_name, typname) FROM types JOIN pg_type USING (oid)
            WHERE typnamespace = 'pg_catalog'::regnamespace AND (typname LIKE 'reg%' OR typname = 'aclitem') ORDER BY 1),
        'omittedColumnVersions', ARRAY(
            SELECT xmin FROM pg_attribute
            WHERE attrelid = root.oid AND attnum > 0 AND attnum NOT IN (SELECT attnum FROM copied) ORDER BY attnum)::text,
        'columnVersions', ARRAY(SELECT version FROM copied ORDER BY attnum)::text,
        'rootColumnXids', ARRAY(
            SELECT xmin::text::bigint FROM pg_attribute
            WHERE attrelid = root.oid AND attnum > 0 AND NOT attisdropped
            ORDER BY attnum LIMIT 2),
        'fileNumber', root.relfilenode::bigint,
        'classXid', root.xmin::text::bigint,
        'schemaXid', n.xmin::text::bigint,
        'toastOid', root.reltoastrelid::bigint,
        'keyOid', coalesce(
            (SELECT min(c.oid::bigint) FROM identity_index JOIN pg_constraint c ON conindid = indexrelid
                WHERE conrelid = root.oid AND contype IN ('p', 'u')),
            (SELECT min(indexrelid::bigint) FROM identity_index),
            0),
        'keyColumnCount', (SELECT count(DISTINCT attnum) FROM identity_index, unnest(attnums) AS attnum),
        'partitions', ARRAY(
            SELECT json_build_object(
                'oid', oid::bigint, 'fileNumber', relfilenode::bigint, 'attachmentXid', attachment::bigint)
            FROM partitions JOIN pg_class USING (oid) ORDER BY age(attachment::xid) DESC, oid),
        'enumColumns', ARRAY(
            SELECT json_build_object('name', attname, 'enumOid', enum_oid::bigint, 'isArray', is_array)
            FROM enum_columns ORDER BY attname),
        'labels', ARRAY(
            SELECT json_build_object(
                'description', (e.oid, enumlabel)::text, 'enumOid', enumtypid::bigint, 'name', enumlabel,
                'xid', e.xmin::text::bigint, 'isNested', is_nested)
            FROM (SELECT oid, bool_or(is_nested) AS is_nested FROM types GROUP BY oid) t JOIN pg_enum e ON enumtypid = t.oid
            ORDER BY e.oid)
    )) AS descriptions(description)
ORDER BY table_name
