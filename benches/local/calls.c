// The C half of c.rs.

#include <rille.h>
#include <stdio.h>
#include <stdlib.h>

enum { CALLS = 2000 };

static rille_client *client;

static void check(rille_code code) {
    if (code != RILLE_OK) fprintf(stderr, "%s\n", rille_error_message()), exit(1);
}

static void write_one(const char *key) {
    static const char payload[64] = "a small record";
    const rille_receipt *receipt;
    check(rille_write(client, "map.coarse", key, payload, sizeof payload, 10000, &receipt));
    rille_free(receipt);
}

static void get_one(const char *key) {
    const rille_values *values;
    check(rille_get(client, "map.coarse", key, false, 10000, &values));
    rille_free(values);
}

static int compare(const void *left, const void *right) { return *(const int *)left - *(const int *)right; }

static double median(void (*call)(const char *)) {
    int times[CALLS];
    for (int index = 0; index < CALLS; index++) {
        char key[16];
        snprintf(key, sizeof key, "%d", index);
        uint64_t start = rille_now_us();
        call(key);
        times[index] = (int)(rille_now_us() - start);
    }
    qsort(times, CALLS, sizeof *times, compare);
    return times[CALLS / 2];
}

int main(int count, char **arguments) {
    check(rille_open(arguments[count - 1], 10000, &client));
    double write = median(write_one), get = median(get_one), events = 0;
    uint64_t start = rille_now_us();
    rille_subscription *findings;
    check(rille_subscribe(client, (const char *[]){"finding"}, 1, &(rille_start){.replay = true}, -1, &findings));
    for (const rille_event *event; rille_subscription_next(findings, -1, &event) == RILLE_OK; events++) rille_free(event);
    printf("C    %.1f %.1f %.3f\n", write, get, (double)(rille_now_us() - start) / events);
}
