// delay-line DIALS DEVICE: packets that are routed to wan0 leave by DEVICE later, or never.
// For kernels without netem. DIALS is a file with a pair for each address's last two bytes.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <poll.h>
#include <sched.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/ioctl.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

enum { MOST_PACKETS = 1 << 18, DESTINATION = 16, EARLY_MICROS = 300, MILLION = 1000000 };

struct dial {
  int32_t delay_micros, lost_per_million;
};

struct packet {
  int64_t due, serial;
  int length;
  unsigned char bytes[];
};

static struct packet *heap[MOST_PACKETS];
static int held;

static int precedes(struct packet *a, struct packet *b) {
  return a->due != b->due ? a->due < b->due : a->serial < b->serial;
}

static void push(struct packet *packet) {
  int at = held++;
  for (; at && precedes(packet, heap[(at - 1) / 2]); at = (at - 1) / 2) heap[at] = heap[(at - 1) / 2];
  heap[at] = packet;
}

static struct packet *pop(void) {
  struct packet *first = heap[0], *last = heap[--held];
  int at = 0;
  for (int child; (child = 2 * at + 1) < held; at = child) {
    if (child + 1 < held && precedes(heap[child + 1], heap[child])) child++;
    if (!precedes(heap[child], last)) break;
    heap[at] = heap[child];
  }
  heap[at] = last;
  return first;
}

static int64_t micros(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (int64_t)time.tv_sec * MILLION + time.tv_nsec / 1000;
}

static void take_in(int tunnel, volatile struct dial *dials) {
  static unsigned char bytes[1 << 16];
  static int64_t serial;
  for (int length; (length = read(tunnel, bytes, sizeof bytes)) > 0;) {
    if (bytes[0] >> 4 != 4 || held == MOST_PACKETS) continue;
    struct dial dial = dials[bytes[DESTINATION + 2] << 8 | bytes[DESTINATION + 3]];
    if (drand48() * MILLION < dial.lost_per_million) continue;
    struct packet *packet = malloc(sizeof *packet + length);
    *packet = (struct packet){micros() + dial.delay_micros, serial++, length};
    memcpy(packet->bytes, bytes, length);
    push(packet);
  }
}

// Those that are nearly due go too, which saves a wake-up each.
static void let_out(int wire) {
  for (int64_t soon = micros() + EARLY_MICROS; held && heap[0]->due <= soon;) {
    struct packet *packet = pop();
    struct sockaddr_in to = {AF_INET};
    memcpy(&to.sin_addr, packet->bytes + DESTINATION, sizeof to.sin_addr);
    sendto(wire, packet->bytes, packet->length, 0, (void *)&to, sizeof to);
    free(packet);
  }
}

int main(int count, char **arguments) {
  if (count != 3) return fputs("usage: delay-line DIALS DEVICE\n", stderr), 2;
  struct dial *dials = mmap(0, sizeof *dials << 16, PROT_READ, MAP_SHARED, open(arguments[1], O_RDONLY), 0);
  int tunnel = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  struct ifreq request = {.ifr_name = "wan0", .ifr_flags = IFF_TUN | IFF_NO_PI};
  if (ioctl(tunnel, TUNSETIFF, &request)) return perror("wan0"), 1;
  int wire = socket(AF_INET, SOCK_RAW, IPPROTO_RAW), buffer_bytes = 16 << 20;
  setsockopt(wire, SOL_SOCKET, SO_BINDTODEVICE, arguments[2], strlen(arguments[2]) + 1);
  setsockopt(wire, SOL_SOCKET, SO_SNDBUFFORCE, &buffer_bytes, sizeof buffer_bytes);
  sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){1}); // A network does not wait for a busy node.
  srand48(getpid() ^ micros());
  for (;;) {
    int64_t wait = held ? heap[0]->due - micros() : MILLION;
    if (wait < 0) wait = 0;
    struct pollfd readable = {tunnel, POLLIN};
    ppoll(&readable, 1, &(struct timespec){wait / MILLION, wait % MILLION * 1000}, 0);
    if (readable.revents) take_in(tunnel, dials);
    let_out(wire);
  }
}
