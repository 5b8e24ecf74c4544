// Takes over the launcher's call of main. The first call trains the JVM, which is saved once that has
// returned. Each restored process makes the second call, with its own arguments.
#include <malloc.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

#include "fallback.h"
#include "library.h"

enum { FILLER_BYTES = 256 << 10, PAUSE_MICROS = 200000, MOST_PAUSES_FOR_COMPILERS = 150 };

static jvmtiEnv *tools;
static jniNativeInterface *plain_calls;
static uint64_t facts[FACTS];
static const char *image_path;

/** Cleaners close what the program has dropped, and each may free more for the next collection. */
static void collect(int rounds) {
  for (int round = 0; round < rounds; round++) {
    (*tools)->ForceGarbageCollection(tools);
    usleep(PAUSE_MICROS);
  }
}

static jlong ask_runtime(JNIEnv *java, const char *question) {
  jclass class = (*java)->FindClass(java, "java/lang/Runtime");
  jmethodID get = (*java)->GetStaticMethodID(java, class, "getRuntime", "()Ljava/lang/Runtime;");
  jobject runtime = (*java)->CallStaticObjectMethod(java, class, get);
  return (*java)->CallLongMethod(java, runtime, (*java)->GetMethodID(java, class, question, "()J"));
}

/** Overwrites the garbage with zeros, which an image leaves out. */
static void clear_free_heap(JNIEnv *java) {
  jlong room = ask_runtime(java, "freeMemory");
  jlong safe = ask_runtime(java, "maxMemory") / 4 * 3 - (ask_runtime(java, "totalMemory") - room);
  (*java)->PushLocalFrame(java, 16);
  for (jlong left = room < safe ? room : safe; left > 0; left -= FILLER_BYTES) {
    if (!(*java)->NewByteArray(java, FILLER_BYTES - 16)) refuse("the heap is full", "");
  }
  (*java)->PopLocalFrame(java, NULL);
  collect(1);
}

/** Otherwise every process would finish the same compilations. */
static void await_compilers(void) {
  for (int pauses = 0; pauses < MOST_PAUSES_FOR_COMPILERS; pauses++) {
    clock_t before = clock();
    usleep(PAUSE_MICROS);
    if (clock() - before < CLOCKS_PER_SEC / 200) return;
  }
}

static void train_and_call(JNIEnv *java, jclass class, jmethodID main, va_list training) {
  (*java)->CallStaticVoidMethodV(java, class, main, training);
  if ((*java)->ExceptionCheck(java)) return;
  await_compilers();
  collect(3);
  prepare_renewal(java, tools);
  clear_free_heap(java);
  malloc_trim(0);

  const struct start *start = save_process(image_path, facts);
  renew(java);
  jobjectArray arguments = java_strings(java, start->program_arguments);
  alarm(0);
  signal(SIGALRM, SIG_DFL);
  write_note(start->note, NOTE_WARM, "");
  (*java)->CallStaticVoidMethod(java, class, main, arguments);
}

static bool is_main(jmethodID method) {
  char *name;
  if ((*tools)->GetMethodName(tools, method, &name, NULL, NULL) != JVMTI_ERROR_NONE) return false;
  bool found = strcmp(name, "main") == 0;
  (*tools)->Deallocate(tools, (unsigned char *)name);
  return found;
}

static void JNICALL call_static_void(JNIEnv *java, jclass class, jmethodID method, ...) {
  va_list arguments;
  va_start(arguments, method);
  if (is_main(method)) {
    (*tools)->SetJNIFunctionTable(tools, plain_calls);
    train_and_call(java, class, method, arguments);
  } else {
    (*java)->CallStaticVoidMethodV(java, class, method, arguments);
  }
  va_end(arguments);
}

static void JNICALL on_start(jvmtiEnv *own, JNIEnv *java, jthread thread) {
  (void)java, (void)thread;
  if ((*own)->GetJNIFunctionTable(own, &plain_calls) != JVMTI_ERROR_NONE) refuse("the JVM hides its JNI table", "");
  jniNativeInterface calls = *plain_calls;
  calls.CallStaticVoidMethod = call_static_void;
  (*own)->SetJNIFunctionTable(own, &calls);
}

/** The file that this library was loaded from belongs neither in the image nor in a child process. */
static void close_library(void) {
  const char *name = getenv("LD_PRELOAD");
  int file;
  if (name && sscanf(name, LIBRARY_NAME, &file) == 1) close(file);
  unsetenv("LD_PRELOAD");
}

/** The options are the facts in hexadecimal, each with a comma, and then the image's path. */
JNIEXPORT jint JNICALL Agent_OnLoad(JavaVM *machine, char *options, void *reserved) {
  (void)reserved;
  for (int i = 0; i < FACTS; i++) {
    if (!options) return JNI_ERR;
    facts[i] = strtoull(options, &options, 16);
    if (*options++ != ',') return JNI_ERR;
  }
  image_path = strdup(options);
  close_library();

  jvmtiCapabilities wanted = {.can_tag_objects = 1};
  jvmtiEventCallbacks callbacks = {.VMInit = on_start};
  bool is_ready = (*machine)->GetEnv(machine, (void **)&tools, JVMTI_VERSION_1_0) == JNI_OK &&
                  !(*tools)->AddCapabilities(tools, &wanted) &&
                  !(*tools)->SetEventCallbacks(tools, &callbacks, sizeof callbacks) &&
                  !(*tools)->SetEventNotificationMode(tools, JVMTI_ENABLE, JVMTI_EVENT_VM_INIT, NULL);
  return is_ready ? JNI_OK : JNI_ERR;
}
