// warmstart starts Java programs from images of warm JVMs. This program checks and restores an image.
// libwarmstart.so runs within the JVM: it saves the image, and renews each process that comes of it.
#include <errno.h>
#include <fcntl.h>
#include <inttypes.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

#include "fallback.h"
#include "fit.h"
#include "restore.h"

#define TRIES_VARIABLE "WARMSTART_TRIES"

enum { MOST_TRIES = 8 };

static const char USAGE[] =
    "Usage: warmstart save IMAGE COMMAND       Run the program, and save its JVM once main has returned.\n"
    "       warmstart run IMAGE NOTE COMMAND   Call main again in a copy of that JVM, or else run COMMAND\n"
    "                                          as usual. Write which it was to the file NOTE.\n"
    "       warmstart check IMAGE COMMAND      Fail, and say why, unless the image fits.\n"
    "COMMAND is: /PATH/TO/java [OPTION...] -jar JAR [ARGUMENT...]. Only the arguments may differ for one image.\n";

static struct header image;

static _Noreturn void fail(const char *reason) {
  fprintf(stderr, "warmstart: %s\n", reason);
  exit(1);
}

static _Noreturn void show_usage(void) {
  fputs(USAGE, stderr);
  exit(2);
}

static struct start parse(const char *note, char **command) {
  for (char **word = command; word[0] && word[1]; word++) {
    if (word != command && strcmp(*word, "-jar") == 0) return (struct start){note, command, word + 2, environ};
  }
  show_usage();
}

static char *joined(const char *first, const char *second, const char *third) {
  char *text;
  if (asprintf(&text, "%s%s%s", first, second, third) < 0) fail("out of memory");
  return text;
}

/** LD_PRELOAD and -agentpath cannot quote a space, colon or equals sign, so they name an open file. */
static char *open_library(void) {
  char own[PATH_MAX] = {0};
  if (readlink("/proc/self/exe", own, sizeof own - 1) < 0) fail("cannot read /proc/self/exe");
  *strrchr(own, '/') = 0;
  char *path = joined(own, "/", "libwarmstart.so"), *name;
  int file = open(path, O_RDONLY);
  if (file < 0) fail(joined("cannot read ", path, ""));
  if (asprintf(&name, LIBRARY_NAME, file) < 0) fail("out of memory");
  return name;
}

/** The JVM gets no other variables than it needs to start, so that none can end up in the image. */
static _Noreturn void save(const char *path, const struct start *start) {
  if (getenv("LD_PRELOAD") || getenv("GLIBC_TUNABLES")) fail("unset LD_PRELOAD and GLIBC_TUNABLES to save an image");
  char *library = open_library();
  // A thread's restartable sequence would have to be registered again.
  char *variables[32] = {joined("LD_PRELOAD", "=", library), "GLIBC_TUNABLES=glibc.pthread.rseq=0"};
  int count = 2;
  for (const char *const *name = START_VARIABLES; *name; name++) {
    const char *value = getenv(*name);
    if (value) variables[count++] = joined(*name, "=", value);
  }

  uint64_t facts[FACTS];
  char hashes[17 * FACTS + 2] = "=";
  find_facts(start, facts);
  for (int i = 0; i < FACTS; i++) snprintf(hashes + 1 + 17 * i, 18, "%016" PRIx64 ",", facts[i]);
  // The word before the command is ours, and makes room for the agent.
  char **command = start->command - 1;
  command[0] = command[1];
  command[1] = joined(joined("-agentpath:", library, ""), hashes, path);
  execve(command[0], command, variables);
  fail(joined("cannot run ", command[0], ""));
}

/** Gives NULL, or the reason for a failure. */
static const char *open_image(const char *path, int *file) {
  *file = open(path, O_RDONLY | O_CLOEXEC);
  if (*file >= 0) return NULL;
  return errno == ENOENT ? "there is no image for these options" : "the image cannot be read";
}

/** Gives a reason to distrust the image, if the note has one that is newer than the image. */
static const char *last_trouble(const char *note, int file) {
  char text[256] = {0};
  struct stat noted, made;
  int fd = open(note, O_RDONLY | O_CLOEXEC);
  if (fd < 0) return NULL;
  bool is_newer = read(fd, text, sizeof text - 1) > 0 && fstat(fd, &noted) == 0 && fstat(file, &made) == 0 &&
                  (noted.st_mtim.tv_sec != made.st_mtim.tv_sec ? noted.st_mtim.tv_sec > made.st_mtim.tv_sec
                                                               : noted.st_mtim.tv_nsec >= made.st_mtim.tv_nsec);
  close(fd);
  if (is_newer && strcmp(text, NOTE_COLD REASON_CRASH "\n") == 0) return REASON_CRASH;
  return is_newer && strcmp(text, NOTE_STARTING "\n") == 0 ? "the last start from that image did not finish" : NULL;
}

static _Noreturn void run(const char *path, const struct start *start, char **own_command) {
  const char *given = getenv(TRIES_VARIABLE);
  int tries = given ? atoi(given) : 0, file;
  unsetenv(TRIES_VARIABLE);

  const char *reason = open_image(path, &file);
  if (!reason && tries == 0) reason = last_trouble(start->note, file);
  if (reason) fall_back(start, reason);

  write_note(start->note, NOTE_STARTING, "");
  reason = check_image(file, start, &image);
  if (reason) fall_back(start, reason);
  restore(file, &image, start);
  int error = errno;
  if (error == EEXIST && ++tries < MOST_TRIES) {
    // The kernel happened to put this program where the image has something. It draws again.
    setenv(TRIES_VARIABLE, (char[]){(char)('0' + tries), 0}, 1);
    execv("/proc/self/exe", own_command);
    unsetenv(TRIES_VARIABLE);
  }
  char refusal[128];
  snprintf(refusal, sizeof refusal, "this system cannot restore the image (%s)", strerror(error));
  fall_back(start, refusal);
}

int main(int count, char **words) {
  if (count < 5) show_usage();
  const char *verb = words[1], *path = words[2];
  bool is_run = strcmp(verb, "run") == 0;
  struct start start = is_run ? parse(words[3], words + 4) : parse(NULL, words + 3);
  if (is_run) run(path, &start, words);
  if (strcmp(verb, "save") == 0) save(path, &start);
  if (strcmp(verb, "check") != 0) show_usage();

  int file;
  const char *reason = open_image(path, &file);
  if (!reason) reason = check_image(file, &start, &image);
  if (reason) fail(reason);
  return 0;
}
