// Preloaded into each cell. Its wall clock is off by the seconds in CLOCK_SHIFT.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*real_clock_gettime)(clockid_t, struct timespec *);
static long shift;

__attribute__((constructor)) static void read_shift(void) {
    real_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
    shift = atol(getenv("CLOCK_SHIFT"));
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!real_clock_gettime) {
        read_shift();
    }
    int result = real_clock_gettime(clock, time);
    time->tv_sec += clock == CLOCK_REALTIME ? shift : 0;
    return result;
}
