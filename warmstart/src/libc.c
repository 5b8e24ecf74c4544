// What glibc needs in order to go on in another process. The library is preloaded, so the exported
// functions here take the place of glibc's.
#include <dlfcn.h>
#include <malloc.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#include "fallback.h"
#include "library.h"

#define SECOND 1000000000L

enum {
  MAPPED_CHUNK = 2,        // In the size that malloc keeps before a block
  MONOTONIC_CONDITION = 2, // In a condition variable's __wrefs
  JVM_CRASH_STATUS = 1,
  OWN_FILE_TABLE = 2, // CLOSE_RANGE_UNSHARE
};

extern void *__libc_realloc(void *old, size_t bytes);
extern void *__curbrk;

static int (*system_clock)(clockid_t, struct timespec *);
static int (*system_wait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

/** The monotonic clock begins anew at each boot, and must not go back for the JVM. */
static volatile long clock_shift;
static long saved_clock, saved_wall;

struct wait {
  const struct timespec *until;
  struct timespec system_until;
};

static __thread __attribute__((tls_model("initial-exec"))) struct wait *volatile current_wait;

static const struct start *restored_with;
static pid_t restored_as;

__attribute__((constructor)) static void prepare(void) {
  system_clock = dlsym(RTLD_NEXT, "clock_gettime");
  system_wait = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
  pin_break();
  // Having failed to move the break, malloc no longer counts on its memory being in one piece.
  for (int i = 0; i < 4; i++) {
    static void *volatile kept[4];
    kept[i] = malloc(100000);
    (void)kept[i];
  }
}

static struct timespec shifted(struct timespec time, long nanos) {
  long fraction = time.tv_nsec + nanos % SECOND + SECOND;
  long seconds = time.tv_sec + nanos / SECOND + fraction / SECOND - 1;
  return (struct timespec){seconds < 0 ? 0 : seconds, fraction % SECOND};
}

// A thread may be frozen anywhere, so this and `aim` begin again if the shift has changed meanwhile.
EXPORTED int clock_gettime(clockid_t clock, struct timespec *time) {
  long shift;
  do {
    shift = clock_shift;
    int result = system_clock ? system_clock(clock, time) : (int)syscall(SYS_clock_gettime, clock, time);
    if (result != 0 || clock != CLOCK_MONOTONIC) return result;
  } while (shift != clock_shift);
  *time = shifted(*time, shift);
  return 0;
}

static void aim(struct wait *wait) {
  long shift;
  do {
    shift = clock_shift;
    wait->system_until = shifted(*wait->until, -shift);
    __asm__ volatile("" ::: "memory");
  } while (shift != clock_shift);
}

EXPORTED int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  if (!(condition->__data.__wrefs & MONOTONIC_CONDITION)) return system_wait(condition, mutex, until);
  struct wait wait = {.until = until};
  __asm__ volatile("" ::"r"(&wait) : "memory");
  current_wait = &wait;
  aim(&wait);
  int result = system_wait(condition, mutex, &wait.system_until);
  current_wait = NULL;
  return result;
}

void resume_wait(void) {
  if (current_wait) aim(current_wait);
}

/** glibc grows a large block with mremap, which would map whatever follows it in the image. */
EXPORTED void *realloc(void *old, size_t bytes) {
  if (!old || bytes == 0 || !(((size_t *)old)[-1] & MAPPED_CHUNK)) return __libc_realloc(old, bytes);
  size_t kept = malloc_usable_size(old);
  void *moved = malloc(bytes);
  if (moved) {
    memcpy(moved, old, kept < bytes ? kept : bytes);
    free(old);
  }
  return moved;
}

/** The ordinary JVM keeps this process's id, but must get none of its sockets and locks. */
static void fall_back_after_crash(void) {
  if (getpid() != restored_as) return;
  restored_as = 0;
  if (syscall(SYS_close_range, STDERR_FILENO + 1, ~0U, OWN_FILE_TABLE) == 0) fall_back(restored_with, REASON_CRASH);
  write_note(restored_with->note, NOTE_COLD, REASON_CRASH);
}

/** The JVM ends so after a crash. A program's own exit takes another way. */
EXPORTED void _exit(int status) {
  if (status == JVM_CRASH_STATUS) fall_back_after_crash();
  for (;;) syscall(SYS_exit_group, status);
}

static void on_fatal_signal(int signal) {
  fall_back_after_crash();
  _exit(128 + signal);
}

static long now(clockid_t clock) {
  struct timespec time;
  clock_gettime(clock, &time);
  return time.tv_sec * SECOND + time.tv_nsec;
}

void note_clocks(void) {
  saved_clock = now(CLOCK_MONOTONIC);
  saved_wall = now(CLOCK_REALTIME);
}

void resume_libc(const struct start *start) {
  enum { SECONDS_TO_REACH_MAIN = 60 };
  restored_with = start;
  restored_as = getpid();
  struct sigaction fatal = {.sa_handler = on_fatal_signal};
  sigaction(SIGABRT, &fatal, NULL);
  sigaction(SIGALRM, &fatal, NULL);
  alarm(SECONDS_TO_REACH_MAIN);

  environ = start->environment;
  // With a lower break in mind, glibc would take the kernel's refusal to move it for success.
  __curbrk = (void *)syscall(SYS_brk, 0);

  // The JVM seems to have slept since it was saved, so whatever it has cached for a while expires.
  long slept = now(CLOCK_REALTIME) - saved_wall;
  clock_shift += saved_clock + (slept < 0 ? slept % SECOND + SECOND : slept) - now(CLOCK_MONOTONIC);

  // A JVM does this as it starts.
  struct rlimit files;
  if (getrlimit(RLIMIT_NOFILE, &files) == 0) {
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);
  }
}
