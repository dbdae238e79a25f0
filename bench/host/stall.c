// Takes the core from a thread at a random point of its work, as an overloaded host does.
//
//   cc -shared -fPIC -o stall.so bench/host/stall.c
//   STALL_IN=run LD_PRELOAD=$PWD/stall.so rille run kestrel-short --teams 4
//
// STALL_IN is `run` for the applications and radios, or `tether` for the nodes. Records are then late, but P5 must hold.
#include <errno.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/time.h>
#include <time.h>

// Longer than a pose lives.
static const struct timespec STALL = {.tv_sec = 2, .tv_nsec = 200000000};
// Of the process's own processor time.
static const struct timeval GAP = {.tv_usec = 40000};

static void stall(int signal) {
    (void)signal;
    int saved = errno;
    nanosleep(&STALL, NULL);
    errno = saved;
}

__attribute__((constructor)) static void start(int count, char **arguments) {
    const char *command = getenv("STALL_IN");
    if (count < 2 || !command || strcmp(command, arguments[1]) != 0) return;
    sigaction(SIGVTALRM, &(struct sigaction){.sa_handler = stall, .sa_flags = SA_RESTART}, NULL);
    setitimer(ITIMER_VIRTUAL, &(struct itimerval){.it_interval = GAP, .it_value = GAP}, NULL);
}
