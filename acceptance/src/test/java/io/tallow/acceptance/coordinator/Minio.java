package io.tallow.acceptance.coordinator;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallow.bench.load.ServerProcess;
import io.tallow.bench.load.SingleServer;
import io.tallow.client.Ports;
import io.tallow.client.Programs;
import io.tallow.client.TallowClient;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;

/** A real MinIO with the bucket "archive", and servers that use it. */
final class Minio implements AutoCloseable {
  static final String SECRET = "not-a-real-secret";
  private static final String KEY = "archivist";

  final String endpoint;
  final S3Client s3;
  private final Path folder;
  private final ServerProcess minio;

  /** Skips the test if the program is missing. */
  Minio(Path folder) throws IOException {
    this.folder = folder;
    assumeTrue(
        Stream.of(System.getenv("PATH").split(":", -1))
            .anyMatch(bin -> Files.isExecutable(Path.of(bin, "minio"))),
        "minio is missing: install conda-forge's minio-server");
    String address = "127.0.0.1:" + Ports.freeRange(1);
    endpoint = "http://" + address;
    var program =
        new ProcessBuilder(
            "minio",
            "server",
            "--address=" + address,
            "--certs-dir=" + folder.resolve("certs"),
            folder.resolve("s3").toString());
    program
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                KEY,
                "MINIO_ROOT_PASSWORD",
                SECRET,
                "MINIO_UPDATE",
                "off",
                "MINIO_BROWSER",
                "off"));
    var health = new TallowClient(URI.create(endpoint));
    minio =
        new ServerProcess(program, folder.resolve("minio.log"))
            .await(() -> health.get("/minio/health/cluster").status() == 200);
    s3 =
        S3Client.builder()
            .endpointOverride(URI.create(endpoint))
            .forcePathStyle(true)
            .region(Region.US_EAST_1)
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .credentialsProvider(() -> AwsBasicCredentials.create(KEY, SECRET))
            .build();
    s3.createBucket(request -> request.bucket("archive"));
  }

  @Override
  public void close() throws Exception {
    minio.close();
  }

  SingleServer start(String name, String address, String secret) throws IOException {
    List<String> environment =
        List.of(
            "env",
            "AWS_ENDPOINT_URL_S3=" + address,
            "AWS_ACCESS_KEY_ID=" + KEY,
            "AWS_SECRET_ACCESS_KEY=" + secret,
            "AWS_REGION=us-east-1",
            "AWS_EC2_METADATA_DISABLED=true",
            "AWS_SESSION_TOKEN=",
            "AWS_SHARED_CREDENTIALS_FILE=" + folder.resolve("none"),
            "AWS_CONFIG_FILE=" + folder.resolve("none"));
    return SingleServer.start(Files.createDirectory(folder.resolve(name)), environment, "");
  }

  static String tallow(SingleServer server, String... arguments) throws IOException {
    return Programs.run(
        Programs.tallow(
            Stream.concat(Stream.of(arguments), Stream.of("--url=" + server.client().url()))
                .toList()));
  }
}
