// The parts of libwarmstart.so. While threads are frozen, nothing may call malloc or take a lock,
// since a frozen thread may hold it.
#pragma once
#include <jni.h>
#include <jvmti.h>

#include "image.h"

#define EXPORTED __attribute__((visibility("default")))

// save.c

/** Says why no image can be saved, and ends the process. */
_Noreturn void refuse(const char *reason, const char *detail);

/** Reads the numbers in a folder of /proc, and gives their count. */
int list_numbers(const char *folder, int *numbers, int most);

/** Writes the image of this process, whose other threads are frozen, and ends it. */
_Noreturn void write_image(const char *path, const uint64_t facts[FACTS], void (*resume)(const struct start *),
                           long first_thread);

// threads.c

/** Ends this process. It returns in each process that is restored from the image. */
const struct start *save_process(const char *path, const uint64_t facts[FACTS]);

// libc.c

void note_clocks(void);

/** Adapts the C library to a new process. From then on, a crash falls back to an ordinary start. */
void resume_libc(const struct start *start);

/** Corrects the deadline of the wait that this thread was frozen in, if any. */
void resume_wait(void);

// renew.c

/** Finds all that `renew` has to change, and refuses to go on if it cannot change something. */
void prepare_renewal(JNIEnv *java, jvmtiEnv *tools);

/** Gives the JVM new seeds, and this process's id and variables. */
void renew(JNIEnv *java);

jobjectArray java_strings(JNIEnv *java, char **words);
