// Changes what must differ between the JVMs of one image. It runs once before the image is saved, so
// a JDK whose private fields have changed gets no image.
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <time.h>
#include <unistd.h>

#include "library.h"

#define ATOMIC_LONG "Ljava/util/concurrent/atomic/AtomicLong;"

struct objects {
  jint count;
  jobject *each;
};

static struct objects generators, threads, kernel_readers;

/** In a restored process, this falls back to an ordinary start. */
static void check(JNIEnv *java, const char *subject) {
  if ((*java)->ExceptionCheck(java)) {
    (*java)->ExceptionDescribe(java);
    refuse("cannot renew ", subject);
  }
}

static jclass class_named(JNIEnv *java, const char *name) {
  jclass class = (*java)->FindClass(java, name);
  check(java, name);
  return class;
}

static bool is_a(JNIEnv *java, jobject object, const char *class) {
  return (*java)->IsInstanceOf(java, object, class_named(java, class));
}

static jobject static_field(JNIEnv *java, const char *holder, const char *name, const char *type) {
  jclass class = class_named(java, holder);
  jfieldID id = (*java)->GetStaticFieldID(java, class, name, type);
  check(java, name);
  return (*java)->GetStaticObjectField(java, class, id);
}

static jfieldID field(JNIEnv *java, const char *holder, const char *name, const char *type) {
  jfieldID id = (*java)->GetFieldID(java, class_named(java, holder), name, type);
  check(java, name);
  return id;
}

static jmethodID method(JNIEnv *java, jclass class, const char *name, const char *type) {
  jmethodID id = (*java)->GetMethodID(java, class, name, type);
  check(java, name);
  return id;
}

/** The method gives an object or nothing. */
static jobject call(JNIEnv *java, jobject object, const char *name, const char *type, ...) {
  jmethodID id = method(java, (*java)->GetObjectClass(java, object), name, type);
  jobject result = NULL;
  va_list arguments;
  va_start(arguments, type);
  if (type[strlen(type) - 1] == 'V') {
    (*java)->CallVoidMethodV(java, object, id, arguments);
  } else {
    result = (*java)->CallObjectMethodV(java, object, id, arguments);
  }
  va_end(arguments);
  check(java, name);
  return result;
}

static jbyteArray java_bytes(JNIEnv *java, const void *bytes, size_t length) {
  jbyteArray array = (*java)->NewByteArray(java, (jsize)length);
  check(java, "an array");
  (*java)->SetByteArrayRegion(java, array, 0, (jsize)length, bytes);
  return array;
}

/** Decodes it as the JDK's launcher does. */
static jobject java_string(JNIEnv *java, const char *text, size_t length) {
  jclass helper = class_named(java, "sun/launcher/LauncherHelper");
  jmethodID decode = (*java)->GetStaticMethodID(java, helper, "makePlatformString", "(Z[B)Ljava/lang/String;");
  check(java, "makePlatformString");
  jobject string = (*java)->CallStaticObjectMethod(java, helper, decode, JNI_TRUE, java_bytes(java, text, length));
  check(java, "a string");
  return string;
}

jobjectArray java_strings(JNIEnv *java, char **words) {
  int count = 0;
  while (words[count]) count++;
  jobjectArray array = (*java)->NewObjectArray(java, count, class_named(java, "java/lang/String"), NULL);
  for (int i = 0; i < count; i++) {
    (*java)->SetObjectArrayElement(java, array, i, java_string(java, words[i], strlen(words[i])));
  }
  return array;
}

static void draw(void *bytes, size_t length) {
  if (getrandom(bytes, length, 0) != (ssize_t)length) refuse("the kernel gives no random numbers", "");
}

static jlong new_seed(void) {
  jlong seed;
  draw(&seed, sizeof seed);
  return seed;
}

static void reseed_secure(JNIEnv *java, jobject generator) {
  jobject algorithm = call(java, generator, "getAlgorithm", "()Ljava/lang/String;");
  char name[64] = {0};
  jsize length = (*java)->GetStringLength(java, algorithm);
  (*java)->GetStringUTFRegion(java, algorithm, 0, length < 16 ? length : 16, name);
  // That kind takes every byte from one of the kernel's readers.
  if (strncmp(name, "NativePRNG", strlen("NativePRNG")) != 0) {
    char seed[32];
    draw(seed, sizeof seed);
    call(java, generator, "setSeed", "([B)V", java_bytes(java, seed, sizeof seed));
  }
}

static void reseed(JNIEnv *java, jobject generator) {
  if (is_a(java, generator, "java/security/SecureRandom")) {
    reseed_secure(java, generator);
  } else if (is_a(java, generator, "java/util/SplittableRandom")) {
    (*java)->SetLongField(java, generator, field(java, "java/util/SplittableRandom", "seed", "J"), new_seed());
  } else if (!is_a(java, generator, "java/util/concurrent/ThreadLocalRandom") &&
             !is_a(java, generator, "java/util/concurrent/ThreadLocalRandom$ThreadLocalRandomProxy") &&
             !is_a(java, generator, "java/util/SplittableRandom$AbstractSplittableGeneratorProxy")) {
    // Those three have no state of their own. A kind without this method gets no image.
    call(java, generator, "setSeed", "(J)V", new_seed());
  }
}

