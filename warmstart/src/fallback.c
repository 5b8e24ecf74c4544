#include "fallback.h"

#include <fcntl.h>
#include <signal.h>
#include <string.h>
#include <sys/uio.h>
#include <unistd.h>

static void write_line(int fd, const char *first, const char *second, const char *third) {
  struct iovec parts[] = {
      {(void *)first, strlen(first)}, {(void *)second, strlen(second)}, {(void *)third, strlen(third)}, {"\n", 1}};
  (void)!writev(fd, parts, 4);
}

void write_note(const char *note, const char *text, const char *more) {
  int fd = open(note, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
  if (fd >= 0) {
    write_line(fd, "", text, more);
    close(fd);
  }
  if (strcmp(text, NOTE_STARTING) != 0) write_line(STDERR_FILENO, "warmstart: ", text, more);
}

void fall_back(const struct start *start, const char *reason) {
  alarm(0);
  write_note(start->note, NOTE_COLD, reason);
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, NULL);
  execve(start->command[0], start->command, start->environment);
  write_line(STDERR_FILENO, "warmstart: ", "cannot run ", start->command[0]);
  _exit(127);
}
