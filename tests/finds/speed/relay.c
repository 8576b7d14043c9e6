// relay (ADDRESS PORT TO)...: each piece waits half a millisecond.
#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <pthread.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <unistd.h>
static void run(void *(*f)(void *), long x) { pthread_t t; pthread_create(&t, 0, f, (void *)x); pthread_detach(t); }
static void *pump(void *x) {
    int from = (long)x >> 32, to = (int)(long)x, n; char b[65536];
    while ((n = read(from, b, sizeof b)) > 0) { usleep(500); if (write(to, b, n) != n) break; }
    shutdown(from, 2); shutdown(to, 2); close(from); close(to); return 0;
}
static void *serve(void *x) {
    char **a = x; int l = socket(AF_INET, SOCK_STREAM, 0), one = 1;
    struct sockaddr_in at = {AF_INET, htons(atoi(a[1])), {inet_addr(a[0])}}, to = {AF_INET, htons(atoi(a[2])), {inet_addr("127.0.0.1")}};
    bind(l, (void *)&at, sizeof at); listen(l, 64);
    for (;;) {
        long c = accept(l, 0, 0), d = socket(AF_INET, SOCK_STREAM, 0);
        if (connect(d, (void *)&to, sizeof to)) { close(c); close(d); continue; }
        setsockopt(c, 6, TCP_NODELAY, &one, 4); setsockopt(d, 6, TCP_NODELAY, &one, 4);
        long e = dup(c), f = dup(d); run(pump, c << 32 | d); run(pump, f << 32 | e);
    }
}
int main(int n, char **a) { prctl(PR_SET_PDEATHSIG, SIGKILL); signal(SIGPIPE, SIG_IGN); for (int i = 1; i < n; i += 3) run(serve, (long)(a + i)); pause(); }