static void renew_seeds(JNIEnv *java) {
  static const char *const SOURCES[][2] = {
      {"java/util/Random", "seedUniquifier"},
      {"java/util/SplittableRandom", "defaultGen"},
      {"java/util/concurrent/ThreadLocalRandom", "seeder"},
  };
  for (size_t i = 0; i < sizeof SOURCES / sizeof *SOURCES; i++) {
    call(java, static_field(java, SOURCES[i][0], SOURCES[i][1], ATOMIC_LONG), "set", "(J)V", new_seed());
  }
  for (int i = 0; i < generators.count; i++) reseed(java, generators.each[i]);
  jfieldID thread_seed = field(java, "java/lang/Thread", "threadLocalRandomSeed", "J");
  for (int i = 0; i < threads.count; i++) (*java)->SetLongField(java, threads.each[i], thread_seed, new_seed());
  jfieldID read_ahead = field(java, "sun/security/provider/NativePRNG$RandomIO", "buffered", "I");
  for (int i = 0; i < kernel_readers.count; i++) (*java)->SetIntField(java, kernel_readers.each[i], read_ahead, 0);
  srandom((unsigned)new_seed());
  srand48(new_seed());
}

/** The JDK reads its variables only once. */
static void renew_variables(JNIEnv *java) {
  jobject map = static_field(java, "java/lang/ProcessEnvironment", "theEnvironment", "Ljava/util/HashMap;");
  jclass view = class_named(java, "java/lang/ProcessEnvironment$StringEnvironment");
  jobject variables = (*java)->NewObject(java, view, method(java, view, "<init>", "(Ljava/util/Map;)V"), map);
  check(java, "the variables");
  call(java, map, "clear", "()V");
  for (char **each = environ; *each; each++) {
    const char *equals = strchr(*each, '=');
    if (equals && equals != *each) {
      call(java, variables, "put", "(Ljava/lang/String;Ljava/lang/String;)Ljava/lang/String;",
           java_string(java, *each, equals - *each), java_string(java, equals + 1, strlen(equals + 1)));
    }
  }
}

static void renew_process_id(JNIEnv *java) {
  const char *handle = "java/lang/ProcessHandleImpl";
  jobject own = static_field(java, handle, "current", "Ljava/lang/ProcessHandleImpl;");
  (*java)->SetLongField(java, own, field(java, handle, "pid", "J"), getpid());
  (*java)->SetLongField(java, own, field(java, handle, "startTime", "J"), 0); // It matches any.
}

/** Monitoring tells a restart by it. */
static void renew_start_time(JNIEnv *java) {
  jclass factory = (*java)->FindClass(java, "java/lang/management/ManagementFactory");
  if (!factory) {
    (*java)->ExceptionClear(java); // This JVM lacks the module.
    return;
  }
  jmethodID get =
      (*java)->GetStaticMethodID(java, factory, "getRuntimeMXBean", "()Ljava/lang/management/RuntimeMXBean;");
  jobject runtime = (*java)->CallStaticObjectMethod(java, factory, get);
  check(java, "the start time");
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  jfieldID started = field(java, "sun/management/RuntimeImpl", "vmStartupTime", "J");
  (*java)->SetLongField(java, runtime, started, now.tv_sec * 1000 + now.tv_nsec / 1000000);
}

void renew(JNIEnv *java) {
  (*java)->PushLocalFrame(java, 64);
  renew_seeds(java);
  renew_variables(java);
  renew_process_id(java);
  renew_start_time(java);
  (*java)->PopLocalFrame(java, NULL);
}

static jvmtiIterationControl JNICALL tag(jlong class_tag, jlong size, jlong *own_tag, void *wanted) {
  (void)class_tag, (void)size;
  *own_tag = *(jlong *)wanted;
  return JVMTI_ITERATION_CONTINUE;
}

static struct objects instances_of(JNIEnv *java, jvmtiEnv *tools, const char *class) {
  static jlong wanted;
  wanted++;
  struct objects found;
  if ((*tools)->IterateOverInstancesOfClass(tools, class_named(java, class), JVMTI_HEAP_OBJECT_EITHER, tag, &wanted) ||
      (*tools)->GetObjectsWithTags(tools, 1, &wanted, &found.count, &found.each, NULL)) {
    refuse("cannot search the heap for ", class);
  }
  for (int i = 0; i < found.count; i++) {
    (*tools)->SetTag(tools, found.each[i], 0);
    found.each[i] = (*java)->NewGlobalRef(java, found.each[i]);
  }
  return found;
}

void prepare_renewal(JNIEnv *java, jvmtiEnv *tools) {
  // The classes that this loads may make generators, which the search must find.
  renew(java);
  kernel_readers = instances_of(java, tools, "sun/security/provider/NativePRNG$RandomIO");
  threads = instances_of(java, tools, "java/lang/Thread");
  generators = instances_of(java, tools, "java/util/random/RandomGenerator");
  renew(java);
}
