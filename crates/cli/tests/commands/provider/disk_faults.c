// An LD_PRELOAD library. A fault applies to every path that contains "faulty", while its control
// file exists in the working directory:
//   hang   statx, open64, opendir and read block
//   hang-reads  only read blocks
//   slow   each read takes 50 ms
//   error  each read fails with EIO after a second
//   stop-long-reads  a process blocks once it has read 1 MiB through one descriptor
//   equal-inodes  every file has the same inode number
//   wrong-read  the next read of the byte at WRONG_READ_OFFSET inverts it, and removes the control file
//   wrong-second-read  the same for the second such read through one descriptor
// While "trace" exists, a process that uses such a path or one below "state" creates "traced-PID".
// While the control file "full" exists, each write or creation below "state" fails with ENOSPC.
// While "hang-state" exists, the calls below "state" block.
// While "hang-trees" exists, opening a file below "trees-v1" blocks.
// While "hang-state-creation" exists, creating the state directory blocks.
// While "hang-state-links" exists, creating a link below it blocks.
// While "hang-listing" exists, listing a directory whose path contains "unlisted" blocks.
// While "task-limit" exists, threads start slowly, and none starts after the first fork.
// While "no-forks" exists, fork fails.
// While "few-forks" exists, a process has at most MAX_CHILDREN children.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum { MAX_DESCRIPTORS = 1 << 20, SLOW_READ_US = 50000, POLL_INTERVAL_US = 200000 };
enum { WRONG_READ_OFFSET = 10000, MAX_CHILDREN = 7 };
enum { OTHER_FILE, FAULTY_FILE, STATE_FILE };

static _Atomic char descriptor_kinds[MAX_DESCRIPTORS];

static size_t read_counts[MAX_DESCRIPTORS];

static bool is_active(const char *control_file) { return access(control_file, F_OK) == 0; }

// `path` is volatile because Rust probes statx with NULL, against its declaration. A path that starts
// with a descriptor's link in /proc has the kind of that link's target.
static char classify_path(const char *volatile path) {
  if (!path) return OTHER_FILE;
  char link[64] = "", target[4096] = "";
  int length = 0;
  if (sscanf(path, "/proc/%*[^/]/fd/%*d%n", &length) == 0 && length > 0 && length < (int)sizeof link) {
    if (readlink(memcpy(link, path, length), target, sizeof target - 1) > 0) return classify_path(target);
  }
  return strstr(path, "faulty") ? FAULTY_FILE : strstr(path, "state") ? STATE_FILE : OTHER_FILE;
}

static void wait_for_disk(char kind) {
  if (kind != OTHER_FILE && is_active("trace")) {
    char name[32];
    snprintf(name, sizeof name, "traced-%d", getpid());
    mkdir(name, 0777);
  }
  while (kind == FAULTY_FILE && is_active("hang")) usleep(POLL_INTERVAL_US);
  while (kind == STATE_FILE && is_active("hang-state")) usleep(POLL_INTERVAL_US);
}

int statx(int directory, const char *path, int flags, unsigned mask, struct statx *result) {
  wait_for_disk(classify_path(path));
  int status = syscall(SYS_statx, directory, path, flags, mask, result);
  const char *volatile name = path;
  char kind = name && !*name && directory >= 0 ? descriptor_kinds[directory] : classify_path(path);
  if (status == 0 && kind == FAULTY_FILE && is_active("equal-inodes")) result->stx_ino = 1;
  return status;
}

int open64(const char *path, int flags, ...) {
  va_list arguments;
  va_start(arguments, flags);
  mode_t mode = (flags & O_CREAT) || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(arguments, mode_t) : 0;
  va_end(arguments);
  while (strstr(path, "trees-v1/") && is_active("hang-trees")) usleep(POLL_INTERVAL_US);
  wait_for_disk(classify_path(path));
  if ((flags & O_CREAT) && classify_path(path) == STATE_FILE && is_active("full")) {
    errno = ENOSPC;
    return -1;
  }
  int descriptor = syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  if (descriptor >= 0) descriptor_kinds[descriptor] = classify_path(path), read_counts[descriptor] = 0;
  return descriptor;
}

DIR *opendir(const char *path) {
  while (strstr(path, "unlisted") && is_active("hang-listing")) usleep(POLL_INTERVAL_US);
  wait_for_disk(classify_path(path));
  int descriptor = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  return descriptor < 0 ? NULL : fdopendir(descriptor);
}

int mkdir(const char *path, mode_t mode) {
  const char *name = strrchr(path, '/');
  bool is_state_directory = classify_path(name ? name : path) == STATE_FILE;
  while (is_state_directory && is_active("hang-state-creation")) usleep(POLL_INTERVAL_US);
  return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}

int symlink(const char *target, const char *path) {
  while (classify_path(path) == STATE_FILE && is_active("hang-state-links")) usleep(POLL_INTERVAL_US);
  return syscall(SYS_symlinkat, target, AT_FDCWD, path);
}

int close(int descriptor) {
  if (descriptor >= 0) descriptor_kinds[descriptor] = OTHER_FILE;
  return syscall(SYS_close, descriptor);
}

ssize_t read(int descriptor, void *buffer, size_t size) {
  if (descriptor_kinds[descriptor] == FAULTY_FILE) {
    wait_for_disk(FAULTY_FILE);
    while (is_active("hang-reads")) usleep(POLL_INTERVAL_US);
    read_counts[descriptor] += size;
    while (read_counts[descriptor] > 1 << 20 && is_active("stop-long-reads")) usleep(POLL_INTERVAL_US);
    if (is_active("slow")) usleep(SLOW_READ_US);
    if (is_active("error")) {
      sleep(1);
      errno = EIO;
      return -1;
    }
    off_t index = WRONG_READ_OFFSET - lseek(descriptor, 0, SEEK_CUR);
    ssize_t count = syscall(SYS_read, descriptor, buffer, size);
    bool is_second = read_counts[descriptor] - size > WRONG_READ_OFFSET;
    if (index >= 0 && index < count && unlink(is_second ? "wrong-second-read" : "wrong-read") == 0)
      ((char *)buffer)[index] ^= 0xff;
    return count;
  }
  return syscall(SYS_read, descriptor, buffer, size);
}

ssize_t write(int descriptor, const void *buffer, size_t size) {
  wait_for_disk(descriptor_kinds[descriptor]);
  if (descriptor_kinds[descriptor] == STATE_FILE && is_active("full")) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_write, descriptor, buffer, size);
}

static int count_children(void) {
  FILE *file = fopen("/proc/thread-self/children", "r");
  int count = 0;
  while (file && fscanf(file, "%*d") != EOF) count++;
  if (file) fclose(file);
  return count;
}

pid_t fork(void) {
  if (is_active("few-forks") && count_children() >= MAX_CHILDREN) return errno = EAGAIN, -1;
  if (is_active("no-forks")) return errno = EAGAIN, -1;
  if (is_active("task-limit")) mkdir("task-limit-reached", 0777);
  return ((typeof(fork) *)dlsym(RTLD_NEXT, "fork"))();
}

int pthread_create(pthread_t *thread, const pthread_attr_t *attributes, void *(*run)(void *),
                   void *argument) {
  if (is_active("task-limit")) usleep(POLL_INTERVAL_US);
  if (is_active("task-limit-reached")) return EAGAIN;
  return ((typeof(pthread_create) *)dlsym(RTLD_NEXT, "pthread_create"))(thread, attributes, run, argument);
}
