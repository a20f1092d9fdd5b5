package dev.lockstep.expression.binding;

import com.google.common.collect.Lists;
import dev.lockstep.core.DataType;
import java.util.List;
import java.util.regex.Pattern;

/** Recognizes calls that PostgreSQL has and Lockstep lacks, which are unsupported rather than undefined. */
final class MissingFunctions {
    private static final Pattern NAMES = Pattern.compile("""
            (array|jsonb?|bit|quote|regexp_split|xml|pg|range|string_to)_\\w+ | (a?(sin|cos|tan)|atan2|cot)[dh]
            | cot | factorial | min_scale | trim_scale | random | setseed | gen_random_uuid | format | encode | decode | sha\\d+
            | regexp_(match|matches|count|instr|substr) | to_(number|ascii|jsonb?|tsvector|tsquery) | normalize | unistr
            | make_(time|interval) | (clock|statement)_timestamp | timeofday | current_time | localtime | num_(non)?nulls
            | unnest | cardinality | generate_series | row_to_json | nextval | currval
            | has_\\w+_privilege | aclexplode | txid_\\w+ | inet_\\w+ | current_setting | set_config | current_timestamp | localtimestamp""", Pattern.COMMENTS);
    private static final Pattern SIGNATURES = Pattern.compile("""
            to_char\\[(REAL|DOUBLE|INTERVAL),\\ (TEXT|VARCHAR|UNKNOWN)] | age\\[(DATE|TIMESTAMP(TZ)?)]
            | make_timestamptz\\[(\\w+,\\ ){6}\\w+] | regexp_replace\\[(\\w+,\\ ){3}(SMALLINT|INTEGER).*""", Pattern.COMMENTS);

    private MissingFunctions() {}

    static boolean contains(String name, List<DataType> argumentTypes) {
        return NAMES.matcher(name).matches()
                || SIGNATURES
                        .matcher(name + Lists.transform(argumentTypes, DataType::kind))
                        .matches();
    }
}
