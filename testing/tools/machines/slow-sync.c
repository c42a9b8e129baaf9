// Preloaded into a node (LD_PRELOAD): each sync waits for the microseconds in the first dial.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile int32_t *delay_micros;

__attribute__((constructor)) static void map_dial(void) {
  delay_micros = mmap(0, sizeof(int32_t), PROT_READ, MAP_SHARED, open(getenv("DIALS"), O_RDONLY), 0);
}

static int slowly(long call, int file) {
  if (*delay_micros) usleep(*delay_micros);
  return syscall(call, file);
}

int fsync(int file) { return slowly(SYS_fsync, file); }
int fdatasync(int file) { return slowly(SYS_fdatasync, file); }
