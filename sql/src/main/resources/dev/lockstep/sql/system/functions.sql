-- Functions of ad hoc queries. Each call is replaced by the function's body.

-- Arrays, which have one dimension.

CREATE FUNCTION array_length(items any, dimension int4) RETURN CASE dimension WHEN 1 THEN nullif(cardinality(items), 0) END;
CREATE FUNCTION array_upper(items any, dimension int4) RETURN array_length(items, dimension) + lockstep.first_subscript(items) - 1;
CREATE FUNCTION array_lower(items any, dimension int4) RETURN 0 * array_length(items, dimension) + lockstep.first_subscript(items);

-- Set-returning functions: the number of rows, and the row at a position from 1.

CREATE FUNCTION lockstep.unnest_count(items any) RETURN cardinality(items);
CREATE FUNCTION lockstep.unnest_at(items any, n int4) RETURN items[n + lockstep.first_subscript(items) - 1];

CREATE FUNCTION lockstep.generate_series_count(start int4, stop int4) RETURN stop - start + 1;
CREATE FUNCTION lockstep.generate_series_at(start int4, stop int4, n int4)
RETURN CASE WHEN n - 1 <= stop - start THEN start + (n - 1) END;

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

-- Functions in FROM with several columns. No object has options.
CREATE FUNCTION lockstep.pg_get_keywords_rows()
RETURN (SELECT unnest(ARRAY['explain', 'ilike', 'limit', 'materialized', 'offset', 'subscribe']) AS word);
CREATE FUNCTION lockstep.pg_available_extensions_rows()
RETURN (SELECT '' AS name, '' AS default_version, '' AS comment WHERE false);
CREATE FUNCTION lockstep.pg_options_to_table_rows(options text[]) RETURN (
    SELECT '' AS option_name, '' AS option_value
    WHERE CASE WHEN cardinality(options) > 0 THEN lockstep.fail_as_unsupported() = '' END);

-- Names and object ids.

CREATE FUNCTION quote_ident(identifier text) RETURN CASE
    WHEN identifier ~ '^[a-z_][a-z0-9_]*$' AND identifier <> ALL (lockstep.reserved_words()) THEN identifier
    ELSE '"' || replace(identifier, '"', '""') || '"' END;

