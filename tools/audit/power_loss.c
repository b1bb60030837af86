// An LD_PRELOAD library that keeps an undo log of a process's unsynced writes; see power_loss.py.
// It covers the files whose path starts with UNDO_PATH_PREFIX. For each, UNDO_DIRECTORY gets the
// hard link INODE.data and the log INODE.log, which the next sync deletes.
#define _GNU_SOURCE
#include <fcntl.h>
#include <limits.h>
#include <signal.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

struct file {
    char path[PATH_MAX], descriptor_path[32], link_path[PATH_MAX], log_path[PATH_MAX];
    uint64_t size;
};

// Returns whether `descriptor` is a covered file.
static int describe_file(int descriptor, struct file *file) {
    const char *prefix = getenv("UNDO_PATH_PREFIX"), *directory = getenv("UNDO_DIRECTORY");
    struct stat status;
    if (descriptor <= STDERR_FILENO || fstat(descriptor, &status) || !S_ISREG(status.st_mode)) return 0;
    snprintf(file->descriptor_path, sizeof file->descriptor_path, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(file->descriptor_path, file->path, PATH_MAX - 1);
    if (length <= 0) return 0;
    file->path[length] = 0;
    file->size = status.st_size;
    snprintf(file->link_path, PATH_MAX, "%s/%lu.data", directory, status.st_ino);
    snprintf(file->log_path, PATH_MAX, "%s/%lu.log", directory, status.st_ino);
    return strncmp(file->path, prefix, strlen(prefix)) == 0;
}

// Logs the file's size and the bytes that a write will replace. A negative `offset` is the file position.
static void save_range(int descriptor, int64_t offset, uint64_t byte_count) {
    struct file file;
    if (!describe_file(descriptor, &file)) return;
    if (offset < 0) offset = fcntl(descriptor, F_GETFL) & O_APPEND ? (int64_t)file.size : lseek(descriptor, 0, SEEK_CUR);
    uint64_t available_count = (uint64_t)offset < file.size ? file.size - offset : 0;
    if (byte_count > available_count) byte_count = available_count;
    uint64_t *entry = calloc(1, 24 + byte_count);
    entry[0] = offset, entry[1] = byte_count, entry[2] = file.size;
    int input = open(file.descriptor_path, O_RDONLY | O_CLOEXEC);
    if (input < 0 || pread(input, entry + 3, byte_count, offset) < 0) abort();
    close(input);
    // This fails if the link exists, or if the file is deleted and so needs no undo.
    linkat(AT_FDCWD, file.descriptor_path, AT_FDCWD, file.link_path, AT_SYMLINK_FOLLOW);
    int output = open(file.log_path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600);
    if (output < 0 || syscall(SYS_write, output, entry, 24 + byte_count) != (long)(24 + byte_count)) abort();
    close(output);
    free(entry);
}

ssize_t write(int descriptor, const void *bytes, size_t byte_count) {
    save_range(descriptor, -1, byte_count);
    return syscall(SYS_write, descriptor, bytes, byte_count);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t byte_count, off64_t offset) {
    save_range(descriptor, offset, byte_count);
    return syscall(SYS_pwrite64, descriptor, bytes, byte_count, offset);
}

int ftruncate64(int descriptor, off64_t length) {
    save_range(descriptor, length, UINT64_MAX);
    return syscall(SYS_ftruncate, descriptor, length);
}

// UNDO_DIRECTORY/control holds the delay of each sync in microseconds, an interval and optionally a text.
// The process is killed before or after one in `interval` syncs of the paths that contain the text.
static int sync_file(int descriptor, long syscall_number) {
    struct file file;
    if (!describe_file(descriptor, &file)) return syscall(syscall_number, descriptor);
    char control_path[PATH_MAX], crash_text[64] = "";
    unsigned delay_us = 0, interval = 1, draw = 0;
    snprintf(control_path, PATH_MAX, "%s/control", getenv("UNDO_DIRECTORY"));
    FILE *control = fopen(control_path, "re");
    if (control) {
        if (fscanf(control, "%u %u %63s", &delay_us, &interval, crash_text) < 2) delay_us = 0;
        fclose(control);
    }
    int is_armed = *crash_text && strstr(file.path, crash_text) && getrandom(&draw, sizeof draw, 0) > 0;
    if (delay_us) usleep(delay_us);
    if (is_armed && draw % (2 * interval) == 0) kill(getpid(), SIGKILL);
    int result = syscall(syscall_number, descriptor);
    if (result == 0) {
        unlink(file.log_path);
        unlink(file.link_path);
    }
    if (is_armed && draw % (2 * interval) == 1) kill(getpid(), SIGKILL);
    return result;
}

int fdatasync(int descriptor) { return sync_file(descriptor, SYS_fdatasync); }
int fsync(int descriptor) { return sync_file(descriptor, SYS_fsync); }
