package dev.lockstep.backup;

import com.google.common.base.CharMatcher;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.function.Supplier;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;

/** Objects in S3-compatible storage. The endpoint, region and credentials come from the usual AWS settings. */
final class S3Store implements ObjectStore {
    private final S3Client client;
    private final String bucket;
    private final String keyPrefix;

    S3Store(URI location) throws IOException {
        String path = CharMatcher.is('/').trimFrom(location.getPath());
        bucket = location.getAuthority();
        keyPrefix = path.isEmpty() ? "" : path + "/";
        // Both settings suit every server. The objects have checksums of their own.
        client = callService(() -> S3Client.builder()
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .build());
    }

    @Override
    public void writeObject(String name, byte[] bytes) throws IOException {
        callService(() -> client.putObject(
                request -> request.bucket(bucket).key(keyPrefix + name), RequestBody.fromBytes(bytes)));
    }

    @Override
    public byte[] readObject(String name) throws IOException {
        return callService(
                () -> client.getObjectAsBytes(request -> request.bucket(bucket).key(keyPrefix + name))
                        .asByteArrayUnsafe());
    }

    @Override
    public List<String> listNames(String prefix) throws IOException {
        return callService(() ->
                client
                        .listObjectsV2Paginator(
                                request -> request.bucket(bucket).prefix(keyPrefix + prefix))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(keyPrefix.length()))
                        .toList());
    }

    @Override
    public void deleteObject(String name) throws IOException {
        callService(() -> client.deleteObject(request -> request.bucket(bucket).key(keyPrefix + name)));
    }

    private <T> T callService(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException failure) {
            throw new IOException("bucket=%s: %s".formatted(bucket, failure.getMessage()), failure);
        }
    }
}
