// An image is a header, then the saved pages, then a checksum of both. Restoring it means doing the
// header's steps in order, and then calling `resume` in the restored library.
#pragma once
#include <stdbool.h>
#include <stdint.h>

#define IMAGE_FORMAT "warmstart 1"
/** The name by which a JVM that is to be saved loads the library. */
#define LIBRARY_NAME "/proc/self/fd/%d"

enum { PAGE = 4096, MOST_STEPS = 8192, PATH_BYTES = 1 << 16, FACTS = 7 };

enum step_kind {
  ZEROS,        // Anonymous memory
  FORK_ZEROS,   // The same, which a library has asked to find empty in each new process
  FILE_PAGES,   // A mapped file, such as a library
  SAVED_PAGES,  // Pages of the image, laid over either
  KERNEL_PAGES, // The vDSO, which has to be moved, since the C library keeps addresses within it
  OPEN_FILE,    // A jar, or another file that the JVM itself keeps open
  DEAD_SOCKET,  // What the JDK puts in the place of a channel that it is closing
  HEAP_FILE,    // ZGC keeps its heap in a file in memory
  HEAP_BYTES,   // Bytes of the image, which are copied into that file
  HEAP_PAGES,   // A mapping of that file
};

struct step {
  enum step_kind kind;
  int protection, fd;
  int path; // An index into `paths`, or 0 for none
  long address, length, offset;
  uint64_t stamp;
};

/** What a process is started with. */
struct start {
  const char *note;
  char **command; // The ordinary command line, which begins with java
  char **program_arguments;
  char **environment;
};

struct header {
  char format[16];
  uint64_t facts[FACTS];
  void (*resume)(const struct start *start);
  long first_thread; // Its thread pointer
  int steps_used, paths_used;
  struct step steps[MOST_STEPS];
  char paths[PATH_BYTES];
};

/** Changes whenever a regular file does. */
uint64_t stamp_of(const char *path);

/** Sums up a file's first bytes, which are whole pages. */
bool checksum_of(int fd, long length, uint64_t *sum);

/** The kernel cannot give a process another's break, so the break must never move. */
void pin_break(void);
