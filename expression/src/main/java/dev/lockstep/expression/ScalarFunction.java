package dev.lockstep.expression;

import com.google.common.collect.ImmutableList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * The functions and operators of a {@link Expression.Call}. SQL reaches each one by the listed names; those without a
 * name are for the binder and the optimizer. Stored plans hold the constants' names, so never rename one.
 */
public enum ScalarFunction {
    NOT,
    IS_NULL,
    /** Compares words. The binder normalizes the operands, so they can serve as hash keys as they are. */
    EQUAL("="),
    NOT_EQUAL("<>", "!="),
    /** {@link #EQUAL} that treats NULL as an ordinary value. */
    IS_NOT_DISTINCT_FROM,
    LESS("<"),
    LESS_OR_EQUAL("<="),
    GREATER(">"),
    GREATER_OR_EQUAL(">="),
    GREATEST("greatest"),
    LEAST("least"),
    /** Maps values that SQL considers equal, such as 1.0 and 1.00, to one word of the same type. */
    NORMALIZE,
    /** Maps a value of any type to an integer below 256 that depends only on its content. */
    HASH_BUCKET,

    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("/"),
    MODULO("%", "mod"),
    NEGATE,
    ABS("abs", "@"),
    SIGN("sign"),
    ROUND("round"),
    TRUNC("trunc"),
    CEIL("ceil", "ceiling"),
    FLOOR("floor"),
    DIV("div"),
    GCD("gcd"),
    LCM("lcm"),
    SCALE("scale"),
    POWER("^", "power", "pow"),
    SQRT("sqrt", "|/"),
    CBRT("cbrt", "||/"),
    EXP("exp"),
    LN("ln"),
    LOG("log", "log10"),
    PI("pi"),
    SIN("sin"),
    COS("cos"),
    TAN("tan"),
    ASIN("asin"),
    ACOS("acos"),
    ATAN("atan"),
    ATAN2("atan2"),
    DEGREES("degrees"),
    RADIANS("radians"),
    WIDTH_BUCKET("width_bucket"),
    BIT_AND("&"),
    BIT_OR("|"),
    BIT_XOR("#"),
    BIT_NOT,
    SHIFT_LEFT("<<"),
    SHIFT_RIGHT(">>"),

    CONCATENATE("||"),
    LENGTH("length", "char_length", "character_length"),
    OCTET_LENGTH("octet_length"),
    LOWER("lower"),
    UPPER("upper"),
    INITCAP("initcap"),
    SUBSTRING("substring", "substr"),
    LEFT("left"),
    RIGHT("right"),
    /** Takes the text first and the substring second. */
    STRPOS("strpos", "position"),
    BTRIM("btrim"),
    LTRIM("ltrim"),
    RTRIM("rtrim"),
    LPAD("lpad"),
    RPAD("rpad"),
    REPLACE("replace"),
    TRANSLATE("translate"),
    OVERLAY("overlay"),
    REPEAT("repeat"),
    REVERSE("reverse"),
    SPLIT_PART("split_part"),
    STARTS_WITH("starts_with", "^@"),
    ASCII("ascii"),
    CHR("chr"),
    MD5("md5"),
    TO_HEX("to_hex"),
    /** Takes the text, the pattern and optionally the escape character. */
    LIKE("~~", "like"),
    ILIKE("~~*"),
    REGEXP_LIKE("~", "regexp_like"),
    REGEXP_ILIKE("~*"),
    REGEXP_REPLACE("regexp_replace"),
    /** Translates the pattern of SIMILAR TO to a regular expression. */
    SIMILAR_TO_ESCAPE("similar_to_escape"),

