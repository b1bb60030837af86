// An LD_PRELOAD library. The sync of a partial file fails, as after a failed writeback.
#define _GNU_SOURCE
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int descriptor) {
    char link[64], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".partial")) {
        errno = ENOSPC;
        return -1;
    }
    return syscall(SYS_fsync, descriptor);
}
