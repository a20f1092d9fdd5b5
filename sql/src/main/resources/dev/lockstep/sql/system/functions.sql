-- Functions of ad hoc queries. Each call is replaced by the function's body.

-- Arrays, which have one dimension.

CREATE FUNCTION array_length(items any, dimension int4) RETURN CASE dimension WHEN 1 THEN nullif(cardinality(items), 0) END;
CREATE FUNCTION array_upper(items any, dimension int4) RETURN array_length(items, dimension) + lockstep.first_subscript(items) - 1;
CREATE FUNCTION array_lower(items any, dimension int4) RETURN 0 * array_length(items, dimension) + lockstep.first_subscript(items);

-- Set-returning functions: the number of rows, and the row at a position from 1.

CREATE FUNCTION lockstep.unnest_count(items any) RETURN cardinality(items);
CREATE FUNCTION lockstep.unnest_at(items any, n int4) RETURN items[n + lockstep.first_subscript(items) - 1];

CREATE FUNCTION lockstep.generate_subscripts_count(items any, dimension int4) RETURN array_length(items, dimension);
CREATE FUNCTION lockstep.generate_subscripts_at(items any, dimension int4, n int4)
RETURN CASE WHEN n <= array_length(items, dimension) THEN n + lockstep.first_subscript(items) - 1 END;

CREATE FUNCTION lockstep.pg_partition_ancestors_count(relation regclass) RETURN 0;
CREATE FUNCTION lockstep.pg_partition_ancestors_at(relation regclass, n int4) RETURN NULL::oid;

-- The record of an integer element x and its position n, and the selection of these fields.
CREATE FUNCTION lockstep._pg_expandarray_count(items any) RETURN cardinality(items);
CREATE FUNCTION lockstep._pg_expandarray_at(items any, n int4)
RETURN ('(' || lockstep.unnest_at(items, n) + 0 || ',' || n || ')')::record;
CREATE FUNCTION x(pair record) RETURN split_part(btrim(pair::text, '()'), ',', 1)::int4;
CREATE FUNCTION n(pair record) RETURN split_part(btrim(pair::text, '()'), ',', 2)::int4;

-- Names and object ids.

CREATE FUNCTION quote_ident(identifier text) RETURN CASE
    WHEN identifier ~ '^[a-z_][a-z0-9_]*$' AND identifier <> ALL (lockstep.reserved_words()) THEN identifier
    ELSE '"' || replace(identifier, '"', '""') || '"' END;

CREATE FUNCTION lockstep.fold_identifier(written text) RETURN CASE
    WHEN written LIKE '"%"' THEN replace(substr(written, 2, length(written) - 2), '""', '"') ELSE lower(written) END;

CREATE FUNCTION lockstep.find_oid(alias_name text, written text) RETURN (
    SELECT min(oid) FROM lockstep.object_names
    WHERE alias = alias_name AND lockstep.fold_identifier(name)
        = lockstep.fold_identifier(regexp_replace(written, '^"?(public|pg_catalog)"?\.', '')));

CREATE FUNCTION lockstep.parse_oid(alias_name text, written text)
RETURN CASE WHEN written ~ '^\d+$' THEN written::int4 ELSE lockstep.find_oid(alias_name, written) END;

CREATE FUNCTION lockstep.format_oid(alias_name text, object_oid oid) RETURN coalesce(
    (SELECT min(name) FROM lockstep.object_names WHERE alias = alias_name AND oid = object_oid AND is_canonical),
    CASE object_oid WHEN 0 THEN '-' ELSE object_oid::text END);

CREATE FUNCTION to_regclass(written text) RETURN lockstep.find_oid('regclass', written)::regclass;
CREATE FUNCTION to_regtype(written text) RETURN lockstep.find_oid('regtype', written)::regtype;
CREATE FUNCTION to_regnamespace(written text) RETURN lockstep.find_oid('regnamespace', written)::regnamespace;

CREATE FUNCTION pg_get_userbyid(role_oid oid) RETURN (SELECT min(rolname) FROM pg_catalog.pg_roles WHERE oid = role_oid);
CREATE FUNCTION pg_encoding_to_char(encoding int4) RETURN CASE encoding WHEN 6 THEN 'UTF8' END;

-- Every object is on the search path.

