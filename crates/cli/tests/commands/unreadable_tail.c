// An LD_PRELOAD library that acts like ext4 after a failed writeback whose pages were evicted. A read
// of the file UNREADABLE_FILE is short before UNREADABLE_OFFSET, and fails with EIO from there on,
// until the file is truncated to that offset.
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic int is_truncated;

// Returns the offset at which the file of `descriptor` is unreadable, or -1.
static off_t find_unreadable_offset(int descriptor) {
    struct stat actual, expected;
    if (is_truncated || fstat(descriptor, &actual) || stat(getenv("UNREADABLE_FILE"), &expected)) return -1;
    if (actual.st_dev != expected.st_dev || actual.st_ino != expected.st_ino) return -1;
    return atoll(getenv("UNREADABLE_OFFSET"));
}

// Shortens `byte_count`, and returns whether a read at `offset` succeeds.
static int limit_read(int descriptor, off_t offset, size_t *byte_count) {
    off_t end = find_unreadable_offset(descriptor);
    if (end < 0) return 1;
    if (offset >= end) return errno = EIO, 0;
    if (*byte_count > (size_t)(end - offset)) *byte_count = end - offset;
    return 1;
}

ssize_t read(int descriptor, void *buffer, size_t byte_count) {
    if (!limit_read(descriptor, lseek(descriptor, 0, SEEK_CUR), &byte_count)) return -1;
    return syscall(SYS_read, descriptor, buffer, byte_count);
}

ssize_t pread64(int descriptor, void *buffer, size_t byte_count, off64_t offset) {
    if (!limit_read(descriptor, offset, &byte_count)) return -1;
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}

int ftruncate64(int descriptor, off64_t length) {
    if (length <= find_unreadable_offset(descriptor)) is_truncated = 1;
    return syscall(SYS_ftruncate, descriptor, length);
}
