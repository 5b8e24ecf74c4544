package io.tallow.cli.warmstart;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLEngine;

/**
 * A program for {@link WarmStartTest}. It keeps all that a real one might keep from its training.
 */
@SuppressWarnings("restricted")
public final class Sample {
  private static final int WIPE_ON_FORK = 18;

  private static final Random RANDOM = new Random();
  private static final SplittableRandom SPLITTABLE = new SplittableRandom();
  private static final SecureRandom SECURE = new SecureRandom();
  private static final Map<String, SecureRandom> SEEDED = new LinkedHashMap<>();
  private static final List<Object> KEPT = new ArrayList<>();
  private static final ScheduledExecutorService OTHER_THREAD =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  private static MemorySegment forkPage = MemorySegment.NULL;
  private static MemorySegment largeBlock = MemorySegment.NULL;
  private static long trainedAt;
  private static boolean isTrained;

  private Sample() {}

  public static void main(String[] arguments) throws Throwable {
    switch (arguments[0]) {
      case "train" -> train();
      case "leave-open" -> KEPT.add(FileChannel.open(Path.of(arguments[1])));
      case "crash" -> crashIfTrained(Path.of(arguments[1]), arguments[2]);
      case "churn" -> churn();
      default -> {}
    }
    System.out.println("trained=" + isTrained);
    System.out.println(
        "arguments=" + HexFormat.of().formatHex(String.join(" ", arguments).getBytes(UTF_8)));
    System.out.println("variable=" + System.getenv("SAMPLE"));
    System.out.println("pid=" + ProcessHandle.current().pid());
    System.out.println("started=" + ManagementFactory.getRuntimeMXBean().getStartTime());
    System.out.println("elapsed=" + (System.nanoTime() - trainedAt));
    System.out.println("forkPage=" + (isTrained ? forkPage.get(JAVA_LONG, 0) : 0));
    draw().forEach((name, value) -> System.out.println("drawn " + name + "=" + value));
  }

  private static void train() throws Throwable {
    // As BoringSSL does, to learn that it runs in another process.
    forkPage =
        ((MemorySegment)
                function(
                        "mmap", ADDRESS, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT,
                        JAVA_LONG)
                    .invoke(0L, 4096L, 3, 0x22, -1, 0L))
            .reinterpret(4096);
    function("madvise", JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT)
        .invoke(forkPage, 4096L, WIPE_ON_FORK);
    forkPage.set(JAVA_LONG, 0, 1);
    largeBlock =
        ((MemorySegment) function("malloc", ADDRESS, JAVA_LONG).invoke(40L << 20))
            .reinterpret(40L << 20);
    largeBlock.fill((byte) 7);
    var _ = OTHER_THREAD.scheduleAtFixedRate(() -> {}, 0, 20, TimeUnit.MILLISECONDS);
    trainedAt = System.nanoTime();
    isTrained = true;
  }

  private static Map<String, Object> draw() throws Throwable {
    Map<String, Object> drawn = new LinkedHashMap<>();
    drawn.put("kept Random", RANDOM.nextLong());
    drawn.put("kept SplittableRandom", SPLITTABLE.nextLong());
    drawn.put("kept SecureRandom", SECURE.nextLong());
    for (String algorithm : List.of("DRBG", "SHA1PRNG")) {
      SEEDED.putIfAbsent(algorithm, SecureRandom.getInstance(algorithm));
      drawn.put("kept " + algorithm, SEEDED.getOrDefault(algorithm, SECURE).nextLong());
    }
    drawn.put("new Random", new Random().nextLong());
    drawn.put("new SplittableRandom", new SplittableRandom().nextLong());
    drawn.put("main thread", ThreadLocalRandom.current().nextLong());
    drawn.put(
        "kept thread",
        OTHER_THREAD
            .schedule(() -> ThreadLocalRandom.current().nextLong(), 5, TimeUnit.MILLISECONDS)
            .get());
    Thread.ofPlatform()
        .start(() -> drawn.put("new thread", ThreadLocalRandom.current().nextLong()))
        .join();
    drawn.put("Math", Math.random());
    List<Integer> cards = new ArrayList<>(IntStream.range(0, 20).boxed().toList());
    Collections.shuffle(cards);
    drawn.put("shuffle", cards);
    drawn.put("UUID", UUID.randomUUID());
    drawn.put(
        "key pair",
        HexFormat.of()
            .formatHex(
                KeyPairGenerator.getInstance("X25519").generateKeyPair().getPublic().getEncoded()));
    drawn.put(
        "glibc",
        function("random", JAVA_LONG).invoke() + " " + function("random", JAVA_LONG).invoke());
    for (SslProvider provider : List.of(SslProvider.JDK, SslProvider.OPENSSL)) {
      ByteBuffer hello = clientHello(provider);
      drawn.put(provider + " nonce", hex(hello, 11, 32));
      drawn.put(provider + " TLS key", keyShare(hello));
    }
    return drawn;
  }

