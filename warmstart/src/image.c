#include "image.h"

#include <nmmintrin.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

uint64_t stamp_of(const char *path) {
  struct stat file;
  if (stat(path, &file) != 0) return UINT64_MAX;
  if (!S_ISREG(file.st_mode)) return 0;
  uint64_t nanos = (uint64_t)file.st_mtim.tv_sec * 1000000000 + file.st_mtim.tv_nsec;
  return nanos * 1000003 + file.st_size;
}

bool checksum_of(int fd, long length, uint64_t *sum) {
  // Four CRCs side by side keep the processor's unit busy, so a start pays little more than the read.
  uint64_t words[8192], lanes[4] = {1, 2, 3, 4};
  for (long at = 0; at < length; at += sizeof words) {
    long wanted = length - at < (long)sizeof words ? length - at : (long)sizeof words;
    if (pread(fd, words, wanted, at) != wanted) return false;
    for (long i = 0; i < wanted / 8; i += 4) {
      lanes[0] = _mm_crc32_u64(lanes[0], words[i]);
      lanes[1] = _mm_crc32_u64(lanes[1], words[i + 1]);
      lanes[2] = _mm_crc32_u64(lanes[2], words[i + 2]);
      lanes[3] = _mm_crc32_u64(lanes[3], words[i + 3]);
    }
  }
  *sum = _mm_crc32_u64(lanes[0], lanes[1] << 32) << 32 | _mm_crc32_u64(lanes[2], lanes[3] << 32);
  return true;
}

void pin_break(void) {
  long end = (syscall(SYS_brk, 0) + PAGE - 1) & -PAGE;
  // It fails only if something else is already in the break's way.
  (void)mmap((void *)end, PAGE, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_FIXED_NOREPLACE, -1, 0);
}