    DATE_TRUNC("date_trunc"),
    DATE_BIN("date_bin"),
    /** Takes the field name as text, and the source. */
    EXTRACT("extract"),
    DATE_PART("date_part"),
    AGE("age"),
    MAKE_DATE("make_date"),
    MAKE_TIMESTAMP("make_timestamp"),
    MAKE_TIMESTAMPTZ("make_timestamptz"),
    ISFINITE("isfinite"),
    JUSTIFY_HOURS("justify_hours"),
    JUSTIFY_DAYS("justify_days"),
    JUSTIFY_INTERVAL("justify_interval"),
    TO_CHAR("to_char"),
    TO_DATE("to_date"),
    TO_TIMESTAMP("to_timestamp"),
    /** {@code source AT TIME ZONE zone}; takes the zone first. */
    TIMEZONE("timezone"),
    PARSE_IN_ZONE,
    FORMAT_IN_ZONE,
    /** The text operand of a cast to a number or boolean; fails if {@code TextInput.hasValidCharacters} is false. */
    CHECK_INPUT,
    /** The same for a cast to a date, timestamp or interval, which has another error code and applies {@code TextInput.normalizeDateSpelling}. */
    CHECK_DATETIME_INPUT,
    /** The same for a cast to a date or timestamp, which also fails where {@code TextInput.checkDateSpelling} does. */
    CHECK_DATE_INPUT,
    /** A further check for a cast to a timestamp, which fails where {@code TextInput.checkTimeSeparator} does. */
    CHECK_TIME_INPUT,
    /** Takes a number with a static scale, and the scale that the result has. */
    WITH_SCALE,
    /** A square root with the scale of its operand, as in a standard deviation. */
    SQRT_AT_SCALE,
    /** The shortest numeric that identifies a double, or 0 if the double is not finite. */
    SHORTEST_DECIMAL,

    // The steps of operations on arrays; see ArrayFunctions.
    QUOTE_ELEMENT,
    ELEMENT_COUNT,
    ELEMENT_AT,
    HAS_ELEMENT,
    JOIN_ELEMENTS,
    CONCATENATE_ARRAYS,
    REMOVE_ELEMENT,
    ELEMENT_POSITION,
    SPLIT_ELEMENTS,

    // The steps that solve a comparison for now(); see ClockBounds.
    BOUND_FROM_DATE,
    BOUND_AT_DISTANCE,
    SHIFT_BOUND,
    INVERT_MONTH_SHIFT,
    INVERT_TRUNCATION,
    INVERT_TO_LOCAL,
    INVERT_TO_UTC,
    /** Whether the operand is an error. Unlike any function of SQL, it does not pass that error on. */
    IS_ERROR,
    /** A function as release 0.1.0 computed it; see {@code ReleasedFunctions}. */
    RELEASED;

    private static final Map<String, ScalarFunction> BY_SQL_NAME = indexBySqlName();

    private final ImmutableList<String> sqlNames;

    ScalarFunction(String... sqlNames) {
        this.sqlNames = ImmutableList.copyOf(sqlNames);
    }

    /** Finds the function with a lower-case name or operator symbol. */
    public static Optional<ScalarFunction> findBySqlName(String sqlName) {
        return Optional.ofNullable(BY_SQL_NAME.get(sqlName));
    }

    /** Returns the names and symbols by which SQL reaches this function. */
    public List<String> getSqlNames() {
        return sqlNames;
    }

    /** Returns the name or symbol for messages and plans. */
    public String getDisplayName() {
        return sqlNames.isEmpty() ? name().toLowerCase(Locale.ROOT) : sqlNames.getFirst();
    }

    /** Returns whether SQL writes this function as a symbol between its operands. */
    public boolean isOperator() {
        return !Character.isLetter(getDisplayName().charAt(0));
    }

    /** Returns whether this is one of the four comparisons that test the order of their operands. */
    public boolean isOrderComparison() {
        return isComparison() && this != EQUAL && this != NOT_EQUAL;
    }

    /** Returns the comparison that is false exactly when this one is true. */
    public ScalarFunction negateComparison() {
        return switch (this) {
            case EQUAL -> NOT_EQUAL;
            case NOT_EQUAL -> EQUAL;
            case LESS -> GREATER_OR_EQUAL;
            case LESS_OR_EQUAL -> GREATER;
            case GREATER -> LESS_OR_EQUAL;
            case GREATER_OR_EQUAL -> LESS;
            default -> throw new IllegalStateException("function=" + this + " is not a comparison");
        };
    }

    /** Returns the comparison that gives the same result with the operands exchanged. */
    public ScalarFunction swapOperands() {
        return switch (this) {
            case LESS -> GREATER;
            case LESS_OR_EQUAL -> GREATER_OR_EQUAL;
            case GREATER -> LESS;
            case GREATER_OR_EQUAL -> LESS_OR_EQUAL;
            default -> this;
        };
    }

    /** Returns whether this is one of the six binary comparisons. */
    public boolean isComparison() {
        return switch (this) {
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> true;
            default -> false;
        };
    }

    private static Map<String, ScalarFunction> indexBySqlName() {
        Map<String, ScalarFunction> functions = new HashMap<>();
        for (ScalarFunction function : values()) {
            function.sqlNames.forEach(sqlName -> functions.put(sqlName, function));
        }
        return functions;
    }
}