  private static ByteBuffer clientHello(SslProvider provider) throws Exception {
    SSLEngine engine =
        SslContextBuilder.forClient()
            .sslProvider(provider)
            .protocols("TLSv1.3")
            .endpointIdentificationAlgorithm(null)
            .build()
            .newEngine(ByteBufAllocator.DEFAULT);
    ByteBuffer hello = ByteBuffer.allocate(1 << 16);
    engine.wrap(ByteBuffer.allocate(0), hello);
    return hello.flip();
  }

  /** RFC 8446, section 4.1.2. */
  private static String keyShare(ByteBuffer hello) {
    int at = 43;
    at += 1 + hello.get(at);
    at += 2 + hello.getShort(at);
    at += 1 + hello.get(at) + 2;
    while (hello.getShort(at) != 51) {
      at += 4 + hello.getShort(at + 2);
    }
    return hex(hello, at + 4, hello.getShort(at + 2));
  }

  private static String hex(ByteBuffer buffer, int from, int length) {
    byte[] bytes = new byte[length];
    buffer.get(from, bytes);
    return HexFormat.of().formatHex(bytes);
  }

  /** The ordinary start that follows needs the lock and the port that the crashed one held. */
  private static void crashIfTrained(Path file, String how) throws Throwable {
    FileChannel locked =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    String port = Files.readString(file);
    var socket =
        new ServerSocket(
            port.isEmpty() ? 0 : Integer.parseInt(port), 1, InetAddress.getLoopbackAddress());
    Files.writeString(file, String.valueOf(socket.getLocalPort()));
    KEPT.addAll(List.of(socket, locked, locked.lock()));
    if (isTrained && how.equals("abort")) {
      function("abort", JAVA_INT).invoke();
    } else if (isTrained) {
      function("strlen", JAVA_LONG, JAVA_LONG).invoke(8L);
    }
  }

  /** Grows, collects and frees memory that came from the image, in Java and in C. */
  private static void churn() throws Throwable {
    if (isTrained) {
      MemorySegment grown =
          ((MemorySegment)
                  function("realloc", ADDRESS, ADDRESS, JAVA_LONG).invoke(largeBlock, 400L << 20))
              .reinterpret(400L << 20);
      grown.asSlice(399L << 20).fill((byte) 1);
      if (grown.get(JAVA_LONG, 39L << 20) != 0x0707070707070707L) {
        throw new AssertionError("realloc lost the block's bytes");
      }
    }
    for (int round = 0; round < 20; round++) {
      List<Thread> threads = new ArrayList<>();
      for (int i = 0; i < 8; i++) {
        threads.add(Thread.ofPlatform().start(Sample::allocate));
      }
      for (Thread thread : threads) {
        thread.join();
      }
      System.gc();
      function("malloc_trim", JAVA_INT, JAVA_LONG).invoke(0L);
    }
  }

  private static void allocate() {
    List<Object> blocks = new ArrayList<>();
    while (blocks.size() < 32) {
      blocks.addAll(List.of(new byte[100_000], ByteBuffer.allocateDirect(100_000)));
    }
  }

  private static MethodHandle function(
      String name, MemoryLayout result, MemoryLayout... parameters) {
    Linker linker = Linker.nativeLinker();
    // The linker's own lookup would pass over a preloaded library.
    MethodHandle find =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("dlsym"),
            FunctionDescriptor.of(ADDRESS, JAVA_LONG, ADDRESS));
    try (var arena = Arena.ofConfined()) {
      return linker.downcallHandle(
          (MemorySegment) find.invoke(0L, arena.allocateFrom(name)),
          FunctionDescriptor.of(result, parameters));
    } catch (Throwable failure) {
      throw new IllegalStateException(name, failure);
    }
  }
}
