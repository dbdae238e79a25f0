// A survey rover: cc -pthread rover.c $(pkg-config --cflags --libs rille) -lm -o rover && ./rover NODE_DIRECTORY [LINGER_S]
//
// It uses the types of a team made by `rille init`. Run it on several nodes, and they share out the sites.
// Kill it or its node at any moment and start it again: no finding is counted twice, and none is missed.
// The main thread drives and listens in one poll loop. A second one surveys, since claims may wait for hours.

#define _POSIX_C_SOURCE 200809L

#include <inttypes.h>
#include <math.h>
#include <poll.h>
#include <pthread.h>
#include <rille.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { SITES = 4, MAX_ROVERS = 128, FOR_EVER = -1, POSE_US = 100000 };

static rille_client *client;
static const char *name;
// The last pose of each rover. The node never delivers one after its expiry, but a program may keep it.
static const rille_event *last_poses[MAX_ROVERS + 1];

// What has been made of the findings so far. It is stored in one file with the token that has passed them.
static struct {
    uint32_t findings;
    uint32_t sites;  // A bit for each site that has a finding.
} ledger;

static void check(rille_code code) {
    if (code == RILLE_OK) return;
    fprintf(stderr, "rover: %s\n", rille_error_message());
    exit(1);
}

static void need(bool has_worked, const char *what) {
    if (has_worked) return;
    perror(what);
    exit(1);
}

static void write_pose(void) {
    char pose[64];
    double angle = (double)rille_now_us() / 1e7;
    int size = snprintf(pose, sizeof pose, "{\"x\": %.2f, \"y\": %.2f}", 20 * cos(angle), 20 * sin(angle));
    rille_code code = rille_write(client, "pose", name, pose, (size_t)size, POSE_US / 1000, NULL);
    // The next pose replaces this one, so there is no need to learn whether it was saved.
    if (code != RILLE_TIMED_OUT && code != RILLE_OUTCOME_UNKNOWN) check(code);
}

// The next event that has already arrived, or NULL.
static const rille_event *next_event(rille_subscription *subscription) {
    const rille_event *event;
    rille_code code = rille_subscription_next(subscription, 0, &event);
    if (code != RILLE_TIMED_OUT) check(code);
    return event;
}

static void watch_teammates(rille_subscription *teammates) {
    for (const rille_event *event; (event = next_event(teammates));) {
        const rille_record *record = &event->record;
        if (event->kind == RILLE_GAP) {
            printf("missed a warning from %s\n", record->id.origin);
        } else if (strcmp(record->id.kind, "warning") == 0) {
            printf("warning from %s: %.*s\n", record->id.origin, (int)record->size, (const char *)record->payload);
        } else {
            const rille_event **last = last_poses;
            while (*last && strcmp((*last)->record.id.origin, record->id.origin) != 0) last++;
            rille_free(*last);
            *last = event;
            continue;
        }
        rille_free(event);
    }
}

// Sends a collision warning, which passes any backlog of tiles. Two of those do no harm.
static void warn(void) {
    char text[320];
    int size = snprintf(text, sizeof text, "%s is reversing", name);
    const rille_receipt *receipt;
    rille_code code;
    do code = rille_write(client, "warning", "collision", text, (size_t)size, FOR_EVER, &receipt);
    while (code == RILLE_OUTCOME_UNKNOWN);
    check(code);
    rille_replication replication;
    check(rille_wait_replicated(client, receipt, FOR_EVER, &replication));
    puts(replication == RILLE_REPLICATED ? "a teammate has the warning" : "nobody confirmed the warning");
    rille_free(receipt);
}

// This rover's finding of a site, or NULL if it has saved none.
static const rille_event *saved_finding(const char *site) {
    // An empty batch waits for those that are still being saved.
    rille_code code;
    do code = rille_write_batch(client, NULL, 0, 0, FOR_EVER, NULL);
    while (code == RILLE_OUTCOME_UNKNOWN);
    check(code);

    rille_subscription *findings;
    check(rille_subscribe(client, (const char *[]){"finding"}, 1, &(rille_start){.replay = true}, FOR_EVER, &findings));
    const rille_event *event;
    while ((code = rille_subscription_next(findings, FOR_EVER, &event)) != RILLE_END) {
        check(code);
        const rille_record *record = &event->record;
        if (event->kind == RILLE_RECORD && !strcmp(record->id.origin, name) && !strcmp(record->key, site)) break;
        rille_free(event);
    }
    rille_subscription_close(findings);
    return event;
}

static void map_site(const char *site, uint64_t fence) {
    static const char tile[8000];
    char report[64];
    int size = snprintf(report, sizeof report, "basalt, grant %" PRIu64, fence);
    // Coarse tiles have the highest priority in the team file, so teammates get the rough picture first.
    const rille_new_record records[] = {
        {"map.coarse", site, tile, 500},
        {"map.medium", site, tile, 2000},
        {"map.fine", site, tile, 8000},
        {"finding", site, report, (size_t)size},
    };
    // A finding that is written twice is delivered twice. So after any crash, look before writing.
    const rille_event *finding;
    while (!(finding = saved_finding(site))) {
        rille_code code = rille_write_batch(client, records, 4, 0, FOR_EVER, NULL);
        if (code != RILLE_OUTCOME_UNKNOWN) check(code);
    }
    // Once the site is complete nobody will survey it again, so first get the finding off this rover.
    rille_receipt receipt = {finding->record.id, finding->record.key, finding->record.version};
    rille_replication replication;
    check(rille_wait_replicated(client, &receipt, FOR_EVER, &replication));
    rille_free(finding);

    const rille_outcome *outcome;
    rille_code code;
    do code = rille_complete(client, site, FOR_EVER, &outcome);
    while (code == RILLE_OUTCOME_UNKNOWN);
    check(code);
    if (outcome->kind == RILLE_DONE) printf("completed %s\n", site);
    rille_free(outcome);
}

