// Stands between a node and the C library (LD_PRELOAD) to give it a wrong wall clock, a slow disk
// or a loss of power. Shim.java compiles it and turns its dials.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <signal.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

#define NANOS 1000000000LL
#define REAL(name) ({ static __typeof__(name) *real; real ?: (real = dlsym(RTLD_NEXT, #name)); })

// A file that both this process and Shim.java have mapped.
static volatile struct dials {
  int64_t clock_offset_nanos, sync_delay_nanos;
} at_rest, *dials = &at_rest;

// How to take back one change that no sync has covered yet.
struct undo {
  struct undo *older;
  uint64_t serial;
  off64_t file_size, offset;
  ssize_t length;
  char bytes[];
};

// A file with such changes. Its own descriptor follows it through renaming and closing.
static struct dirty {
  struct dirty *next;
  struct undo *newest;
  ino_t inode;
  int fd;
} *dirty_files;

static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
static uint64_t changes;
static sem_t power_cut;

int clock_gettime(clockid_t clock, struct timespec *time) {
  int result = REAL(clock_gettime)(clock, time);
  if (result == 0 && clock == CLOCK_REALTIME) {
    int64_t nanos = time->tv_sec * NANOS + time->tv_nsec + dials->clock_offset_nanos;
    *time = (struct timespec){nanos / NANOS, nanos % NANOS};
  }
  return result;
}

static struct dirty **find(ino_t inode) {
  struct dirty **file = &dirty_files;
  while (*file && (*file)->inode != inode) file = &(*file)->next;
  return file;
}

// Saves what a change from this offset on is about to destroy.
static void remember(int fd, off64_t offset, off64_t length) {
  struct stat status;
  if (fstat(fd, &status) != 0 || !S_ISREG(status.st_mode)) return;
  struct dirty **file = find(status.st_ino);
  if (!*file) {
    *file = malloc(sizeof **file);
    **file = (struct dirty){.inode = status.st_ino, .fd = dup(fd)};
  }
  off64_t existing = status.st_size > offset ? status.st_size - offset : 0;
  if (length > existing) length = existing;
  struct undo *undo = malloc(sizeof *undo + length);
  *undo = (struct undo){(*file)->newest, ++changes, status.st_size, offset};
  undo->length = pread64(fd, undo->bytes, length, offset);
  (*file)->newest = undo;
}

static void forget(int fd, uint64_t up_to_serial) {
  struct stat status;
  if (fstat(fd, &status) != 0) return;
  struct dirty **link = find(status.st_ino), *file = *link;
  if (!file) return;
  struct undo **undo = &file->newest;
  while (*undo && (*undo)->serial > up_to_serial) undo = &(*undo)->older;
  while (*undo) {
    struct undo *synced = *undo;
    *undo = synced->older;
    free(synced);
  }
  if (!file->newest) {
    *link = file->next;
    close(file->fd);
    free(file);
  }
}

ssize_t pwrite64(int fd, const void *bytes, size_t length, off64_t offset) {
  pthread_mutex_lock(&disk);
  remember(fd, offset, length);
  ssize_t result = REAL(pwrite64)(fd, bytes, length, offset);
  pthread_mutex_unlock(&disk);
  return result;
}

int ftruncate64(int fd, off64_t size) {
  pthread_mutex_lock(&disk);
  remember(fd, size, INT64_MAX);
  int result = REAL(ftruncate64)(fd, size);
  pthread_mutex_unlock(&disk);
  return result;
}

// The JDK calls either name, depending on how it was built.
ssize_t pwrite(int, const void *, size_t, off_t) __attribute__((alias("pwrite64")));
int ftruncate(int, off_t) __attribute__((alias("ftruncate64")));

// A sync covers the changes made before it began, and only once it has ended.
static int sync_with(int (*sync)(int), int fd) {
  pthread_mutex_lock(&disk);
  uint64_t covered = changes;
  pthread_mutex_unlock(&disk);
  int64_t delay = dials->sync_delay_nanos;
  if (delay > 0) nanosleep(&(struct timespec){delay / NANOS, delay % NANOS}, NULL);
  int result = sync(fd);
  pthread_mutex_lock(&disk);
  if (result == 0) forget(fd, covered);
  pthread_mutex_unlock(&disk);
  return result;
}

int fsync(int fd) { return sync_with(REAL(fsync), fd); }

int fdatasync(int fd) { return sync_with(REAL(fdatasync), fd); }

static void on_power_signal(int signal) { sem_post(&power_cut); }

// Takes back every unsynced change, then freezes rather than exits, so that connections hang.
static void *await_power_cut(void *unused) {
  while (sem_wait(&power_cut) != 0) {}
  pthread_mutex_lock(&disk);
  for (struct dirty *file = dirty_files; file; file = file->next) {
    for (struct undo *undo = file->newest; undo; undo = undo->older) {
      if (undo->length > 0) REAL(pwrite64)(file->fd, undo->bytes, undo->length, undo->offset);
      REAL(ftruncate64)(file->fd, undo->file_size);
    }
  }
  while (kill(getpid(), SIGSTOP) == 0) {}
  return NULL;
}

__attribute__((constructor)) static void start(void) {
  int fd = open(getenv("ESCROW_SHIM_DIALS"), O_RDONLY);
  dials = mmap(NULL, sizeof *dials, PROT_READ, MAP_SHARED, fd, 0);
  close(fd);
  sem_init(&power_cut, 0, 0);
  signal(SIGPWR, on_power_signal);
  pthread_t thread;
  pthread_create(&thread, NULL, await_power_cut, NULL);
}
