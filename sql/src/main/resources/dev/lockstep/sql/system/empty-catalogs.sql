-- PostgreSQL 15's catalogs of the kinds of objects that Lockstep does not have.

CREATE TABLE pg_catalog.pg_aggregate (aggfnoid oid, aggkind text, aggnumdirectargs int2, aggtransfn oid,
    aggfinalfn oid, aggcombinefn oid, aggserialfn oid, aggdeserialfn oid, aggmtransfn oid,
    aggminvtransfn oid, aggmfinalfn oid, aggfinalextra bool, aggmfinalextra bool, aggfinalmodify text,
    aggmfinalmodify text, aggsortop oid, aggtranstype oid, aggtransspace int4, aggmtranstype oid, aggmtransspace int4,
    agginitval text, aggminitval text, tableoid oid);
CREATE TABLE pg_catalog.pg_amop (oid oid, amopfamily oid, amoplefttype oid, amoprighttype oid, amopstrategy int2,
    amoppurpose text, amopopr oid, amopmethod oid, amopsortfamily oid, tableoid oid);
CREATE TABLE pg_catalog.pg_amproc (oid oid, amprocfamily oid, amproclefttype oid, amprocrighttype oid, amprocnum int2,
    amproc oid, tableoid oid);
CREATE TABLE pg_catalog.pg_auth_members (roleid oid, member oid, grantor oid, admin_option bool, tableoid oid);
CREATE TABLE pg_catalog.pg_cast (oid oid, castsource oid, casttarget oid, castfunc oid, castcontext text, castmethod text,
    tableoid oid);
CREATE TABLE pg_catalog.pg_conversion (oid oid, conname text, connamespace oid, conowner oid, conforencoding int4,
    contoencoding int4, conproc oid, condefault bool, tableoid oid);
CREATE TABLE pg_catalog.pg_db_role_setting (setdatabase oid, setrole oid, setconfig text[], tableoid oid);
CREATE TABLE pg_catalog.pg_default_acl (oid oid, defaclrole oid, defaclnamespace oid, defaclobjtype text, defaclacl text[],
    tableoid oid);
CREATE TABLE pg_catalog.pg_enum (oid oid, enumtypid oid, enumsortorder float4, enumlabel text, tableoid oid);
CREATE TABLE pg_catalog.pg_event_trigger (oid oid, evtname text, evtevent text, evtowner oid, evtfoid oid, evtenabled text,
    evttags text[], tableoid oid);
CREATE TABLE pg_catalog.pg_extension (oid oid, extname text, extowner oid, extnamespace oid, extrelocatable bool,
    extversion text, extconfig oid[], extcondition text[], tableoid oid);
CREATE TABLE pg_catalog.pg_foreign_data_wrapper (oid oid, fdwname text, fdwowner oid, fdwhandler oid, fdwvalidator oid,
    fdwacl text[], fdwoptions text[], tableoid oid);
CREATE TABLE pg_catalog.pg_foreign_server (oid oid, srvname text, srvowner oid, srvfdw oid, srvtype text, srvversion text,
    srvacl text[], srvoptions text[], tableoid oid);
CREATE TABLE pg_catalog.pg_foreign_table (ftrelid oid, ftserver oid, ftoptions text[], tableoid oid);
CREATE TABLE pg_catalog.pg_inherits (inhrelid oid, inhparent oid, inhseqno int4, inhdetachpending bool, tableoid oid);
CREATE TABLE pg_catalog.pg_init_privs (objoid oid, classoid oid, objsubid int4, privtype text, initprivs text[],
    tableoid oid);
CREATE TABLE pg_catalog.pg_language (oid oid, lanname text, lanowner oid, lanispl bool, lanpltrusted bool,
    lanplcallfoid oid, laninline oid, lanvalidator oid, lanacl text[], tableoid oid);
CREATE TABLE pg_catalog.pg_largeobject_metadata (oid oid, lomowner oid, lomacl text[], tableoid oid);
CREATE TABLE pg_catalog.pg_opclass (oid oid, opcmethod oid, opcname text, opcnamespace oid, opcowner oid, opcfamily oid,
    opcintype oid, opcdefault bool, opckeytype oid, tableoid oid);
