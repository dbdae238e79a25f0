// The C program of worker.rs.

#include <rille.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static rille_client *client;
static char feature[32], kind[32], key[32], payload[10000000];

static void check(rille_code code) {
    if (code != RILLE_OK) fprintf(stderr, "%s: %s\n", feature, rille_error_message()), exit(1);
}

static bool is(const char *name) { return strcmp(feature, name) == 0; }

// Frees a result, and returns `size`.
static size_t done(const void *result, size_t size) { return rille_free(result), size; }

// Returns the size of the answer.
static size_t make(size_t size) {
    const rille_receipt *receipt;
    const rille_values *values;
    const rille_transfer *file;
    size_t got = 0;
    if (is("write") || is("replicate")) {
        rille_replication replication;
        check(rille_write(client, kind, key, payload, size, -1, &receipt));
        if (is("replicate")) check(rille_wait_replicated(client, receipt, -1, &replication));
        got = done(receipt, size);
    } else if (is("get")) {
        check(rille_get(client, kind, key, false, -1, &values));
        got = done(values, values->items[0].size);
    } else if (is("scan")) {
        rille_scan *scan;
        check(rille_scan_open(client, kind, key, false, &scan));
        while (rille_scan_next(scan, -1, &values) == RILLE_OK) got += done(values, values->count);
        rille_scan_close(scan);
    } else if (is("replay")) {
        rille_subscription *events;
        check(rille_subscribe(client, (const char *[]){kind}, 1, &(rille_start){.replay = true}, -1, &events));
        for (const rille_event *event; rille_subscription_next(events, -1, &event) == RILLE_OK;) got += done(event, 1);
        rille_subscription_close(events);
    } else if (is("fetch")) {
        const rille_record *record;
        check(rille_fetch(client, kind, key, 0, -1, &record));
        got = done(record, record->size);
    } else if (is("call")) {
        const rille_bytes *reply;
        check(rille_call(client, kind, "b", payload, size, -1, &reply));
        got = done(reply, reply->size);
    } else if (is("claim")) {
        for (size_t index = 0; index < size; index++) {
            char task[64];
            const rille_outcome *outcome;
            snprintf(task, sizeof task, "%s-%zu", key, index);
            check(rille_claim(client, task, -1, &outcome));
            got += done(outcome, outcome->kind == RILLE_GRANTED);
        }
    } else {
        check(is("send") ? rille_send_file(client, kind, "payload", &(rille_file_options){key, true, false}, -1, &file)
                         : rille_receive_file(client, kind, key, 0, "got", -1, &file));
        got = done(file, file->size);
    }
    return got;
}

int main(void) {
    check(rille_open("a", 10000, &client));
    for (size_t size; scanf("%31s %31s %31s %zu", feature, kind, key, &size) == 4; fflush(stdout)) {
        FILE *file = fopen("payload", "rb");
        size = fread(payload, 1, sizeof payload, file);
        fclose(file);
        uint64_t start = rille_now_us();
        size = make(size);
        printf("%llu %zu\n", (unsigned long long)(rille_now_us() - start), size);
    }
}
