package dev.lockstep.storage.archive;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** An archive on a server of the S3 protocol, which must support {@code If-None-Match} in writes. */
final class S3Store implements ArchiveStore {
    private static final Duration CALL_TIMEOUT = Duration.ofMinutes(2);

    private final S3Location location;
    private final S3Client client;

    S3Store(S3Location location) throws IOException {
        this.location = location;
        // Path-style addresses and Content-MD5, unlike the SDK's defaults, work with every server.
        S3ClientBuilder builder = S3Client.builder()
                .forcePathStyle(true)
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .overrideConfiguration(configuration -> configuration.apiCallTimeout(CALL_TIMEOUT));
        Optional.ofNullable(location.parameters().get(S3Location.ENDPOINT))
                .map(URI::create)
                .ifPresent(builder::endpointOverride);
        Optional.ofNullable(location.parameters().get(S3Location.REGION))
                .map(Region::of)
                .ifPresent(builder::region);
        this.client = callService(builder::build);
    }

    /** Also returns false if the SDK has repeated a request that had succeeded. */
    @Override
    public boolean createObject(String name, byte[] bytes) throws IOException {
        try {
            // After a refusal, MinIO closes the connection without saying so, which would fail the next request on it.
            putObject(
                    name,
                    bytes,
                    PutObjectRequest.builder()
                            .ifNoneMatch("*")
                            .overrideConfiguration(request -> request.putHeader("Connection", "close")));
            return true;
        } catch (IOException failure) {
            if (failure.getCause() instanceof S3Exception refusal
                    && refusal.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
                return false;
            }
            throw failure;
        }
    }

    @Override
    public void replaceObject(String name, byte[] bytes) throws IOException {
        putObject(name, bytes, PutObjectRequest.builder());
    }

    @Override
    public Optional<byte[]> readObject(String name) throws IOException {
        return callService(() -> {
            try {
                return Optional.of(client.getObjectAsBytes(
                                request -> request.bucket(location.bucket()).key(getKey(name)))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException _) {
                return Optional.empty();
            }
        });
    }

    @Override
    public List<String> listFileNames(String directory, String afterFileName, String beforeFileName)
            throws IOException {
        String prefix = getKey(directory + "/");
        return callService(() -> client
                .listObjectsV2Paginator(request ->
                        request.bucket(location.bucket()).prefix(prefix).startAfter(prefix + afterFileName))
                .contents()
                .stream()
                .map(object -> object.key().substring(prefix.length()))
                .takeWhile(fileName -> fileName.compareTo(beforeFileName) < 0)
                .toList());
    }

    @Override
    public void deleteObject(String name) throws IOException {
        callService(() ->
                client.deleteObject(request -> request.bucket(location.bucket()).key(getKey(name))));
    }

    private void putObject(String name, byte[] bytes, PutObjectRequest.Builder request) throws IOException {
        callService(() -> client.putObject(
                request.bucket(location.bucket())
                        .key(getKey(name))
                        .contentMD5(Md5Utils.md5AsBase64(bytes))
                        .serverSideEncryption(location.parameters().get(S3Location.ENCRYPTION))
                        .ssekmsKeyId(location.parameters().get(S3Location.KMS_KEY_ID))
                        .build(),
                RequestBody.fromContentProvider(
                        ContentStreamProvider.fromByteArrayUnsafe(bytes), bytes.length, "application/octet-stream")));
    }

    private String getKey(String name) {
        return location.keyPrefix() + name;
    }

    private static <T> T callService(Supplier<T> request) throws IOException {
        try {
            return request.get();
        } catch (SdkException failure) {
            throw new IOException(failure.getMessage(), failure);
        }
    }
}