CREATE TABLE pg_catalog.pg_operator (oid oid, oprname text, oprnamespace oid, oprowner oid, oprkind text, oprcanmerge bool,
    oprcanhash bool, oprleft oid, oprright oid, oprresult oid, oprcom oid, oprnegate oid, oprcode oid, oprrest oid,
    oprjoin oid, tableoid oid);
CREATE TABLE pg_catalog.pg_opfamily (oid oid, opfmethod oid, opfname text, opfnamespace oid, opfowner oid, tableoid oid);
CREATE TABLE pg_catalog.pg_parameter_acl (oid oid, parname text, paracl text[], tableoid oid);
CREATE TABLE pg_catalog.pg_partitioned_table (partrelid oid, partstrat text, partnatts int2, partdefid oid,
    partattrs int2vector, partclass oidvector, partcollation oidvector, partexprs text, tableoid oid);
CREATE TABLE pg_catalog.pg_policy (oid oid, polname text, polrelid oid, polcmd text, polpermissive bool, polroles oid[],
    polqual text, polwithcheck text, tableoid oid);
CREATE TABLE pg_catalog.pg_proc (oid oid, proname text, pronamespace oid, proowner oid, prolang oid, procost float4,
    prorows float4, provariadic oid, prosupport oid, prokind text, prosecdef bool, proleakproof bool, proisstrict bool,
    proretset bool, provolatile text, proparallel text, pronargs int2, pronargdefaults int2, prorettype oid,
    proargtypes oidvector, proallargtypes oid[], proargmodes text[], proargnames text[], proargdefaults text, protrftypes oid[],
    prosrc text, probin text, prosqlbody text, proconfig text[], proacl text[], tableoid oid);
CREATE TABLE pg_catalog.pg_publication (oid oid, pubname text, pubowner oid, puballtables bool, pubinsert bool,
    pubupdate bool, pubdelete bool, pubtruncate bool, pubviaroot bool, tableoid oid);
CREATE TABLE pg_catalog.pg_publication_namespace (oid oid, pnpubid oid, pnnspid oid, tableoid oid);
CREATE TABLE pg_catalog.pg_publication_rel (oid oid, prpubid oid, prrelid oid, prqual text, prattrs int2vector,
    tableoid oid);
CREATE TABLE pg_catalog.pg_range (rngtypid oid, rngsubtype oid, rngmultitypid oid, rngcollation oid, rngsubopc oid,
    rngcanonical oid, rngsubdiff oid, tableoid oid);
CREATE TABLE pg_catalog.pg_seclabel (objoid oid, classoid oid, objsubid int4, provider text, label text, tableoid oid);
CREATE TABLE pg_catalog.pg_seclabels (objoid oid, classoid oid, objsubid int4, objtype text, objnamespace oid, objname text,
    provider text, label text);
CREATE TABLE pg_catalog.pg_sequence (seqrelid oid, seqtypid oid, seqstart int8, seqincrement int8, seqmax int8, seqmin int8,
    seqcache int8, seqcycle bool, tableoid oid);
CREATE TABLE pg_catalog.pg_sequences (schemaname text, sequencename text, sequenceowner text, data_type text,
    start_value int8, min_value int8, max_value int8, increment_by int8, cycle bool, cache_size int8, last_value int8);
CREATE TABLE pg_catalog.pg_shdepend (dbid oid, classid oid, objid oid, objsubid int4, refclassid oid, refobjid oid,
    deptype text, tableoid oid);
CREATE TABLE pg_catalog.pg_shdescription (objoid oid, classoid oid, description text, tableoid oid);
CREATE TABLE pg_catalog.pg_shseclabel (objoid oid, classoid oid, provider text, label text, tableoid oid);
CREATE TABLE pg_catalog.pg_statistic_ext (oid oid, stxrelid oid, stxname text, stxnamespace oid, stxowner oid,
    stxstattarget int4, stxkeys int2vector, stxkind text[], stxexprs text, tableoid oid);
