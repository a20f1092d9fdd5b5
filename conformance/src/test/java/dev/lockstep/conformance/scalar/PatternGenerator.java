package dev.lockstep.conformance.scalar;

import dev.lockstep.conformance.random.Choices;
import dev.lockstep.core.TypeKind;
import dev.lockstep.expression.ScalarFunction;
import java.util.List;
import java.util.Optional;

/** Generates the text arguments that have a syntax of their own: patterns, templates, fields and zones. */
record PatternGenerator(Choices choices) {
    private static final List<String> ATOMS = BoundaryValues.split(
            "a|a|b|b|c|A|.|.|é|[ab]|[^a]|[a-c1]|[À-ỹ]|[]a-]|\\d|\\w|\\S|\\W|[[:upper:]]|[^[:alpha:]\\d]|\\\\|\\n|\\x61| ");
    private static final List<String> CONSTRAINTS =
            BoundaryValues.split("^|$|\\y|\\m|\\M|\\Y|\\A|\\Z|(?=a)|(?!b+c)|(?<=a)|(?<![ab])");
    private static final List<String> QUANTIFIERS =
            BoundaryValues.split("|||||||*|+|?|*?|+?|??|{2}|{1}?|{0}|{0,2}|{1,2}?|{2,}|{1,1}?|{0,3}?");

    /** Returns the argument at {@code index} of {@code argumentCount}, unless any text serves. */
    Optional<String> generateArgument(ScalarFunction function, int index, int argumentCount, TypeKind firstKind) {
        return Optional.ofNullable(
                switch (function) {
                    case DATE_TRUNC, EXTRACT, DATE_PART ->
                        choices.pickElement(index == 0 ? BoundaryValues.FIELDS : BoundaryValues.ZONES);
                    case TIMEZONE -> choices.pickElement(BoundaryValues.ZONES);
                    case LIKE, ILIKE ->
                        index == 2 ? generateEscape() : index == 1 ? join(4, "%|%|%|_|a|b|A|\\|é") : null;
                    case REGEXP_LIKE, REGEXP_ILIKE, REGEXP_REPLACE ->
                        switch (index) {
                            case 0 -> null;
                            case 1 -> generateRegex();
                            default ->
                                function == ScalarFunction.REGEXP_REPLACE && index == 2
                                        ? "<\\1,\\2,\\3,\\&\\\\\\x>"
                                        : join(2, "g|g|g|g|i|i|c|n|p|w|x|q|z");
                        };
                    case SUBSTRING ->
                        switch (index) {
                            case 0 -> null;
                            case 1 -> argumentCount == 2 ? generateRegex() : generateSimilarPattern();
                            default -> generateEscape();
                        };
                    case SIMILAR_TO_ESCAPE -> index == 0 ? generateSimilarPattern() : generateEscape();
                    case TO_CHAR ->
                        firstKind == TypeKind.TIMESTAMP || firstKind == TypeKind.TIMESTAMPTZ
                                ? join(
                                        5,
                                        "YYYY|yyy|YY|Y|IYYY|IY|I|BC|a.d.|Q|Month|MON|mon|RM|MM|Mm|WW|W|IW|J|DDD|IDDD|DD|Day|DY|D|ID|HH24|HH12|HH|am|P.M.|MI|SS|SSSS|MS|US|FF2|TZH|TZM|OF|FM|FM|th|TH|-| |T|\"|\\|é")
                                : join(1, "FM|FM|fm")
                                        + choices.pickElement(List.of("9", "0"))
                                        + join(7, "9|9|9|9|0|,|G")
                                        + join(1, ".9|D0|.90|.099|.99|.00");
                    case TO_DATE, TO_TIMESTAMP ->
                        index == 0
                                ? choices.pickElement(
                                                BoundaryValues.split(
                                                        "2025-01-15|2025-01-153|20250115|2024/3/31|15 Jan 2025|1 january 25|  2024  10 27|-44-03-15|2025-00-00|2025-02-30|25-1|2025"))
                                        + join(1, " 02:30|T14:05:06.78| 12:00:00 AM| 1:2:3.4 -03:30| 24:00| BC|0230")
                                : choices.pickElement(
                                                BoundaryValues.split(
                                                        "YYYY-MM-DD|YYYY-MM-DD|YYYYMMDD|yyyy mm dd|DD Mon YYYY|DD Month YY|YY-MM|YYYY DDD|YYYY--MM|FMYYYYMM|Y-MM-DDth"))
                                        + join(
                                                1,
                                                " HH24:MI|\"T\"HH24:MI:SS.MS| HH:MI:SS PM| HH24:MI:SS.US TZH:TZM| BC|HH24MI");
                    default -> null;
                });
    }

    String generateSimilarPattern() {
        return BoundaryValues.concatenate(
                choices,
                5,
                List.of("%", "%", "_", "a", "b", "(a|b)", "|", "*", "+", "[a%]", "[^b]", "\\\"", "\\%", ".", "$"));
    }

    private String generateEscape() {
        return choices.pickElement(BoundaryValues.split("\\|\\||a|A|%|_|é|ab"));
    }

    private String generateRegex() {
        return choices.isChosen(10) ? join(6, "(|)|[|]|{|}|1|,|-|^|*|?|\\|a|z|:|(?i)|***=") : generateAlternation(2);
    }

    private String generateAlternation(int depth) {
        StringBuilder regex = new StringBuilder();
        for (int count = choices.pickNumber(1, 3); count > 0; count--) {
            if (choices.isChosen(10)) {
                regex.append(choices.pickElement(CONSTRAINTS));
            } else {
                regex.append(
                                depth > 0 && choices.isChosen(45)
                                        ? (choices.isChosen(80) ? "(" : "(?:") + generateAlternation(depth - 1) + ")"
                                        : choices.pickElement(ATOMS))
                        .append(choices.pickElement(QUANTIFIERS));
            }
        }
        return choices.isChosen(20) ? regex + "|" + generateAlternation(depth - 1) : regex.toString();
    }

    private String join(int maxCount, String parts) {
        return BoundaryValues.concatenate(choices, maxCount, BoundaryValues.split(parts));
    }
}