CREATE FUNCTION current_schemas(includes_implicit bool)
RETURN CASE WHEN includes_implicit THEN ARRAY['pg_catalog', 'public'] ELSE ARRAY['public'] END;
CREATE FUNCTION pg_is_other_temp_schema(schema_oid oid) RETURN false;
CREATE FUNCTION pg_table_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_type_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_function_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_collation_is_visible(object_oid oid) RETURN object_oid > 0;

-- Definitions.

CREATE FUNCTION format_type(type_oid oid, modifier int4)
RETURN (SELECT min(sql_name) FROM lockstep.types WHERE oid = type_oid) || CASE
    WHEN modifier < 0 OR modifier IS NULL THEN ''
    WHEN type_oid = 1700 THEN '(' || (modifier - 4) / 65536 || ',' || (modifier - 4) % 65536 || ')'
    ELSE '(' || modifier - 4 || ')' END;

CREATE FUNCTION pg_get_expr(expression text, relation_oid oid) RETURN expression;
CREATE FUNCTION pg_get_expr(expression text, relation_oid oid, is_pretty bool) RETURN expression;

CREATE FUNCTION pg_get_viewdef(view_oid regclass) RETURN (SELECT min(definition) FROM lockstep.relations WHERE oid = view_oid);
CREATE FUNCTION pg_get_viewdef(view_oid regclass, is_pretty bool) RETURN pg_get_viewdef(view_oid);

CREATE FUNCTION lockstep.format_key(key_oid oid) RETURN (
    SELECT '(' || string_agg(quote_ident(c.name), ', ' ORDER BY key_ordinal) || ')'
    FROM lockstep.primary_keys k JOIN lockstep.columns c ON relation_oid = table_oid WHERE oid = key_oid AND key_ordinal > 0);

CREATE FUNCTION pg_get_constraintdef(key_oid oid) RETURN 'PRIMARY KEY ' || lockstep.format_key(key_oid);
CREATE FUNCTION pg_get_constraintdef(key_oid oid, is_pretty bool) RETURN pg_get_constraintdef(key_oid);

CREATE FUNCTION pg_get_indexdef(key_oid oid) RETURN (
    SELECT min('CREATE UNIQUE INDEX ' || quote_ident(name) || ' ON public.' || quote_ident(table_name))
    FROM lockstep.primary_keys WHERE oid = key_oid) || ' USING hash ' || lockstep.format_key(key_oid);
CREATE FUNCTION pg_get_indexdef(key_oid oid, column_number int4, is_pretty bool) RETURN CASE column_number
    WHEN 0 THEN pg_get_indexdef(key_oid)
    ELSE (SELECT min(quote_ident(attname)) FROM pg_catalog.pg_attribute WHERE attrelid = key_oid AND attnum = column_number) END;

-- Lockstep has no comments, sizes of single relations, advisory locks, functions, rules, sequences or statistics objects.

CREATE FUNCTION obj_description(object_oid oid) RETURN NULL::text;
CREATE FUNCTION obj_description(object_oid oid, catalog_name text) RETURN NULL::text;
CREATE FUNCTION shobj_description(object_oid oid, catalog_name text) RETURN NULL::text;
CREATE FUNCTION col_description(relation_oid oid, column_number int4) RETURN NULL::text;
CREATE FUNCTION pg_table_size(relation regclass) RETURN NULL::int8;
CREATE FUNCTION pg_advisory_unlock_all() RETURN ''::text;
CREATE FUNCTION pg_get_function_result(function_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_get_function_arguments(function_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_get_ruledef(rule_oid oid, is_pretty bool) RETURN NULL::text;
CREATE FUNCTION pg_get_serial_sequence(table_name text, column_name text) RETURN NULL::text;
CREATE FUNCTION pg_get_statisticsobjdef_columns(object_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_relation_is_publishable(relation regclass) RETURN false;

CREATE FUNCTION pg_size_pretty(size_bytes int8) RETURN CASE
    WHEN abs(size_bytes) < 10240 THEN size_bytes || ' bytes'
    WHEN abs(size_bytes / 512) < 20479 THEN round(size_bytes / 1024.0) || ' kB'
    WHEN abs(size_bytes / 524288) < 20479 THEN round(size_bytes / 1048576.0) || ' MB'
    WHEN abs(size_bytes / 536870912) < 20479 THEN round(size_bytes / 1073741824.0) || ' GB'
    WHEN abs(size_bytes / 549755813888) < 20479 THEN round(size_bytes / 1099511627776.0) || ' TB'
    ELSE round(size_bytes / 1125899906842624.0) || ' PB' END;
