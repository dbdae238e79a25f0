// Every call of librille, on real nodes. python/tests/test_c.py builds it, and runs `calls CASE NODE_DIRECTORY...`.

#include <poll.h>

#include <cstring>
#include <fstream>
#include <functional>
#include <iostream>
#include <map>
#include <rille.hpp>
#include <thread>

using namespace std::chrono_literals;
using namespace std::string_literals;
using rille::Client;

#define EXPECT(condition) \
    if (!(condition)) std::cerr << "line " << __LINE__ << ": " #condition "; " << rille_error_message() << "\n", std::abort()
#define REFUSED(call, code, words) EXPECT((call) == (code) && std::strstr(rille_error_message(), words))

static char **nodes;

static rille_code thrown_by(std::function<void()> call) {
    try {
        call();
    } catch (const rille::Error &error) {
        return error.code();
    }
    return RILLE_OK;
}

static bool is_readable(int descriptor, int timeout_ms) {
    pollfd source{descriptor, POLLIN, 0};
    return poll(&source, 1, timeout_ms) == 1;
}

// The next item, as a program with a poll loop gets it.
template <class Stream> static auto polled(Stream &stream) {
    for (;;) {
        EXPECT(is_readable(stream.fd(), 60'000));
        if (auto item = stream.next(0ms)) return item;
    }
}

// Has the test do something to the first node, and waits until it has.
static void ask(const char *action) {
    std::cout << action << std::endl;
    std::string answer;
    EXPECT(std::getline(std::cin, answer));
}

static void records() {
    const Client lander(nodes[0]), rover(nodes[1]);
    const auto status = lander.status();
    EXPECT(status->node == "lander"s && status->peer_count == 2 && status->peers[1].node == "rover-2"s);
    EXPECT(status->peers[0].link == RILLE_LINK_UP && status->disk_used > 0);
    EXPECT(status->peers[0].radio_count == 1 && status->peers[0].radios[0].radio == "radio"s);
    const auto team = lander.team_status();
    EXPECT(team.size() == 3 && team.begin()->version == std::string(rille_version()) && team.begin()->hears_count > 0);
    EXPECT(team.begin()->reach == RILLE_REACH_UP && team.begin()->blocked == ""s);

    const auto binary = "\0\xff tile"s;
    const auto receipt = lander.write("map.coarse", "3/é", binary);
    EXPECT(receipt->id.origin == "lander"s && receipt->key == "3/é"s && receipt->id.boot == status->boot);
    EXPECT(lander.wait_replicated(*receipt) == RILLE_REPLICATED);
    EXPECT(lander.wait_received(*receipt, "rover-1") == RILLE_REPLICATED);
    auto tiles = rover.subscribe({"map.coarse"});
    const auto event = tiles.next();
    EXPECT(event->kind == RILLE_RECORD && rille::payload(event->record) == binary && !rille_is_expired(&event->record));

    rover.write("map.coarse", "3/é", "");
    const auto winner = rover.get("map.coarse", "3/é");
    EXPECT(winner.size() == 1 && winner->items[0].size == 0 && winner->items[0].version > receipt->version);
    EXPECT(rover.get_each_origin("map.coarse", "3/é").size() == 2 && rover.get("map.coarse", "none").size() == 0);

    const auto deletion = rover.delete_key("map.coarse", "3/é");
    auto change = tiles.next();
    while (change->kind == RILLE_RECORD) change = tiles.next();
    EXPECT(change->kind == RILLE_DELETION && change->record.key == "3/é"s && change->record.version == deletion->version);

    rover.write("map.coarse", "3/5", "swept");
    const auto swept = rover.delete_prefix("map.coarse", "3/");
    while (change->kind != RILLE_PREFIX_DELETION) change = tiles.next();
    EXPECT(change->record.key == "3/"s && change->record.version == swept->version && swept->key == "3/\xff"s);
    EXPECT(rover.wait_received(*swept, "lander") == RILLE_REPLICATED && lander.get("map.coarse", "3/5").size() == 0);

    std::vector<std::string> keys;
    std::vector<rille_new_record> batch;
    for (int number = 10'000; number < 13'000; number++) keys.push_back("4/" + std::to_string(number));
    for (const auto &key : keys) batch.push_back({"map.coarse", key.c_str(), key.data(), key.size()});
    const auto receipts = rover.write_batch(batch);
    EXPECT(receipts.size() == keys.size() && receipts->items[2999].key == keys.back());
    std::vector<std::string> scanned;
    auto scan = rover.scan("map.coarse", "4/");
    while (const auto page = scan.next()) {
        for (const auto &value : page) scanned.emplace_back(rille::payload(value));
    }
    EXPECT(scanned == keys);

    const std::string largest(16 << 20, 'x');
    lander.write("diagnostics", "dump", largest);
    EXPECT(rille::payload(lander.get("diagnostics", "dump")->items[0]) == largest);
}

static void places() {
    const Client client(nodes[0]);
    client.write("finding", "first", "");
    auto present = client.subscribe({"finding"}, rille::start::now());
    EXPECT(!present.next(0ms) && !present.next(20ms) && !present.has_ended());
    const auto token = present.token();
    client.write("finding", "second", "");
    EXPECT(present.token() == token && polled(present)->record.key == "second"s && present.token() != token);

    client.acknowledge("reader", token);
    for (const auto &start : {rille::start::after(token), rille::start::cursor("reader")}) {
        auto replay = client.replay({"finding"}, start);
        EXPECT(replay.next()->record.key == "second"s && !replay.next() && replay.has_ended());
    }
    client.delete_cursor("reader");
    EXPECT(client.replay({"finding"}, rille::start::cursor("reader")).next()->record.key == "first"s);

    // Streams outlive their client.
    auto orphan = Client(nodes[0]).replay({"finding"});
    EXPECT(polled(orphan)->record.key == "first"s);
}

static void expiry() {
    const Client client(nodes[0]);
    auto warnings = client.subscribe({"warning"});
    const auto receipt = client.write("warning", "unread", "");
    std::this_thread::sleep_for(2200ms);
    const auto gap = warnings.next();
    EXPECT(gap->kind == RILLE_GAP && gap->record.id.seq == receipt->id.seq);
    EXPECT(client.wait_replicated(*receipt) == RILLE_UNCONFIRMED);
    const auto finding = client.write("finding", "", "");
    EXPECT(thrown_by([&] { client.wait_replicated(*finding, 50ms); }) == RILLE_TIMED_OUT);
    EXPECT(thrown_by([&] { (void)client.claim("site", 50ms); }) == RILLE_TIMED_OUT);
    const rille_outcome *outcome;
    REFUSED(rille_claim(client.handle(), "site", 500, &outcome), RILLE_TIMED_OUT, "waiting for rover");
    EXPECT(client.claim_within("pit", 50ms)->kind == RILLE_GIVEN_UP && client.claim_any({"pit"}, 50ms)->kind == RILLE_GIVEN_UP);
    EXPECT(client.status()->peers[0].owed_mission_critical > 0);
}

static void tasks() {
    const Client lander(nodes[0]), rover(nodes[1]);
    auto watch = rover.watch_claims();
    const auto grant = lander.claim("site"), refusal = rover.claim("site");
    EXPECT(grant->kind == RILLE_GRANTED && refusal->kind == RILLE_REFUSED && refusal->node == "lander"s);
    for (auto task = polled(watch); task->state != RILLE_TASK_HELD;) task = polled(watch);
    const auto mine = lander.my_tasks();
    EXPECT(mine.size() == 1 && mine->items[0].name == "site"s && mine->items[0].fence == grant->fence);
    EXPECT(rover.release("site")->kind == RILLE_NOT_HOLDER && lander.release("site")->kind == RILLE_DONE);

    const auto second = rover.claim("site");
    EXPECT(second->fence > grant->fence && lander.revoke("site", grant->fence)->kind == RILLE_REFUSED);
    EXPECT(lander.revoke("site", second->fence)->kind == RILLE_REVOKED);
    EXPECT(lander.claim("site")->kind == RILLE_GRANTED && lander.complete("site")->kind == RILLE_DONE);
    EXPECT(rover.claim("site")->kind == RILLE_ALREADY_COMPLETED);
    EXPECT(lander.claims()->items[0].state == RILLE_TASK_COMPLETED);

    EXPECT(lander.claim("x")->kind == RILLE_GRANTED && lander.claim("y")->kind == RILLE_GRANTED && lander.held().size() == 2);
    EXPECT(lander.release_no_wait("x")->kind == RILLE_SAVED && lander.complete_no_wait("y")->kind == RILLE_SAVED);
    EXPECT(lander.held().size() == 0 && lander.my_tasks().size() == 0);
    EXPECT(rover.claim("x")->kind == RILLE_GRANTED && rover.claim("y")->kind == RILLE_ALREADY_COMPLETED);

    const auto picked = lander.claim_any({"x", "y", "day/1", "day/2"});
    EXPECT(picked->kind == RILLE_GRANTED && picked->task == "day/1"s && picked->fence == 1);
    EXPECT(rover.claim_within("day/2", 60s)->kind == RILLE_GRANTED && lander.claim_any({"x", "day/2"})->kind == RILLE_NONE_FREE);

    const auto early = lander.close_tasks("day/");
    EXPECT(early->kind == RILLE_REFUSED && early->task == "day/1"s && early->node == "lander"s && early->fence == 1);
    for (auto task = polled(watch); task->name != "day/2"s;) task = polled(watch);
    EXPECT(lander.complete("day/1")->kind == RILLE_DONE && rover.release("day/2")->kind == RILLE_DONE);
    EXPECT(lander.close_tasks("day/")->kind == RILLE_DONE && rover.claim("day/2")->kind == RILLE_CLOSED);
    for (auto task = polled(watch); task->state != RILLE_TASK_CLOSED;) task = polled(watch);
}

static void files() {
    const Client lander(nodes[0]), rover(nodes[1]);
    const std::string content(300'000, 'x'), source = nodes[0] + "/../source"s, folder = nodes[0] + "/.."s;
    std::ofstream(source) << content;
    const auto sent = lander.send_file("file", source, {"scan.laz", true, false});
    EXPECT(sent->state == RILLE_FILE_OFFERED && sent->size == content.size() && sent->recipient_count == 2);
    const auto got = rover.receive_file("file", "scan.laz", folder, 60s);
    EXPECT(got->id == sent->id && got->origin == "lander"s && !std::memcmp(got->sha256, sent->sha256, 32));
    std::ifstream saved(folder + "/scan.laz");
    EXPECT(std::string(std::istreambuf_iterator<char>(saved), {}) == content);
    rover.remove_file("file", "scan.laz", got->id);
    EXPECT(rover.transfers()->items[0].state == RILLE_FILE_REMOVED);
    REFUSED(rille_send_file(lander.handle(), "file", "/no/such", nullptr, -1, nullptr), RILLE_FILE, "/no/such");
    EXPECT(thrown_by([&] { rover.receive_file("file", "other", folder, 50ms); }) == RILLE_TIMED_OUT);
}

static void restarts() {
    const Client client(nodes[0], 60s);
    auto findings = client.subscribe({"finding"});
    for (const auto key : {"a", "b", "c", "d", "e"}) {
        // The client has been idle since its node was killed, so it must not take this write for one of unknown outcome.
        client.write("finding", key, "");
        EXPECT(polled(findings)->record.key == std::string(key));
        ask("restart");
    }

    ask("back up");
    client.write("map.coarse", "tile", "lost");
    ask("restore");
    const Client later(nodes[0]);
    later.resume();
    later.restore_floors(client.save_floors());
    EXPECT(thrown_by([&] { later.get("map.coarse", "tile"); }) == RILLE_CATCHING_UP);
    later.forget_floors("map.coarse");
    later.resume();
    EXPECT(later.get("map.coarse", "tile").size() == 0);

    ask("kill");
    EXPECT(thrown_by([&] { Client(nodes[0], 100ms).status(); }) == RILLE_NODE_DOWN);
    EXPECT(thrown_by([&] { client.write("finding", "", "", 100ms); }) == RILLE_TIMED_OUT);
}

static void threads() {
    const Client client(nodes[0]);
    const auto unheard = client.write("finding", "", "");
    std::thread waiter([&] { EXPECT(thrown_by([&] { client.wait_replicated(*unheard, 300ms); }) == RILLE_TIMED_OUT); });
    std::vector<std::thread> writers;
    for (int number = 0; number < 8; number++) writers.emplace_back([&, key = std::to_string(number)] {
        for (int round = 0; round < 100; round++) {
            client.write("diagnostics", key, std::to_string(round));
            EXPECT(rille::payload(client.get("diagnostics", key)->items[0]) == std::to_string(round));
        }
    });
    for (auto &writer : writers) writer.join();
    waiter.join();
}

static void commands() {
    const Client lander(nodes[0]), rover(nodes[1]);
    auto requests = rover.serve("command");
    EXPECT(thrown_by([&] { lander.call("command", "rover-1", "late", 200ms); }) == RILLE_OUTCOME_UNKNOWN);
    EXPECT(!requests.next(0ms));
    std::thread caller([&] { EXPECT(lander.call("command", "rover-1", "dri\0ll"s) == "do\0ne"s); });
    const auto request = polled(requests);
    EXPECT(request->caller == "lander"s && rille::payload(*request) == "dri\0ll"s && request->deadline_us > rille_now_us());
    rover.reply(*request, "do\0ne"s);
    caller.join();
    REFUSED(rille_call(lander.handle(), "command", nullptr, "", 0, -1, nullptr), RILLE_INVALID, "`to`");
    REFUSED(rille_reply(rover.handle(), nullptr, "", 0, -1), RILLE_INVALID, "`request`");
    EXPECT(thrown_by([&] { rover.serve("finding"); }) == RILLE_INVALID);
}

static void mistakes() {
    const Client owner(nodes[0]);
    const auto client = owner.handle();
    const auto stale = owner.write("diagnostics", "", "");
    const rille_receipt *receipt = stale.get();
    REFUSED(rille_write(nullptr, "finding", "", "", 0, -1, &receipt), RILLE_INVALID, "`client` is a null pointer");
    EXPECT(!receipt);
    REFUSED(rille_write(client, nullptr, "", "", 0, -1, nullptr), RILLE_INVALID, "`kind` is a null pointer");
    REFUSED(rille_write(client, "finding", "a\xff", "", 0, -1, nullptr), RILLE_INVALID, "`key` is not UTF-8 from byte 1");
    REFUSED(rille_write(client, "finding", "", nullptr, 1, -1, nullptr), RILLE_INVALID, "`payload`");
    REFUSED(rille_write(client, "finding", "", "", SIZE_MAX, -1, nullptr), RILLE_TOO_LARGE, "16 MiB");
    REFUSED(rille_write(client, "finding", std::string(256, 'k').c_str(), "", 0, -1, nullptr), RILLE_TOO_LARGE, "255");
    REFUSED(rille_write(client, "fnding", "", "", 0, -1, nullptr), RILLE_INVALID, "fnding");
    REFUSED(rille_write_batch(client, nullptr, 1, 0, -1, nullptr), RILLE_INVALID, "`records`");
    const rille_new_record batch[] = {{"finding", "", "", 0}, {"finding", nullptr, "", 0}};
    REFUSED(rille_write_batch(client, batch, 2, 0, -1, nullptr), RILLE_INVALID, "`key`");
    REFUSED(rille_write_batch(client, batch, SIZE_MAX, 0, -1, nullptr), RILLE_TOO_LARGE, "`records`");
    REFUSED(rille_write_batch(client, batch, 1, UINT64_MAX, -1, nullptr), RILLE_INVALID, "future");
    REFUSED(rille_delete(client, "finding", "k", -1, nullptr), RILLE_INVALID, "latest");
    EXPECT(thrown_by([&] { owner.write("finding", "a\0b"s, ""); }) == RILLE_INVALID);

    rille_replication replication;
    const rille_receipt blank{};
    REFUSED(rille_wait_replicated(client, nullptr, -1, &replication), RILLE_INVALID, "`receipt`");
    REFUSED(rille_wait_replicated(client, &blank, -1, &replication), RILLE_INVALID, "`receipt->id.kind`");
    REFUSED(rille_wait_replicated(client, stale.get(), -1, nullptr), RILLE_INVALID, "`replication`");
    REFUSED(rille_wait_received(client, stale.get(), nullptr, -1, &replication), RILLE_INVALID, "`node`");
    REFUSED(rille_get(client, "pose", "", false, -1, nullptr), RILLE_INVALID, "`values`");
    const rille_outcome *outcome;
    REFUSED(rille_claim(client, "site", -1, nullptr), RILLE_INVALID, "`outcome`");
    REFUSED(rille_claim_any(client, nullptr, 1, -1, -1, &outcome), RILLE_INVALID, "`tasks`");
    REFUSED(rille_restore_floors(client, "junk", 4), RILLE_INVALID, "floors");
    REFUSED(rille_acknowledge(client, "reader", "junk", 4, -1), RILLE_INVALID, "token");

    rille_client *other;
    REFUSED(rille_open(nullptr, 0, &other), RILLE_INVALID, "`path`");
    REFUSED(rille_open("", 0, &other), RILLE_INVALID, "empty");
    rille_subscription *subscription;
    const char *kinds[] = {"finding", nullptr};
    const rille_start both{nullptr, 0, "reader", true, false};
    REFUSED(rille_subscribe(client, kinds, 2, nullptr, -1, &subscription), RILLE_INVALID, "`kinds[]`");
    REFUSED(rille_subscribe(client, kinds, 1, &both, -1, &subscription), RILLE_INVALID, "only one");
    const rille_event *event;
    REFUSED(rille_subscription_next(subscription, 0, &event), RILLE_INVALID, "`subscription`");
    EXPECT(rille_subscription_fd(nullptr) == -1 && rille_watch_fd(nullptr) == -1 && rille_is_expired(nullptr));
    rille_free(nullptr), rille_close(nullptr), rille_scan_close(nullptr);
    rille_subscription_close(nullptr), rille_watch_close(nullptr);

    EXPECT(!owner.replay({"finding"}).next() && owner.claims().size() == 0);
}

static void wants() {
    const Client lander(nodes[0]), rover(nodes[1]);
    auto want = rover.want("map.coarse", {"3/4"}, {"5/"});
    EXPECT(!want.next(0ms));
    lander.write("map.coarse", "4/4", "unwanted");
    const auto receipt = lander.write("map.coarse", "5/é", "wanted");
    const auto value = polled(want);
    EXPECT(value->kind == RILLE_RECORD && value->record.key == "5/é"s && rille::payload(value->record) == "wanted");
    EXPECT(rover.fetch("map.coarse", "5/é", 60s)->version == receipt->version);
    EXPECT(thrown_by([&] { rover.fetch("map.coarse", "5/é", 100ms, receipt->version); }) == RILLE_TIMED_OUT);
    lander.delete_key("map.coarse", "5/é");
    EXPECT(want.next()->kind == RILLE_DELETION);

    EXPECT(thrown_by([&] { rover.want("finding", {"a"}); }) == RILLE_INVALID);
    rille_want *none;
    REFUSED(rille_want_open(rover.handle(), "map.coarse", nullptr, 0, nullptr, 0, -1, &none), RILLE_INVALID, "a key or a prefix");
    REFUSED(rille_want_open(rover.handle(), "map.coarse", nullptr, 1, nullptr, 0, -1, &none), RILLE_INVALID, "`keys`");
    EXPECT(!none && rille_want_fd(none) == -1);
    rille_want_close(none);
}

static void conflict() {
    const Client client(nodes[0]);
    const auto value = client.get("map.coarse", "tile");
    EXPECT(value.size() == 1 && rille::payload(value->items[0]) == "earlier" && value->conflict_count == 1);
    EXPECT(value->conflicts[0].kind == RILLE_RECORD && rille::payload(value->conflicts[0].record) == "later");
    const auto page = client.scan("map.coarse", "gone").next();
    EXPECT(page->conflict_count == 1 && page->conflicts[0].kind == RILLE_DELETION && client.status()->conflicts == 2);
    client.write("map.coarse", "tile", "last");
    EXPECT(client.get("map.coarse", "tile")->conflict_count == 0 && client.status()->conflicts == 1);
}

int main(int, char **arguments) {
    nodes = arguments + 2;
    const std::map<std::string, void (*)()> cases = {
        {"records", records},   {"places", places},   {"expiry", expiry},     {"tasks", tasks},
        {"restarts", restarts}, {"threads", threads}, {"mistakes", mistakes}, {"files", files},
        {"commands", commands}, {"wants", wants},     {"conflict", conflict},
    };
    cases.at(arguments[1])();
}
