// Describes this process's files and memory as an image's steps, and writes the pages that it has changed.
#include <dirent.h>
#include <fcntl.h>
#include <limits.h>
#include <poll.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include "library.h"

#define HEAP_NAME "/memfd:java_heap"

enum {
  MOST_FILES = 1024,
  /** Fewer unchanged pages between two changed ones are saved too, since each mapping costs a call. */
  LEAST_GAP = 8 * PAGE,
};

/** It is a mapping of its own, which the image leaves out. */
struct saver {
  struct header image;
  int out, pagemap, heap;
  long end;
  char maps[16 << 20];
};

void refuse(const char *reason, const char *detail) {
  char line[PATH_MAX + 256];
  int length = snprintf(line, sizeof line, "warmstart: cannot save an image: %s%s\n", reason, detail);
  (void)!write(STDERR_FILENO, line, length < (int)sizeof line ? length : (int)sizeof line - 1);
  _exit(1);
}

int list_numbers(const char *folder, int *numbers, int most) {
  _Alignas(struct dirent64) char entries[8192];
  int fd = open(folder, O_RDONLY), count = 0;
  if (fd < 0) refuse("cannot read ", folder);
  for (long bytes; (bytes = getdents64(fd, entries, sizeof entries)) > 0;) {
    for (long at = 0; at < bytes; at += ((struct dirent64 *)(entries + at))->d_reclen) {
      const char *name = ((struct dirent64 *)(entries + at))->d_name;
      if (count == most) refuse("there is too much in ", folder);
      if (*name != '.') numbers[count++] = atoi(name);
    }
  }
  close(fd);
  return count;
}

static void add(struct saver *saver, struct step step, const char *path) {
  struct header *image = &saver->image;
  if (image->steps_used == MOST_STEPS || image->paths_used > PATH_BYTES - PATH_MAX - 1) {
    refuse("the process has too many mappings", "");
  }
  if (path) {
    step.path = image->paths_used;
    step.stamp = stamp_of(path);
    image->paths_used += (int)strlen(strcpy(image->paths + step.path, path)) + 1;
  }
  image->steps[image->steps_used++] = step;
}

static bool starts_with(const char *text, const char *start) { return strncmp(text, start, strlen(start)) == 0; }

static bool ends_with(const char *text, const char *end) {
  size_t length = strlen(text);
  return length >= strlen(end) && strcmp(text + length - strlen(end), end) == 0;
}

static bool belongs_to_jvm(int fd, const char *path) {
  return (fcntl(fd, F_GETFL) & O_ACCMODE) == O_RDONLY &&
         (ends_with(path, ".jar") || ends_with(path, "/lib/modules") || strcmp(path, "/dev/random") == 0 ||
          strcmp(path, "/dev/urandom") == 0);
}

static bool is_dead_socket(int fd) {
  int domain;
  socklen_t size = sizeof domain;
  struct pollfd state = {.fd = fd};
  return getsockopt(fd, SOL_SOCKET, SO_DOMAIN, &domain, &size) == 0 && domain == AF_UNIX && poll(&state, 1, 0) == 1 &&
         (state.revents & POLLHUP);
}

static void save_files(struct saver *saver) {
  int fds[MOST_FILES], count = list_numbers("/proc/self/fd", fds, MOST_FILES);
  for (int i = 0; i < count; i++) {
    char link[40], path[PATH_MAX] = {0};
    struct stat file;
    int fd = fds[i];
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    // The listing's own file is closed by now.
    if (fd <= STDERR_FILENO || fstat(fd, &file) != 0 || readlink(link, path, sizeof path - 1) < 0) continue;
    if (starts_with(path, HEAP_NAME)) {
      saver->heap = fd;
      add(saver, (struct step){.kind = HEAP_FILE, .fd = fd, .length = file.st_size}, NULL);
    } else if (belongs_to_jvm(fd, path)) {
      add(saver, (struct step){.kind = OPEN_FILE, .fd = fd, .offset = lseek(fd, 0, SEEK_CUR)}, path);
    } else if (is_dead_socket(fd)) {
      add(saver, (struct step){.kind = DEAD_SOCKET, .fd = fd}, NULL);
    } else {
      refuse("the program has left open ", path);
    }
  }
}

static bool is_zero(long page) {
  const char *bytes = (const char *)page;
  return bytes[0] == 0 && memcmp(bytes, bytes + 1, PAGE - 1) == 0;
}

/** See the kernel's pagemap.rst. */
static bool is_private_copy(const struct saver *saver, long page) {
  enum { GUARD = 58, OF_A_FILE = 61, SWAPPED = 62 };
  uint64_t bits;
  if (pread(saver->pagemap, &bits, sizeof bits, page / PAGE * 8) != sizeof bits) {
    refuse("cannot read ", "/proc/self/pagemap");
  }
  return bits >> SWAPPED != 0 && !(bits >> OF_A_FILE & 1) && !(bits >> GUARD & 1);
}

static void append(struct saver *saver, const void *bytes, long length) {
  for (long done = 0, written; done < length; done += written) {
    written = pwrite(saver->out, (const char *)bytes + done, length - done, saver->end + done);
    if (written <= 0) refuse("it cannot be written; is the disk full?", "");
  }
  saver->end += length;
}

