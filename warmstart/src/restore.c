// Gives this process an image's memory and files. This program stays mapped beside them, since the
// new process's arguments are on its stack.
#include "restore.h"

#include <asm/prctl.h>
#include <errno.h>
#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/sendfile.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

static bool map(const struct step *step, int flags, int fd, long offset) {
  void *at = (void *)step->address;
  return mmap(at, step->length, step->protection, flags, fd, offset) == at;
}

static bool map_zeros(const struct step *step) {
  return map(step, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_FIXED_NOREPLACE, -1, 0);
}

static bool map_file(const struct step *step, const char *path) {
  int fd = open(path, O_RDONLY | O_CLOEXEC);
  return fd >= 0 && map(step, MAP_PRIVATE | MAP_FIXED_NOREPLACE, fd, step->offset) && close(fd) == 0;
}

static bool move_kernel_pages(const struct step *step) {
  void *at = (void *)step->address, *now = (char *)getauxval(AT_SYSINFO_EHDR) + step->offset;
  return map_zeros(step) && mremap(now, step->length, step->length, MREMAP_MAYMOVE | MREMAP_FIXED, at) == at;
}

/** Fails if whoever started this process has passed it a file with that number. */
static bool renumber(int fd, int wanted) {
  if (fd < 0 || fd == wanted) return fd >= 0;
  int moved = fcntl(fd, F_DUPFD_CLOEXEC, wanted);
  close(fd);
  if (moved >= 0 && moved != wanted) errno = EBUSY;
  return moved == wanted;
}

static int dead_socket(void) {
  int pair[2];
  if (socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, pair) != 0) return -1;
  close(pair[1]);
  return pair[0];
}

static bool copy_heap(const struct step *step, int file) {
  off_t from = step->offset, end = from + step->length;
  if (lseek(step->fd, step->address, SEEK_SET) < 0) return false;
  while (from < end) {
    if (sendfile(step->fd, file, &from, end - from) <= 0) return false;
  }
  return true;
}

static bool perform(const struct step *step, const char *path, int file) {
  switch (step->kind) {
    case ZEROS:
      return map_zeros(step);
    case FORK_ZEROS:
      return map_zeros(step) && madvise((void *)step->address, step->length, MADV_WIPEONFORK) == 0;
    case FILE_PAGES:
      return map_file(step, path);
    case SAVED_PAGES:
      return map(step, MAP_PRIVATE | MAP_FIXED, file, step->offset);
    case KERNEL_PAGES:
      return move_kernel_pages(step);
    case OPEN_FILE:
      return renumber(open(path, O_RDONLY | O_CLOEXEC), step->fd) &&
             (step->offset <= 0 || lseek(step->fd, step->offset, SEEK_SET) == step->offset);
    case DEAD_SOCKET:
      return renumber(dead_socket(), step->fd);
    case HEAP_FILE:
      return renumber(memfd_create("java_heap", MFD_CLOEXEC), step->fd) && ftruncate(step->fd, step->length) == 0;
    case HEAP_BYTES:
      return copy_heap(step, file);
    case HEAP_PAGES:
      return map(step, MAP_SHARED | MAP_FIXED_NOREPLACE, step->fd, step->offset);
  }
  return false;
}

void restore(int file, const struct header *image, const struct start *start) {
  int above = 0;
  for (int i = 0; i < image->steps_used; i++) {
    if (image->steps[i].fd >= above) above = image->steps[i].fd + 1;
  }
  int aside = fcntl(file, F_DUPFD_CLOEXEC, above);
  if (aside < 0 || close(file) != 0) return;

  pin_break();
  for (int i = 0; i < image->steps_used; i++) {
    if (!perform(&image->steps[i], image->paths + image->steps[i].path, aside)) return;
  }
  close(aside);
  // From here on, errno and all else of this thread belong to the image's C library.
  if (syscall(SYS_arch_prctl, ARCH_SET_FS, image->first_thread) == 0) image->resume(start);
}
