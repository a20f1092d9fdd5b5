package dev.lockstep.cli.options;

import com.google.common.primitives.Longs;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a timestamp as a number, or as an ISO 8601 time with an offset. */
public final class TimestampConverter implements ITypeConverter<Long> {
    @Override
    public Long convert(String text) {
        Long number = Longs.tryParse(text.strip());
        try {
            return number != null
                    ? number
                    : OffsetDateTime.parse(text.strip().replace(' ', 'T'))
                            .toInstant()
                            .toEpochMilli();
        } catch (DateTimeParseException _) {
            throw new TypeConversionException(
                    "'%s' is neither a number nor a time with an offset, such as 2027-01-08T17:00:00Z".formatted(text));
        }
    }
}
