// Freezes every thread in a signal handler, and starts each again there in a new process. The kernel
// has put the thread's registers on its stack, and takes them back when the handler returns.
#include <errno.h>
#include <limits.h>
#include <linux/futex.h>
#include <sched.h>
#include <setjmp.h>
#include <signal.h>
#include <stdatomic.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "library.h"

#define FREEZE (SIGRTMAX - 6)

enum { MOST_THREADS = 1024, SIGNALS = 64, FREEZE_TRIES = 600, FREEZE_PAUSE_MICROS = 50000 };

struct thread {
  jmp_buf place;
  long self;     // Its thread pointer
  int *id_field; // Where the C library keeps its id
  long robust_list, robust_bytes;
  char *stack; // Free space below its frames
  char name[16];
};

static struct thread threads[MOST_THREADS];
static struct thread *first;
static atomic_int count, frozen, thawed;
static long actions[SIGNALS + 1][4];
static const struct start *new_start;

__attribute__((noinline)) static struct thread *describe_thread(void) {
  struct thread *own = &threads[count++];
  own->self = (long)__builtin_thread_pointer();
  own->stack = (char *)((long)__builtin_frame_address(0) & -16) - 256;
  if (prctl(PR_GET_TID_ADDRESS, &own->id_field) != 0 || prctl(PR_GET_NAME, own->name) != 0) {
    refuse("this kernel lacks ", "CONFIG_CHECKPOINT_RESTORE");
  }
  syscall(SYS_get_robust_list, 0, &own->robust_list, &own->robust_bytes);
  if (gettid() == getpid()) first = own;
  return own;
}

static void freeze(int signal) {
  (void)signal;
  int error = errno;
  if (_setjmp(describe_thread()->place) == 0) {
    for (frozen++;;) syscall(SYS_pause);
  }
  errno = error;
}

/** No thread goes on before all have their new ids, for they signal one another. */
static int thaw(void *thread) {
  struct thread *own = thread;
  *own->id_field = (int)syscall(SYS_set_tid_address, own->id_field);
  syscall(SYS_set_robust_list, own->robust_list, own->robust_bytes);
  prctl(PR_SET_NAME, own->name);
  resume_wait();
  if (++thawed == count) syscall(SYS_futex, &thawed, FUTEX_WAKE, INT_MAX);
  for (int seen; (seen = thawed) < count;) syscall(SYS_futex, &thawed, FUTEX_WAIT, seen, NULL);
  _longjmp(own->place, 1);
}

/** The new process's only thread calls this, and becomes the image's first. */
static void resume(const struct start *start) {
  new_start = start;
  long all = -1;
  syscall(SYS_rt_sigprocmask, SIG_SETMASK, &all, NULL, sizeof all);
  // The C library's wrapper would hide the signals that it uses itself.
  for (int signal = 1; signal <= SIGNALS; signal++) syscall(SYS_rt_sigaction, signal, actions[signal], NULL, 8);
  resume_libc(start);

  int shared = CLONE_VM | CLONE_FS | CLONE_FILES | CLONE_SIGHAND | CLONE_THREAD | CLONE_SYSVSEM | CLONE_SETTLS;
  for (struct thread *each = threads; each < threads + count; each++) {
    // Ending with this status falls back to an ordinary start.
    if (each != first && clone(thaw, each->stack, shared, each, NULL, each->self, NULL) < 0) _exit(1);
  }
  thaw(first);
}

/** A thread may start others before it gets the signal. */
static void freeze_others(void) {
  struct sigaction action = {.sa_handler = freeze, .sa_flags = SA_RESTART};
  sigfillset(&action.sa_mask);
  sigaction(FREEZE, &action, NULL);
  for (int tries = 0; tries < FREEZE_TRIES; tries++) {
    int ids[MOST_THREADS - 1], before = frozen, running = list_numbers("/proc/self/task", ids, MOST_THREADS - 1);
    if (running == before + 1) return;
    for (int i = 0; i < running; i++) {
      if (ids[i] != gettid()) tgkill(getpid(), ids[i], FREEZE);
    }
    usleep(FREEZE_PAUSE_MICROS);
  }
  refuse("a thread does not stop", "");
}

const struct start *save_process(const char *path, const uint64_t facts[FACTS]) {
  static sigset_t mask;
  pthread_sigmask(SIG_SETMASK, NULL, &mask);
  if (_setjmp(describe_thread()->place) == 0) {
    freeze_others();
    for (int signal = 1; signal <= SIGNALS; signal++) syscall(SYS_rt_sigaction, signal, NULL, actions[signal], 8);
    note_clocks();
    write_image(path, facts, resume, first->self);
  }
  pthread_sigmask(SIG_SETMASK, &mask, NULL);
  return new_start;
}
