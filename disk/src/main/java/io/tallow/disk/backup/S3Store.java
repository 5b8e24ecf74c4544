package io.tallow.disk.backup;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.NoSuchFileException;
import java.security.cert.CertificateException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProviderChain;
import software.amazon.awssdk.auth.credentials.EnvironmentVariableCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * The objects under one prefix of a bucket. The keys and the address come from the node's own
 * environment, so that no secret is replicated and no request chooses where they are sent.
 */
record S3Store(String bucket, String prefix) implements Store {
  private static final Pattern ADDRESS =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,62})((?:/(?!\\.\\.?(?:/|$))[^/]+)*)/*");
  private static final int ATTEMPTS = 6;
  private static final int NOT_FOUND = 404;
  private static final int PRECONDITION_FAILED = 412;
  private static final int RANGE_NOT_SATISFIABLE = 416;
  private static final int NOT_IMPLEMENTED = 501;

  /** Time-outs, a write that met another, overload, and a server that is down behind its proxy. */
  private static final Set<Integer> PASSING_STATUSES = Set.of(408, 409, 429, 500, 502, 503, 504);

  /** An upload that the network held up, cut short or damaged is answered with a 400. */
  private static final Set<String> PASSING_CODES =
      Set.of("RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch");

  private static @Nullable S3Client shared;

  static S3Store at(String address) throws IOException {
    Matcher parts = ADDRESS.matcher(address);
    if (!parts.matches()) {
      throw new IOException("it must have the form s3://BUCKET/PREFIX");
    }
    return new S3Store(parts.group(1), (parts.group(2) + "/").substring(1));
  }

  @Override
  public void create() {}

  @Override
  public void keepPrivate() {}

  @Override
  public List<String> list(String folder) throws IOException {
    String start = folder.isEmpty() ? prefix : prefix + folder + "/";
    return call(
        folder,
        s3 ->
            s3
                .listObjectsV2Paginator(
                    request -> request.bucket(bucket).prefix(start).delimiter("/"))
                .stream()
                .flatMap(page ->
                    Stream.concat(
                        page.contents().stream().map(S3Object::key),
                        page.commonPrefixes().stream().map(CommonPrefix::prefix)))
                .map(key -> key.substring(start.length()).replace("/", ""))
                .filter(name -> !name.isEmpty())
                .toList());
  }

  @Override
  public boolean isEmptyFile(String name) throws IOException {
    try {
      return call(name, s3 -> s3.headObject(request -> request.bucket(bucket).key(prefix + name)))
              .contentLength()
          == 0;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public byte[] read(String file, Parcel through) throws IOException {
    return get(file, null, through);
  }

  @Override
  public byte[] read(String file, int offset, int length, Parcel through) throws IOException {
    try {
      return get(file, "bytes=" + offset + "-" + (offset + length - 1), through);
    } catch (IOException failure) {
      if (statusOf(failure) == RANGE_NOT_SATISFIABLE) {
        return new byte[0];
      }
      throw failure;
    }
  }

  private byte[] get(String file, @Nullable String range, Parcel through) throws IOException {
    call(
        file,
        s3 ->
            s3.getObject(
                request -> request.bucket(bucket).key(prefix + file).range(range),
                (response, body) -> {
                  try {
                    through.receive(body, requireNonNullElse(response.contentLength(), 0L));
                  } catch (IOException broken) {
                    throw RetryableException.create("the response broke off", broken);
                  }
                  return response;
                }));
    return through.take();
  }

  @Override
  public void write(String file, Parcel contents) throws IOException {
    put(file, contents, null);
  }

  @Override
  public void writeAgreed(String file, byte[] bytes) throws IOException {
    try {
      put(file, Parcel.of(bytes), "*");
    } catch (IOException failure) {
      int status = statusOf(failure);
      if (status == NOT_IMPLEMENTED) {
        write(file, bytes);
      } else if (status != PRECONDITION_FAILED) {
        throw failure;
      }
    }
  }

  private void put(String file, Parcel contents, @Nullable String ifNoneMatch) throws IOException {
    // The server checks the digest, so what it has stored is what was sent.
    String digest = Md5Utils.md5AsBase64(contents.loaded());
    RequestBody body =
        RequestBody.fromContentProvider(
            contents::open, contents.loaded().length, "application/octet-stream");
    call(
        file,
        s3 ->
            s3.putObject(
                request ->
                    request
                        .bucket(bucket)
                        .key(prefix + file)
                        .contentMD5(digest)
                        .ifNoneMatch(ifNoneMatch),
                body));
  }

  @Override
  public void deleteFile(String file) throws IOException {
    try {
      call(file, s3 -> s3.deleteObject(request -> request.bucket(bucket).key(prefix + file)));
    } catch (NoSuchFileException _) {
      // Amazon confirms the deletion of a missing key, but other servers answer 404.
    } catch (IOException failure) {
      if (statusOf(failure) != NOT_FOUND || failure.getCause() instanceof NoSuchBucketException) {
        throw failure;
      }
    }
  }

  @Override
  public void deleteFolder(String folder) throws IOException {
    List<S3Object> objects =
        call(
            folder,
            s3 ->
                s3
                    .listObjectsV2Paginator(
                        request -> request.bucket(bucket).prefix(prefix + folder + "/"))
                    .contents()
                    .stream()
                    .toList());
    for (S3Object object : objects) {
      deleteFile(object.key().substring(prefix.length()));
    }
  }

  private <T> T call(String file, Function<S3Client, T> request) throws IOException {
    try {
      return request.apply(client());
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(file);
    } catch (S3Exception refused) {
      String reason =
          requireNonNullElse(refused.awsErrorDetails().errorMessage(), "no reason was given");
      String message =
          "the server answered "
              + refused.statusCode()
              + ": "
              + reason
              + " ("
              + prefix
              + file
              + ")";
      throw PASSING_STATUSES.contains(refused.statusCode())
              || PASSING_CODES.contains(String.valueOf(refused.awsErrorDetails().errorCode()))
          ? new AwayException(message, refused)
          : new IOException(message, refused);
    } catch (SdkException | IllegalArgumentException | UncheckedIOException failure) {
      if (isCausedBy(failure, Parcel.RecalledException.class)) {
        throw new Parcel.RecalledException();
      }
      String message =
          requireNonNullElse(endpoint(), "S3") + " cannot be used: " + failure.getMessage();
      throw isCausedBy(failure, IOException.class)
              && !isCausedBy(failure, CertificateException.class)
          ? new AwayException(message, failure)
          : new IOException(message, failure);
    }
  }

  private static int statusOf(IOException failure) {
    return failure.getCause() instanceof S3Exception refused ? refused.statusCode() : 0;
  }

  private static boolean isCausedBy(@Nullable Throwable failure, Class<? extends Throwable> type) {
    return failure != null && (type.isInstance(failure) || isCausedBy(failure.getCause(), type));
  }

  private static synchronized S3Client client() throws IOException {
    if (shared != null) {
      return shared;
    }
    var keys =
        AwsCredentialsProviderChain.of(
            EnvironmentVariableCredentialsProvider.create(), ProfileCredentialsProvider.create());
    try {
      keys.resolveCredentials();
    } catch (SdkException missing) {
      throw new IOException(
          "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY for every coordinator and storage node",
          missing);
    }
    String endpoint = endpoint();
    shared =
        S3Client.builder()
            .credentialsProvider(keys)
            .defaultsMode(DefaultsMode.STANDARD)
            .region(
                Region.of(
                    requireNonNullElse(setting("AWS_REGION", "AWS_DEFAULT_REGION"), "us-east-1")))
            .endpointOverride(endpoint == null ? null : URI.create(endpoint))
            .forcePathStyle(endpoint != null)
            // Many servers other than Amazon's lack the newer checksums.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .httpClientBuilder(
                UrlConnectionHttpClient.builder()
                    .connectionTimeout(Duration.ofSeconds(3))
                    // On a slow link, buffers hold an upload long after its last byte was written.
                    .socketTimeout(Duration.ofMinutes(2)))
            .overrideConfiguration(all ->
                all.retryStrategy(
                    AwsRetryStrategy.standardRetryStrategy().toBuilder()
                        .maxAttempts(ATTEMPTS)
                        .build()))
            .build();
    return shared;
  }

  private static @Nullable String endpoint() {
    return setting("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL");
  }

  private static @Nullable String setting(String... names) {
    return Stream.of(names)
        .map(System::getenv)
        .filter(value -> value != null && !value.isEmpty())
        .findFirst()
        .orElse(null);
  }
}