CREATE FUNCTION quote_literal(value any) RETURN CASE WHEN strpos(value::text, '\') > 0 THEN 'E' ELSE '' END
    || '''' || replace(replace(value::text, '\', '\\'), '''', '''''') || '''';
CREATE FUNCTION quote_nullable(value any) RETURN coalesce(quote_literal(value), 'NULL');

CREATE FUNCTION lockstep.fold_identifier(written text) RETURN CASE
    WHEN written LIKE '"%"' THEN replace(substr(written, 2, length(written) - 2), '""', '"') ELSE lower(written) END;

CREATE FUNCTION lockstep.find_oid(alias_name text, written text) RETURN (
    SELECT min(oid) FROM lockstep.object_names
    WHERE alias = alias_name
        AND name = lockstep.fold_identifier(regexp_replace(written, '^"?(public|pg_catalog)"?\.|\([\d, ]+\)$', '', 'gi'))
        AND schema_name = coalesce(substring(lower(written) FROM '^"?(public|pg_catalog)"?\.'), schema_name));

CREATE FUNCTION lockstep.parse_oid(alias_name text, written text)
RETURN CASE WHEN written ~ '^\d+$' THEN written::int4 ELSE lockstep.find_oid(alias_name, written) END;

CREATE FUNCTION lockstep.format_oid(alias_name text, object_oid oid) RETURN coalesce(
    (SELECT CASE WHEN min(schema_name) = 'public' AND NOT lockstep.is_public_visible() THEN 'public.' ELSE '' END
        || CASE alias_name WHEN 'regtype' THEN min(name) ELSE quote_ident(min(name)) END
     FROM lockstep.object_names WHERE alias = alias_name AND oid = object_oid AND is_canonical),
    CASE object_oid WHEN 0 THEN '-' ELSE object_oid::text END);

CREATE FUNCTION to_regclass(written text) RETURN lockstep.find_oid('regclass', written)::regclass;
CREATE FUNCTION to_regtype(written text) RETURN lockstep.find_oid('regtype', written)::regtype;
CREATE FUNCTION to_regnamespace(written text) RETURN lockstep.find_oid('regnamespace', written)::regnamespace;

CREATE FUNCTION pg_get_userbyid(role_oid oid) RETURN (SELECT min(rolname) FROM pg_catalog.pg_roles WHERE oid = role_oid);
CREATE FUNCTION pg_encoding_to_char(encoding int4) RETURN CASE encoding WHEN 6 THEN 'UTF8' END;

-- The search path.

CREATE FUNCTION current_schemas(includes_implicit bool)
RETURN CASE WHEN includes_implicit THEN ARRAY['pg_catalog'] ELSE '{}' END
    || CASE WHEN lockstep.is_public_visible() THEN ARRAY['public'] END;
CREATE FUNCTION pg_is_other_temp_schema(schema_oid oid) RETURN false;
CREATE FUNCTION pg_table_is_visible(object_oid oid) RETURN object_oid > 0 AND lockstep.is_public_visible();
CREATE FUNCTION pg_type_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_function_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_operator_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_opclass_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_opfamily_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_conversion_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_statistics_obj_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_ts_config_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_ts_dict_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_ts_parser_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_ts_template_is_visible(object_oid oid) RETURN object_oid > 0;
CREATE FUNCTION pg_collation_is_visible(object_oid oid) RETURN object_oid > 0;

-- The server and its privileges.

CREATE FUNCTION lockstep.find_setting(setting_name text)
RETURN (SELECT min(value) FROM lockstep.settings WHERE name = lower(setting_name));
CREATE FUNCTION pg_char_to_encoding(encoding text)
RETURN CASE encoding WHEN 'UTF8' THEN 6 ELSE length(lockstep.fail_as_unsupported()) END;
CREATE FUNCTION pg_is_in_recovery() RETURN false;
CREATE FUNCTION pg_my_temp_schema() RETURN 0::oid;
CREATE FUNCTION pg_client_encoding() RETURN 'UTF8'::text;
CREATE FUNCTION getdatabaseencoding() RETURN 'UTF8'::text;
CREATE FUNCTION pg_tablespace_location(tablespace_oid oid) RETURN ''::text;

CREATE FUNCTION acldefault(kind text, owner_oid oid) RETURN string_to_array(replace(CASE kind
    WHEN 'r' THEN '?=arwdDxt/?' WHEN 'n' THEN '?=UC/?' WHEN 'T' THEN '=U/?,?=U/?' WHEN 'd' THEN '=Tc/?,?=CTc/?'
    ELSE lockstep.fail_as_unsupported() END, '?',
    CASE owner_oid WHEN 10 THEN 'lockstep' WHEN 6171 THEN 'pg_database_owner' ELSE lockstep.fail_as_unsupported() END), ',');

CREATE FUNCTION has_database_privilege(database_name any, privilege text)
RETURN CASE upper(privilege) WHEN 'CONNECT' THEN true ELSE lockstep.fail_as_unsupported() = '' END;
CREATE FUNCTION pg_has_role(role_name text, privilege text)
RETURN role_name = current_user OR (SELECT bool_or(superuser) FROM lockstep.users WHERE name = current_user);
CREATE FUNCTION has_table_privilege(user_name text, relation regclass, privileges text) RETURN (
    SELECT bool_or(superuser OR EXISTS (
        SELECT FROM lockstep.table_privileges p
        WHERE p.grantee = u.name AND p.relation_oid IN (0, relation::oid::int4)
            AND p.privilege = ANY (string_to_array(upper(replace(privileges, ' ', '')), ','))))
    FROM lockstep.users u WHERE name = user_name AND relation IS NOT NULL AND privileges IS NOT NULL);
CREATE FUNCTION has_table_privilege(relation regclass, privileges text) RETURN has_table_privilege(current_user, relation, privileges);
CREATE FUNCTION has_schema_privilege(schema_oid regnamespace, privilege text)
RETURN CASE upper(privilege) WHEN 'USAGE' THEN schema_oid > 0 ELSE lockstep.fail_as_unsupported() = '' END;

-- Definitions.

CREATE FUNCTION format_type(type_oid oid, modifier int4)
RETURN (SELECT min(sql_name) FROM lockstep.types WHERE oid = type_oid) || CASE
    WHEN modifier < 0 OR modifier IS NULL THEN ''
    WHEN type_oid = 1700 THEN '(' || (modifier - 4) / 65536 || ',' || (modifier - 4) % 65536 || ')'
    ELSE '(' || modifier - 4 || ')' END;

CREATE FUNCTION pg_get_expr(expression text, relation_oid oid) RETURN expression;
CREATE FUNCTION pg_get_expr(expression text, relation_oid oid, is_pretty bool) RETURN expression;

CREATE FUNCTION pg_get_viewdef(view_oid regclass) RETURN (SELECT min(definition) FROM lockstep.view_definitions WHERE oid = view_oid) || ';';
CREATE FUNCTION pg_get_viewdef(view_oid regclass, is_pretty bool) RETURN pg_get_viewdef(view_oid);

CREATE FUNCTION lockstep.format_key(key_oid oid) RETURN (
    SELECT '(' || string_agg(
        quote_ident(name) || CASE key_option WHEN 0 THEN '' WHEN 1 THEN ' DESC NULLS LAST' WHEN 2 THEN ' NULLS FIRST' ELSE ' DESC' END,
        ', ' ORDER BY key_ordinal) || ')'
    FROM lockstep.index_columns WHERE index_oid = key_oid);

CREATE FUNCTION pg_get_constraintdef(key_oid oid) RETURN 'PRIMARY KEY ' || lockstep.format_key(key_oid);
CREATE FUNCTION pg_get_constraintdef(key_oid oid, is_pretty bool) RETURN pg_get_constraintdef(key_oid);

CREATE FUNCTION pg_get_indexdef(key_oid oid) RETURN (
    SELECT min(CASE WHEN is_primary THEN 'CREATE UNIQUE INDEX ' ELSE 'CREATE INDEX ' END || quote_ident(name) || ' ON public.'
        || quote_ident(table_name) || CASE WHEN is_primary THEN ' USING hash ' ELSE ' USING btree ' END)
    FROM lockstep.indexes WHERE oid = key_oid) || lockstep.format_key(key_oid);
CREATE FUNCTION pg_get_indexdef(key_oid oid, column_number int4, is_pretty bool) RETURN CASE column_number
    WHEN 0 THEN pg_get_indexdef(key_oid)
    ELSE (SELECT min(quote_ident(attname)) FROM pg_catalog.pg_attribute WHERE attrelid = key_oid AND attnum = column_number) END;

CREATE FUNCTION col_description(object_oid oid, column_number int4) RETURN (
    SELECT min(description) FROM lockstep.comments WHERE relation_oid = object_oid AND ordinal = column_number);
CREATE FUNCTION obj_description(object_oid oid) RETURN col_description(object_oid, 0);
CREATE FUNCTION obj_description(object_oid oid, catalog_name text)
RETURN CASE WHEN object_oid = 2200 AND catalog_name = 'pg_namespace' THEN 'standard public schema'
    WHEN catalog_name = 'pg_class' THEN col_description(object_oid, 0) END;

-- Lockstep has no other comments, sizes of single relations, advisory locks, functions, rules, sequences or statistics objects.

CREATE FUNCTION shobj_description(object_oid oid, catalog_name text) RETURN NULL::text;
CREATE FUNCTION pg_table_size(relation regclass) RETURN NULL::int8;
CREATE FUNCTION pg_relation_size(relation regclass) RETURN NULL::int8;
CREATE FUNCTION pg_total_relation_size(relation regclass) RETURN NULL::int8;
CREATE FUNCTION pg_database_size(database_name any) RETURN NULL::int8;
CREATE FUNCTION pg_tablespace_size(tablespace_name any) RETURN NULL::int8;
CREATE FUNCTION pg_advisory_unlock_all() RETURN ''::text;
CREATE FUNCTION pg_get_function_result(function_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_get_function_arguments(function_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_get_function_sqlbody(function_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_get_ruledef(rule_oid oid, is_pretty bool) RETURN NULL::text;
CREATE FUNCTION pg_get_function_identity_arguments(function_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_get_ruledef(rule_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_get_triggerdef(trigger_oid oid) RETURN NULL::text;
CREATE FUNCTION pg_get_triggerdef(trigger_oid oid, is_pretty bool) RETURN NULL::text;
CREATE FUNCTION pg_get_partkeydef(table_oid oid) RETURN NULL::text;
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
