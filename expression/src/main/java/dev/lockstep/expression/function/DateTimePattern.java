package dev.lockstep.expression.function;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableList;
import dev.lockstep.core.ErrorCode;
import dev.lockstep.core.LockstepException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The patterns of a date and time template. A template spells each in upper or in lower case. */
enum DateTimePattern {
    YEAR(4, "YYYY"),
    YEAR_WITH_COMMA(4, "Y,YYY"),
    YEAR_OF_MILLENNIUM(3, "YYY"),
    YEAR_OF_CENTURY(2, "YY"),
    YEAR_OF_DECADE(1, "Y"),
    ISO_YEAR(4, "IYYY"),
    ISO_YEAR_OF_MILLENNIUM(3, "IYY"),
    ISO_YEAR_OF_CENTURY(2, "IY"),
    ISO_YEAR_OF_DECADE(1, "I"),
    CENTURY(2, "CC"),
    ERA(0, "AD", "BC"),
    DOTTED_ERA(0, "A.D.", "B.C."),
    QUARTER(1, "Q"),
    MONTH_NAME(0, "MONTH", "Month"),
    SHORT_MONTH_NAME(0, "MON", "Mon"),
    ROMAN_MONTH(0, "RM"),
    MONTH(2, "MM"),
    WEEK_OF_YEAR(2, "WW"),
    WEEK_OF_MONTH(1, "W"),
    ISO_WEEK(2, "IW"),
    JULIAN_DAY(1, "J"),
    DAY_OF_YEAR(3, "DDD"),
    ISO_DAY_OF_YEAR(3, "IDDD"),
    DAY(2, "DD"),
    DAY_NAME(0, "DAY", "Day"),
    SHORT_DAY_NAME(0, "DY", "Dy"),
    DAY_OF_WEEK(1, "D"),
    ISO_DAY_OF_WEEK(1, "ID"),
    HOUR(2, "HH24"),
    CLOCK_HOUR(2, "HH12", "HH"),
    MERIDIEM(0, "AM", "PM"),
    DOTTED_MERIDIEM(0, "A.M.", "P.M."),
    MINUTE(2, "MI"),
    SECOND(2, "SS"),
    SECOND_OF_DAY(1, "SSSS", "SSSSS"),
    MILLISECOND(3, "MS"),
    MICROSECOND(6, "US"),
    FRACTION(6, "FF1", "FF2", "FF3", "FF4", "FF5", "FF6"),
    ZONE_ABBREVIATION(0, "TZ"),
    OFFSET(0, "OF"),
    OFFSET_HOURS(0, "TZH"),
    OFFSET_MINUTES(2, "TZM"),
    FIXED_FORMAT(0, "FX");

    private static final int MAX_SPELLING_LENGTH = 5;
    private static final Map<String, DateTimePattern> BY_SPELLING = indexBySpelling();

    private static final int MAX_CACHED_LENGTH = 100;
    private static final Cache<String, List<Token>> TOKENS_BY_TEMPLATE =
            Caffeine.newBuilder().maximumSize(1_000).executor(Runnable::run).build();

    private final int digitCount;
    private final ImmutableList<String> spellings;

    /**
     * One pattern or one literal character of a template.
     *
     * @param pattern null for a literal character
     * @param text the pattern's spelling, or the character
     * @param isUnpadded whether the pattern has the prefix FM
     * @param ordinalSuffix TH, th or empty
     */
    record Token(
            @Nullable DateTimePattern pattern,
            String text,
            boolean isQuoted,
            boolean isUnpadded,
            String ordinalSuffix) {}

    DateTimePattern(int digitCount, String... spellings) {
        this.digitCount = digitCount;
        this.spellings = ImmutableList.copyOf(spellings);
    }

    /** Returns the padded width of a number, or 0 for a pattern that does not start with a digit. */
    int getDigitCount() {
        return digitCount;
    }

    static List<Token> parseTemplate(String template) {
        TextLimits.checkTemplateLength(template);
        return template.length() > MAX_CACHED_LENGTH
                ? splitTemplate(template)
                : TOKENS_BY_TEMPLATE.get(template, _ -> List.copyOf(splitTemplate(template)));
    }

    private static List<Token> splitTemplate(String template) {
        List<Token> tokens = new ArrayList<>();
        boolean isQuoted = false;
        int index = 0;
        while (index < template.length()) {
            if (!isQuoted) {
                int tokenCount = tokens.size();
                index = parsePattern(template, index, tokens);
                if (tokens.size() > tokenCount || index == template.length()) {
                    continue;
                }
            }
            if (template.charAt(index) == '"') {
                isQuoted = !isQuoted;
                index++;
                continue;
            }
            if (template.charAt(index) == '\\'
                    && index + 1 < template.length()
                    && (isQuoted || template.charAt(index + 1) == '"')) {
                index++;
            }
            String character = Character.toString(template.codePointAt(index));
            tokens.add(new Token(null, character, isQuoted, false, ""));
            index += character.length();
        }
        return tokens;
    }

    /** Skips a prefix at {@code start}, adds the longest pattern that follows it, if any, and returns the next index. */
    private static int parsePattern(String template, int start, List<Token> tokens) {
        if (startsWithModifier(template, "TM", start)) {
            throw createUnsupportedError("TM");
        }
        boolean isUnpadded = startsWithModifier(template, "FM", start);
        int index = isUnpadded ? start + 2 : start;
        for (int end = Math.min(template.length(), index + MAX_SPELLING_LENGTH); end > index; end--) {
            String spelling = template.substring(index, end);
            DateTimePattern pattern = BY_SPELLING.get(spelling);
            if (pattern != null) {
                String suffix = startsWithModifier(template, "TH", end) ? template.substring(end, end + 2) : "";
                tokens.add(new Token(pattern, spelling, false, isUnpadded, suffix));
                return template.startsWith("SP", end) ? end + 2 : end + suffix.length();
            }
        }
        return index;
    }

    static LockstepException createUnsupportedError(String spelling) {
        return LockstepException.format(
                ErrorCode.FEATURE_NOT_SUPPORTED, "date template pattern \"%s\" is not supported", spelling);
    }

    private static boolean startsWithModifier(String template, String modifier, int index) {
        return template.startsWith(modifier, index) || template.startsWith(Ascii.toLowerCase(modifier), index);
    }

    private static Map<String, DateTimePattern> indexBySpelling() {
        Map<String, DateTimePattern> patterns = new HashMap<>();
        for (DateTimePattern pattern : values()) {
            for (String spelling : pattern.spellings) {
                patterns.put(spelling, pattern);
                patterns.put(Ascii.toLowerCase(spelling), pattern);
            }
        }
        return patterns;
    }
}
