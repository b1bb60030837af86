// An LD_PRELOAD library. The thread "sequencer" blocks before it polls its sockets, while the file
// "block-sequencer" exists in the working directory.
#define _GNU_SOURCE
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <unistd.h>

int epoll_wait(int descriptor, struct epoll_event *events, int max_count, int timeout_ms) {
    char thread_name[16] = "";
    prctl(PR_GET_NAME, thread_name);
    while (!strcmp(thread_name, "sequencer") && !access("block-sequencer", F_OK)) usleep(50000);
    return epoll_pwait(descriptor, events, max_count, timeout_ms, NULL);
}