// Maps each site that no other rover has taken, and then closes `done`. A site that it held before a crash is granted again.
static void *survey(void *done) {
    for (int number = 0; number < SITES; number++) {
        char site[16];
        snprintf(site, sizeof site, "site-%d", number);
        const rille_outcome *outcome;
        check(rille_claim(client, site, FOR_EVER, &outcome));
        if (outcome->kind == RILLE_GRANTED) map_site(site, outcome->fence);
        else printf("leaving %s to %s\n", site, outcome->node);
        rille_free(outcome);
    }
    close(*(int *)done);
    return NULL;
}

static rille_subscription *resume_findings(void) {
    rille_start start = {0};
    char *token = NULL;
    FILE *file = fopen("rover.ledger", "rb");
    if (file) {
        need(fread(&ledger, sizeof ledger, 1, file) && fread(&start.token_size, sizeof(size_t), 1, file), "rover.ledger");
        need((start.token = token = malloc(start.token_size)) && fread(token, start.token_size, 1, file), "rover.ledger");
        fclose(file);
    }
    rille_subscription *findings;
    check(rille_subscribe(client, (const char *[]){"finding"}, 1, &start, FOR_EVER, &findings));
    free(token);
    return findings;
}

static void collect_findings(rille_subscription *findings) {
    for (const rille_event *event; (event = next_event(findings)); rille_free(event)) {
        unsigned site;
        if (event->kind == RILLE_RECORD) ledger.findings++;
        if (sscanf(event->record.key, "site-%u", &site) == 1 && site < SITES) ledger.sites |= 1u << site;

        // One rename: a crash keeps both the finding and the token that has passed it, or neither.
        const rille_bytes *token;
        check(rille_subscription_token(findings, &token));
        FILE *file = fopen("rover.ledger.new", "wb");
        need(file && fwrite(&ledger, sizeof ledger, 1, file) && fwrite(&token->size, sizeof(size_t), 1, file) &&
                 fwrite(token->data, token->size, 1, file) && !fflush(file) && !fsync(fileno(file)) && !fclose(file) &&
                 !rename("rover.ledger.new", "rover.ledger"),
             "rover.ledger.new");
        rille_free(token);
    }
}

int main(int count, char **arguments) {
    if (count < 2 || count > 3) return fputs("usage: rover NODE_DIRECTORY [SECONDS_TO_LINGER]\n", stderr), 2;
    double linger_s = count == 3 ? atof(arguments[2]) : 1;
    need(chdir(arguments[1]) == 0, arguments[1]);
    setvbuf(stdout, NULL, _IOLBF, 0);

    const rille_status *status;
    check(rille_open(".", FOR_EVER, &client));
    check(rille_get_status(client, FOR_EVER, &status));
    name = status->node;
    rille_subscription *teammates, *findings = resume_findings();
    check(rille_subscribe(client, (const char *[]){"pose", "warning"}, 2, &(rille_start){.now = true}, FOR_EVER, &teammates));

    int done[2];
    pthread_t surveyor;
    need(pipe(done) == 0 && pthread_create(&surveyor, NULL, survey, &done[1]) == 0, "a second thread");
    struct pollfd sources[] = {
        {rille_subscription_fd(teammates), POLLIN, 0},
        {rille_subscription_fd(findings), POLLIN, 0},
        {done[0], POLLIN, 0},
    };
    for (uint64_t now, next_pose = 0, end = UINT64_MAX; (now = rille_now_us()) < end;) {
        if (now >= next_pose) {
            next_pose = now + POSE_US;
            write_pose();
        }
        now = rille_now_us();
        poll(sources, 3, now < next_pose ? (int)((next_pose - now + 999) / 1000) : 0);
        if (sources[0].revents) watch_teammates(teammates);
        if (sources[1].revents) collect_findings(findings);
        if (sources[2].revents) sources[2].fd = -1;
        if (end == UINT64_MAX && sources[2].fd < 0 && ledger.sites == (1u << SITES) - 1) {
            warn();
            end = rille_now_us() + (uint64_t)(linger_s * 1e6);
        }
    }

    printf("findings: %" PRIu32 "\n", ledger.findings);
    for (const rille_event **last = last_poses; *last; rille_free(*last++)) {
        const rille_record *pose = &(*last)->record;
        const char *when = rille_is_expired(pose) ? "was last seen" : "is";
        printf("%s %s at %.*s\n", pose->id.origin, when, (int)pose->size, (const char *)pose->payload);
    }
    pthread_join(surveyor, NULL);
    rille_subscription_close(findings);
    rille_subscription_close(teammates);
    rille_free(status);
    rille_close(client);
}