CREATE TABLE pg_catalog.pg_stats (schemaname text, tablename text, attname text, inherited bool, null_frac float4,
    avg_width int4, n_distinct float4, most_common_vals text, most_common_freqs float4[], histogram_bounds text,
    correlation float4, most_common_elems text, most_common_elem_freqs float4[], elem_count_histogram float4[]);
CREATE TABLE pg_catalog.pg_subscription (oid oid, subdbid oid, subskiplsn text, subname text, subowner oid, subenabled bool,
    subbinary bool, substream bool, subtwophasestate text, subdisableonerr bool, subconninfo text, subslotname text,
    subsynccommit text, subpublications text[], tableoid oid);
CREATE TABLE pg_catalog.pg_subscription_rel (srsubid oid, srrelid oid, srsubstate text, srsublsn text, tableoid oid);
CREATE TABLE pg_catalog.pg_transform (oid oid, trftype oid, trflang oid, trffromsql oid, trftosql oid,
    tableoid oid);
CREATE TABLE pg_catalog.pg_trigger (oid oid, tgrelid oid, tgparentid oid, tgname text, tgfoid oid, tgtype int2,
    tgenabled text, tgisinternal bool, tgconstrrelid oid, tgconstrindid oid, tgconstraint oid, tgdeferrable bool,
    tginitdeferred bool, tgnargs int2, tgattr int2vector, tgargs text, tgqual text, tgoldtable text, tgnewtable text,
    tableoid oid);
CREATE TABLE pg_catalog.pg_ts_config (oid oid, cfgname text, cfgnamespace oid, cfgowner oid, cfgparser oid, tableoid oid);
CREATE TABLE pg_catalog.pg_ts_config_map (mapcfg oid, maptokentype int4, mapseqno int4, mapdict oid, tableoid oid);
CREATE TABLE pg_catalog.pg_ts_dict (oid oid, dictname text, dictnamespace oid, dictowner oid, dicttemplate oid,
    dictinitoption text, tableoid oid);
CREATE TABLE pg_catalog.pg_ts_parser (oid oid, prsname text, prsnamespace oid, prsstart oid, prstoken oid,
    prsend oid, prsheadline oid, prslextype oid, tableoid oid);
CREATE TABLE pg_catalog.pg_ts_template (oid oid, tmplname text, tmplnamespace oid, tmplinit oid, tmpllexize oid,
    tableoid oid);
CREATE TABLE pg_catalog.pg_user_mapping (oid oid, umuser oid, umserver oid, umoptions text[], tableoid oid);
CREATE TABLE pg_catalog.pg_user_mappings (umid oid, srvid oid, srvname text, umuser oid, usename text, umoptions text[]);

CREATE TABLE information_schema.attributes (udt_catalog text, udt_schema text, udt_name text, attribute_name text,
    ordinal_position int4, attribute_default text, is_nullable text, data_type text, character_maximum_length int4,
    character_octet_length int4, character_set_catalog text, character_set_schema text, character_set_name text,
    collation_catalog text, collation_schema text, collation_name text, numeric_precision int4,
    numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, interval_type text, interval_precision int4,
    attribute_udt_catalog text, attribute_udt_schema text, attribute_udt_name text, scope_catalog text, scope_schema text,
    scope_name text, maximum_cardinality int4, dtd_identifier text, is_derived_reference_attribute text);
CREATE TABLE information_schema.check_constraints (constraint_catalog text, constraint_schema text, constraint_name text,
    check_clause text);
CREATE TABLE information_schema.domain_constraints (constraint_catalog text, constraint_schema text, constraint_name text,
    domain_catalog text, domain_schema text, domain_name text, is_deferrable text, initially_deferred text);
