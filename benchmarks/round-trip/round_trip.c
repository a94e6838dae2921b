// The floor under any latency between machines: an open-loop TCP echo of 128 bytes, with no TLS
// and no JVM. Start it on all machines at once; each serves the others and prints its own figures.
//
//   cc -O2 -o round_trip round_trip.c -lm
//   ./round_trip CONNECTIONS REQUESTS_PER_SECOND SECONDS OTHER_HOST...
#define _GNU_SOURCE
#include <err.h>
#include <math.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

#define PORT "12000"
enum { BATCH_SIZE = 256, WARM_UP_SECONDS = 2 };
static const long NANOS_PER_SECOND = 1000000000;
static const int ENABLED = 1;

typedef struct {
  long intended_nanos;
  char padding[120];
} Message;

static long get_nanos(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * NANOS_PER_SECOND + time.tv_nsec;
}

static int compare_longs(const void *first, const void *second) {
  return (*(const long *)first > *(const long *)second) - (*(const long *)first < *(const long *)second);
}

static void watch_socket(int epoll, int socket) {
  setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &ENABLED, sizeof ENABLED);
  epoll_ctl(epoll, EPOLL_CTL_ADD, socket, &(struct epoll_event){EPOLLIN, {.fd = socket}});
}

// Connects to host, or listens if host is NULL.
static int open_socket(const char *host) {
  struct addrinfo *address, hints = {.ai_flags = AI_PASSIVE, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  if (getaddrinfo(host, PORT, &hints, &address)) errx(1, "cannot resolve %s", host);
  int result = socket(AF_INET, SOCK_STREAM, 0);
  setsockopt(result, SOL_SOCKET, SO_REUSEADDR, &ENABLED, sizeof ENABLED);
  if (host ? connect(result, address->ai_addr, address->ai_addrlen)
           : bind(result, address->ai_addr, address->ai_addrlen) || listen(result, SOMAXCONN))
    err(1, "%s, port " PORT, host ? host : "listening");
  freeaddrinfo(address);
  return result;
}

static void serve_echoes(void) {
  int epoll = epoll_create1(0), listener = open_socket(NULL);
  struct epoll_event events[BATCH_SIZE];
  Message messages[BATCH_SIZE];
  watch_socket(epoll, listener);
  for (;;) {
    for (int index = epoll_wait(epoll, events, BATCH_SIZE, -1) - 1; index >= 0; index--) {
      int socket = events[index].data.fd;
      if (socket == listener) {
        watch_socket(epoll, accept(listener, NULL, NULL));
      } else {
        ssize_t size = read(socket, messages, sizeof messages);
        if (size <= 0 || write(socket, messages, size) != size) close(socket);
      }
    }
  }
}

static void measure_round_trips(int connection_count, double rate, int seconds, char **hosts, int host_count) {
  int epoll = epoll_create1(0), sockets[connection_count];
  for (int index = 0; index < connection_count; index++) {
    sockets[index] = open_socket(hosts[index % host_count]);
    watch_socket(epoll, sockets[index]);
  }
  prctl(PR_SET_TIMERSLACK, 1000);
  long capacity = 2 * rate * seconds, count = 0, start = get_nanos();
  long *latencies = malloc(capacity * sizeof *latencies);
  Message next = {.intended_nanos = start}, messages[BATCH_SIZE];
  struct epoll_event events[BATCH_SIZE];
  while (get_nanos() - start < seconds * NANOS_PER_SECOND) {
    for (; next.intended_nanos <= get_nanos(); next.intended_nanos -= log(1 - drand48()) / rate * NANOS_PER_SECOND)
      if (write(sockets[random() % connection_count], &next, sizeof next) != sizeof next) err(1, "write");
    struct timespec timeout = {0, fmin(fmax(0, next.intended_nanos - get_nanos()), NANOS_PER_SECOND - 1)};
    for (int index = epoll_pwait2(epoll, events, BATCH_SIZE, &timeout, NULL) - 1; index >= 0; index--) {
      ssize_t size = read(events[index].data.fd, messages, sizeof messages);
      if (size <= 0 || size % sizeof(Message)) errx(1, "read returned %zd", size);
      for (Message *message = messages; size > 0 && count < capacity; message++, size -= sizeof *message)
        if (message->intended_nanos - start > WARM_UP_SECONDS * NANOS_PER_SECOND)
          latencies[count++] = get_nanos() - message->intended_nanos;
    }
  }
  if (count == 0) errx(1, "no echo arrived after the warm-up");
  qsort(latencies, count, sizeof *latencies, compare_longs);
  printf("%ld round trips, in ms: p50 %.2f p99 %.2f p99.9 %.2f\n", count, latencies[count / 2] / 1e6,
         latencies[count * 99 / 100] / 1e6, latencies[count * 999 / 1000] / 1e6);
}

int main(int argument_count, char **arguments) {
  if (argument_count < 5 || atoi(arguments[1]) < 1 || atof(arguments[2]) < 1 || atoi(arguments[3]) <= WARM_UP_SECONDS)
    errx(2, "usage: round_trip CONNECTIONS REQUESTS_PER_SECOND SECONDS OTHER_HOST...");
  int seconds = atoi(arguments[3]);
  if (fork() == 0) {
    alarm(seconds + 9);
    serve_echoes();
  }
  sleep(2); // The other machines start their servers meanwhile.
  measure_round_trips(atoi(arguments[1]), atof(arguments[2]), seconds, arguments + 4, argument_count - 4);
}
