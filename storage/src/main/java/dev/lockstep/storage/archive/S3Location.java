package dev.lockstep.storage.archive;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import java.io.IOException;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;
import java.util.Map;

/** A key prefix in an S3 bucket. Credentials, and the settings that {@code parameters} lacks, come from the AWS SDK's usual sources. */
record S3Location(String bucket, String keyPrefix, Map<String, String> parameters, String uri)
        implements ArchiveLocation {
    static final String SCHEME_PREFIX = "s3://";
    static final String ENDPOINT = "endpoint";
    static final String REGION = "region";
    static final String ENCRYPTION = "encryption";
    static final String KMS_KEY_ID = "kms_key_id";

    private static final List<String> PARAMETER_NAMES = List.of(ENDPOINT, REGION, ENCRYPTION, KMS_KEY_ID);
    private static final List<String> ENCRYPTION_VALUES = List.of("AES256", "aws:kms", "aws:kms:dsse");

    /** No message repeats {@code text}, in which a user may have put credentials. */
    static S3Location parseUri(String text) {
        URI uri;
        try {
            uri = new URI(text);
        } catch (URISyntaxException failure) {
            throw new IllegalArgumentException(
                    "the S3 location is malformed at index=%d: %s".formatted(failure.getIndex(), failure.getReason()));
        }
        String bucket = Strings.nullToEmpty(uri.getAuthority());
        checkArgument(
                bucket.matches("[\\w.-]+"),
                "an S3 location must be s3://BUCKET/PREFIX; credentials belong in AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY");
        Map<String, String> parameters = Splitter.on('&')
                .omitEmptyStrings()
                .withKeyValueSeparator(Splitter.on('=').limit(2))
                .split(Strings.nullToEmpty(uri.getQuery()));
        checkParameters(parameters);
        String path = CharMatcher.is('/').trimAndCollapseFrom(uri.getPath(), '/');
        return new S3Location(bucket, path.isEmpty() ? "" : path + "/", parameters, text);
    }

    @Override
    public ArchiveStore openStore() throws IOException {
        return new S3Store(this);
    }

    @Override
    public String formatLocation() {
        return uri;
    }

    @Override
    public String toString() {
        return CharMatcher.is('/').trimTrailingFrom(SCHEME_PREFIX + bucket + "/" + keyPrefix);
    }

    private static void checkParameters(Map<String, String> parameters) {
        for (String name : parameters.keySet()) {
            checkArgument(
                    PARAMETER_NAMES.contains(name),
                    "parameter=%s of an S3 location is not one of %s",
                    name,
                    PARAMETER_NAMES);
        }
        String encryption = parameters.getOrDefault(ENCRYPTION, "AES256");
        checkArgument(
                ENCRYPTION_VALUES.contains(encryption),
                "encryption=%s is not one of %s",
                encryption,
                ENCRYPTION_VALUES);
        checkArgument(
                !parameters.containsKey(KMS_KEY_ID) || encryption.startsWith("aws:kms"),
                "kms_key_id requires encryption=aws:kms");
        String endpoint = parameters.get(ENDPOINT);
        checkArgument(
                endpoint == null || endpoint.matches("https?://[^@]+"),
                "endpoint must be http://HOST:PORT or https://HOST:PORT");
    }
}
