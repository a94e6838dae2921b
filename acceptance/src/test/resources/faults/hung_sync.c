#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

/* Blocks for a file in data/NODE while the directory hang/NODE exists. */
int fdatasync(int descriptor) {
  char link[64], path[4096] = {0};
  sprintf(link, "/proc/self/fd/%d", descriptor);
  char *data = readlink(link, path, sizeof path - 1) > 0 ? strstr(path, "/data/shard") : NULL;
  if (data) {
    memcpy(data, "/hang", 5);
    *strchrnul(data + 6, '/') = 0;
    while (access(path, F_OK) == 0) usleep(50000);
  }
  return ((int (*)(int)) dlsym(RTLD_NEXT, "fdatasync"))(descriptor);
}