CREATE TABLE information_schema.domains (domain_catalog text, domain_schema text, domain_name text, data_type text,
    character_maximum_length int4, character_octet_length int4, character_set_catalog text, character_set_schema text,
    character_set_name text, collation_catalog text, collation_schema text, collation_name text, numeric_precision int4,
    numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, interval_type text, interval_precision int4,
    domain_default text, udt_catalog text, udt_schema text, udt_name text, scope_catalog text, scope_schema text,
    scope_name text, maximum_cardinality int4, dtd_identifier text);
CREATE TABLE information_schema.parameters (specific_catalog text, specific_schema text, specific_name text,
    ordinal_position int4, parameter_mode text, is_result text, as_locator text, parameter_name text, data_type text,
    character_maximum_length int4, character_octet_length int4, character_set_catalog text, character_set_schema text,
    character_set_name text, collation_catalog text, collation_schema text, collation_name text, numeric_precision int4,
    numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, interval_type text, interval_precision int4,
    udt_catalog text, udt_schema text, udt_name text, scope_catalog text, scope_schema text, scope_name text,
    maximum_cardinality int4, dtd_identifier text, parameter_default text);
CREATE TABLE information_schema.referential_constraints (constraint_catalog text, constraint_schema text,
    constraint_name text, unique_constraint_catalog text, unique_constraint_schema text, unique_constraint_name text,
    match_option text, update_rule text, delete_rule text);
CREATE TABLE information_schema.routines (specific_catalog text, specific_schema text, specific_name text,
    routine_catalog text, routine_schema text, routine_name text, routine_type text, module_catalog text,
    module_schema text, module_name text, udt_catalog text, udt_schema text, udt_name text, data_type text,
    character_maximum_length int4, character_octet_length int4, character_set_catalog text, character_set_schema text,
    character_set_name text, collation_catalog text, collation_schema text, collation_name text, numeric_precision int4,
    numeric_precision_radix int4, numeric_scale int4, datetime_precision int4, interval_type text, interval_precision int4,
    type_udt_catalog text, type_udt_schema text, type_udt_name text, scope_catalog text, scope_schema text, scope_name text,
    maximum_cardinality int4, dtd_identifier text, routine_body text, routine_definition text, external_name text,
    external_language text, parameter_style text, is_deterministic text, sql_data_access text, is_null_call text,
    sql_path text, schema_level_routine text, max_dynamic_result_sets int4, is_user_defined_cast text,
    is_implicitly_invocable text, security_type text, to_sql_specific_catalog text, to_sql_specific_schema text,
    to_sql_specific_name text, as_locator text, created text, last_altered text, new_savepoint_level text,
    is_udt_dependent text, result_cast_from_data_type text, result_cast_as_locator text, result_cast_char_max_length int4,
    result_cast_char_octet_length int4, result_cast_char_set_catalog text, result_cast_char_set_schema text,
    result_cast_char_set_name text, result_cast_collation_catalog text, result_cast_collation_schema text,
    result_cast_collation_name text, result_cast_numeric_precision int4, result_cast_numeric_precision_radix int4,
    result_cast_numeric_scale int4, result_cast_datetime_precision int4, result_cast_interval_type text,
    result_cast_interval_precision int4, result_cast_type_udt_catalog text, result_cast_type_udt_schema text,
    result_cast_type_udt_name text, result_cast_scope_catalog text, result_cast_scope_schema text,
    result_cast_scope_name text, result_cast_maximum_cardinality int4, result_cast_dtd_identifier text);
CREATE TABLE information_schema.sequences (sequence_catalog text, sequence_schema text, sequence_name text, data_type text,
    numeric_precision int4, numeric_precision_radix int4, numeric_scale int4, start_value text, minimum_value text,
    maximum_value text, increment text, cycle_option text);
CREATE TABLE information_schema.triggers (trigger_catalog text, trigger_schema text, trigger_name text,
    event_manipulation text, event_object_catalog text, event_object_schema text, event_object_table text,
    action_order int4, action_condition text, action_statement text, action_orientation text, action_timing text,
    action_reference_old_table text, action_reference_new_table text, action_reference_old_row text,
    action_reference_new_row text, created text);
