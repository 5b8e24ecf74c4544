#include "fit.h"

#include <cpuid.h>
#include <limits.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/sysinfo.h>
#include <sys/utsname.h>
#include <unistd.h>

enum fact { KERNEL, PROCESSOR, SIZE, USER, FOLDER, OPTIONS, VARIABLES };

static const char *const MISMATCHES[FACTS] = {
    [KERNEL] = "the image is of another kernel",
    [PROCESSOR] = "the image is of another processor",
    [SIZE] = "the image is for other cores or memory",
    [USER] = "the image is another user's",
    [FOLDER] = "the image is for another working folder",
    [OPTIONS] = "the image is for another jar, or other options of the JVM",
    [VARIABLES] = "the image is for another locale, or other variables of the JVM",
};

const char *const START_VARIABLES[] = {
    "LANG", "LANGUAGE", "LC_ALL", "LC_CTYPE", "TZ", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS",
    "LD_LIBRARY_PATH", "LD_PRELOAD", "GLIBC_TUNABLES", "MALLOC_ARENA_MAX", NULL};

/** FNV-1a. */
static void add(uint64_t *hash, const void *bytes, size_t length) {
  for (size_t i = 0; i < length; i++) *hash = (*hash ^ ((const unsigned char *)bytes)[i]) * 0x100000001b3;
}

static void add_text(uint64_t *hash, const char *text) { add(hash, text, strlen(text) + 1); }

static void add_number(uint64_t *hash, uint64_t number) { add(hash, &number, sizeof number); }

/** Compiled code uses the processor's features, and a stopped thread's stack holds its registers. */
static void add_processor(uint64_t *hash) {
  unsigned first[4], seventh[4], state[4];
  __cpuid(1, first[0], first[1], first[2], first[3]);
  __cpuid_count(7, 0, seventh[0], seventh[1], seventh[2], seventh[3]);
  __cpuid_count(13, 0, state[0], state[1], state[2], state[3]);
  first[1] = 0; // It numbers the core.
  add(hash, first, sizeof first);
  add(hash, seventh, sizeof seventh);
  add(hash, state, sizeof state);
}

void find_facts(const struct start *start, uint64_t facts[FACTS]) {
  for (int i = 0; i < FACTS; i++) facts[i] = 0xcbf29ce484222325;

  struct utsname system;
  if (uname(&system) == 0) {
    add_text(&facts[KERNEL], system.release);
    add_text(&facts[KERNEL], system.version);
  }
  add_processor(&facts[PROCESSOR]);

  cpu_set_t cores;
  struct sysinfo memory;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0) add_number(&facts[SIZE], CPU_COUNT(&cores));
  // The kernel takes a little more or less for itself at each boot.
  if (sysinfo(&memory) == 0) add_number(&facts[SIZE], memory.totalram * memory.mem_unit >> 30);

  add_number(&facts[USER], geteuid());
  char folder[PATH_MAX];
  if (getcwd(folder, sizeof folder)) add_text(&facts[FOLDER], folder);

  for (char **word = start->command; word < start->program_arguments; word++) {
    add_text(&facts[OPTIONS], *word);
    if (**word == '@') add_number(&facts[OPTIONS], stamp_of(*word + 1));
  }
  add_number(&facts[OPTIONS], stamp_of(start->program_arguments[-1]));

  for (const char *const *name = START_VARIABLES; *name; name++) {
    const char *value = getenv(*name);
    add_text(&facts[VARIABLES], value ? value : "");
  }
}

static bool is_whole(int file) {
  struct stat status;
  uint64_t stored, found;
  if (fstat(file, &status) != 0 || status.st_size % PAGE != sizeof stored) return false;
  long length = status.st_size - (long)sizeof stored;
  return pread(file, &stored, sizeof stored, length) == sizeof stored && checksum_of(file, length, &found) &&
         found == stored;
}

const char *check_image(int file, const struct start *start, struct header *image) {
  if (!is_whole(file) || pread(file, image, sizeof *image, 0) != sizeof *image) return "the image is damaged";
  if (strncmp(image->format, IMAGE_FORMAT, sizeof image->format) != 0) return "the image has another format";

  uint64_t facts[FACTS];
  find_facts(start, facts);
  for (int i = 0; i < FACTS; i++) {
    if (facts[i] != image->facts[i]) return MISMATCHES[i];
  }
  for (int i = 0; i < image->steps_used; i++) {
    const struct step *step = &image->steps[i];
    if (step->path && stamp_of(image->paths + step->path) != step->stamp) {
      static char reason[PATH_MAX + 64];
      snprintf(reason, sizeof reason, "%s has changed since the image was made", image->paths + step->path);
      return reason;
    }
  }
  return NULL;
}