static void save_range(struct saver *saver, const struct step *mapping, long from, long to) {
  struct step step = {SAVED_PAGES, mapping->protection, .address = from, .length = to - from, .offset = saver->end};
  if (mapping->kind == HEAP_PAGES) {
    step.kind = HEAP_BYTES;
    step.fd = saver->heap;
    step.address = mapping->offset + from - mapping->address;
  }
  add(saver, step, NULL);
  append(saver, (const void *)from, to - from);
}

static void save_pages(struct saver *saver, const struct step *mapping, bool has_lost_file) {
  long from = 0, to = 0;
  for (long page = mapping->address; page < mapping->address + mapping->length; page += PAGE) {
    if ((has_lost_file || is_private_copy(saver, page)) && (mapping->kind == FILE_PAGES || !is_zero(page))) {
      if (from && page - to >= LEAST_GAP) {
        save_range(saver, mapping, from, to);
        from = 0;
      }
      if (!from) from = page;
      to = page + PAGE;
    }
  }
  if (from) save_range(saver, mapping, from, to);
}

static void save_mapping(struct saver *saver, const char *line, const char *flags) {
  unsigned long from, to, offset;
  char rights[5];
  int named = 0;
  if (sscanf(line, "%lx-%lx %4s %lx %*s %*s %n", &from, &to, rights, &offset, &named) != 4) {
    refuse("cannot understand the mapping ", line);
  }
  const char *path = line + named;
  if (from == (unsigned long)saver || strcmp(path, "[vsyscall]") == 0) return;

  int protection = (rights[0] == 'r') * PROT_READ | (rights[1] == 'w') * PROT_WRITE | (rights[2] == 'x') * PROT_EXEC;
  struct step step = {ZEROS, protection, .address = from, .length = to - from, .offset = offset};
  // Java unpacks native libraries, and deletes them once they are loaded.
  bool has_lost_file = ends_with(path, " (deleted)");
  if (starts_with(path, "[v")) {
    step.kind = KERNEL_PAGES;
    step.offset = (long)(from - getauxval(AT_SYSINFO_EHDR));
  } else if (starts_with(path, HEAP_NAME)) {
    step.kind = HEAP_PAGES;
    step.fd = saver->heap;
  } else if (rights[3] == 's' && (protection & PROT_WRITE)) {
    refuse("the program shares its memory with ", path);
  } else if (strstr(flags, " wf")) {
    // Generators of random numbers, such as BoringSSL's, learn in this way that they need a new seed.
    step.kind = FORK_ZEROS;
  } else if (*path == '/' && !has_lost_file) {
    step.kind = FILE_PAGES;
  }
  add(saver, step, step.kind == FILE_PAGES ? path : NULL);
  if (step.kind != KERNEL_PAGES && step.kind != FORK_ZEROS && (protection & PROT_READ)) {
    save_pages(saver, &step, has_lost_file);
  }
}

/** Each mapping in smaps begins with its line of /proc/self/maps, and ends with its flags. */
static void save_memory(struct saver *saver) {
  int fd = open("/proc/self/smaps", O_RDONLY);
  long size = 0, room = sizeof saver->maps - 1;
  for (long bytes; (bytes = read(fd, saver->maps + size, room - size)) > 0;) size += bytes;
  if (size == 0 || size == room) refuse("cannot read ", "/proc/self/smaps");

  const char *first = NULL;
  for (char *rest, *line = strtok_r(saver->maps, "\n", &rest); line; line = strtok_r(NULL, "\n", &rest)) {
    if (!first) {
      first = line;
    } else if (starts_with(line, "VmFlags:")) {
      save_mapping(saver, first, line);
      first = NULL;
    }
  }
  if (first) refuse("this kernel does not show the flags of ", first);
}

void write_image(const char *path, const uint64_t facts[FACTS], void (*resume)(const struct start *),
                 long first_thread) {
  struct saver *saver = mmap(NULL, sizeof *saver, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  if (saver == MAP_FAILED) refuse("out of memory", "");
  struct header *image = &saver->image;
  strcpy(image->format, IMAGE_FORMAT);
  memcpy(image->facts, facts, sizeof image->facts);
  image->resume = resume;
  image->first_thread = first_thread;
  image->paths_used = 1;
  save_files(saver);

  // Running processes have the old image mapped, so it is replaced and never rewritten.
  char draft[PATH_MAX + 32];
  snprintf(draft, sizeof draft, "%s.%d.draft", path, getpid());
  saver->out = open(draft, O_RDWR | O_CREAT | O_EXCL, 0600);
  if (saver->out < 0) refuse("cannot create ", draft);
  saver->pagemap = open("/proc/self/pagemap", O_RDONLY);
  saver->end = (sizeof *image + PAGE - 1) & -PAGE;
  save_memory(saver);

  uint64_t sum;
  if (pwrite(saver->out, image, sizeof *image, 0) != sizeof *image || !checksum_of(saver->out, saver->end, &sum)) {
    refuse("cannot write ", draft);
  }
  append(saver, &sum, sizeof sum);
  if (fsync(saver->out) != 0 || rename(draft, path) != 0) refuse("cannot write ", path);
  _exit(0);
}
