package dev.lockstep.sql.parser;

import com.google.common.collect.Sets;
import java.util.Set;

/** The keyword categories of PostgreSQL 15 that restrict where a word can be an identifier. */
public final class Keywords {
    private static final Set<String> RESERVED = splitWords("""
            all analyse analyze and any array as asc asymmetric both case cast check collate column constraint create
            current_catalog current_date current_role current_time current_timestamp current_user default deferrable
            desc distinct do else end except false fetch for foreign from grant group having in initially intersect into
            lateral leading limit localtime localtimestamp not null offset on only or order placing primary references
            returning select session_user some symmetric table then to trailing true union unique user using variadic
            when where window with""");

    private static final Set<String> FUNCTION_NAME_ONLY = splitWords("""
            authorization binary collation concurrently cross current_schema freeze full ilike inner is isnull join left
            like natural notnull outer overlaps right similar tablesample verbose""");

    private static final Set<String> COLUMN_NAME_ONLY = splitWords("""
            between bigint bit boolean char character coalesce dec decimal exists extract float greatest grouping inout
            int integer interval least national nchar none normalize nullif numeric out overlay position precision real
            row setof smallint substring time timestamp treat trim values varchar xmlattributes xmlconcat xmlelement
            xmlexists xmlforest xmlnamespaces xmlparse xmlpi xmlroot xmlserialize xmltable""");

    private Keywords() {}

    /** Returns whether {@code word} cannot name a table or column unless it is quoted. */
    static boolean isReserved(String word) {
        return RESERVED.contains(word) || FUNCTION_NAME_ONLY.contains(word);
    }

    /** Returns the words that {@code quote_ident} quotes. */
    public static Set<String> getQuotedWords() {
        return Sets.union(Sets.union(RESERVED, FUNCTION_NAME_ONLY), COLUMN_NAME_ONLY);
    }

    /** Returns whether {@code word} is reserved but can name a function, as {@code left} does. */
    static boolean isFunctionNameOnly(String word) {
        return FUNCTION_NAME_ONLY.contains(word);
    }

    static Set<String> splitWords(String words) {
        return Set.of(words.split("\\s+"));
    }
}
