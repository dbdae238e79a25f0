// A survey rover: cmake -S examples -B build && cmake --build build && build/rover-cpp NODE_DIRECTORY [LINGER_S]
//
// It uses the types of a team made by `rille init`. Run it on several nodes, and they share out the sites.
// Kill it or its node at any moment and start it again: no finding is counted twice, and none is missed.

#include <fcntl.h>
#include <unistd.h>

#include <atomic>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <future>
#include <iostream>
#include <map>
#include <rille.hpp>
#include <set>
#include <sstream>
#include <thread>

using namespace std::chrono_literals;
using Event = rille::Owned<rille_event>;

const std::set<std::string> SITES = {"site-0", "site-1", "site-2", "site-3"};

void say(const std::string &line) { std::cout << line + "\n" << std::flush; }

// Makes a call again if the node has gone away during it. Only for calls that do no harm twice.
template <class Call> auto insist(Call call) {
    for (;;) try {
        return call();
    } catch (const rille::Error &error) {
        if (error.code() != RILLE_OUTCOME_UNKNOWN) throw;
    }
}

struct Rover {
    const rille::Client client;
    const std::string name = client.status()->node;
    std::atomic<bool> is_on = true;

    // Publishes a pose ten times a second.
    void drive() const {
        for (; is_on; std::this_thread::sleep_for(100ms)) insist([&] {
            const double angle = static_cast<double>(rille_now_us()) / 1e7;
            std::ostringstream pose;
            pose << "{\"x\": " << 20 * std::cos(angle) << ", \"y\": " << 20 * std::sin(angle) << "}";
            return client.write("pose", name, pose.str());
        });
    }

    // Heeds warnings, and keeps each rover's last pose. The node never delivers one after its expiry, but a program may keep it.
    std::map<std::string, Event> watch_teammates() const {
        std::map<std::string, Event> last_poses;
        for (auto events = client.subscribe({"pose", "warning"}, rille::start::now()); is_on;) {
            auto event = events.next(100ms);
            if (!event) continue;
            const std::string origin = event->record.id.origin, kind = event->record.id.kind;
            if (event->kind == RILLE_GAP) say("missed a warning from " + origin);
            else if (kind == "warning") say("warning from " + origin + ": " + std::string(rille::payload(event->record)));
            else last_poses[origin] = std::move(event);
        }
        return last_poses;
    }

    // Sends a collision warning, which passes any backlog of tiles.
    void warn() const {
        const auto receipt = insist([&] { return client.write("warning", "collision", name + " is reversing"); });
        say(client.wait_replicated(*receipt) == RILLE_REPLICATED ? "a teammate has the warning" : "nobody confirmed the warning");
    }

    // This rover's finding of a site, or null if it has saved none.
    Event saved_finding(const std::string &site) const {
        client.write_batch({});  // This waits for the batches that are still being saved.
        auto findings = client.replay({"finding"});
        while (auto event = findings.next()) {
            if (event->kind == RILLE_RECORD && event->record.id.origin == name && event->record.key == site) return event;
        }
        return nullptr;
    }

    void map_site(const std::string &site, uint64_t fence) const {
        const std::string tile(8000, '\0'), report = "basalt, grant " + std::to_string(fence);
        // A finding that is written twice is delivered twice. So after any crash, look before writing.
        Event finding;
        while (!(finding = saved_finding(site))) {
            // Coarse tiles have the highest priority in the team file, so teammates get the rough picture first.
            client.write_batch({
                {"map.coarse", site.c_str(), tile.data(), 500},
                {"map.medium", site.c_str(), tile.data(), 2000},
                {"map.fine", site.c_str(), tile.data(), 8000},
                {"finding", site.c_str(), report.data(), report.size()},
            });
        }
        // Once the site is complete nobody will survey it again, so first get the finding off this rover.
        client.wait_replicated(rille::receipt_of(finding->record));
        if (client.complete(site)->kind == RILLE_DONE) say("completed " + site);
    }

    // Maps each site that no other rover has taken. A site that it held before a crash is granted again.
    void survey() const {
        for (const auto &site : SITES) insist([&] {
            const auto outcome = client.claim(site);
            if (outcome->kind == RILLE_GRANTED) map_site(site, outcome->fence);
            else say("leaving " + site + " to " + outcome->node);
        });
    }

    // Enters each finding exactly once, until every site has one. The file has a line for each, an empty one, and the token.
    size_t collect_findings(const std::filesystem::path &path) const {
        std::multiset<std::string> sites;
        std::ifstream file(path, std::ios::binary);
        for (std::string site; std::getline(file, site) && !site.empty();) sites.insert(site);
        const std::string token(std::istreambuf_iterator<char>(file), {});

        auto findings = client.subscribe({"finding"}, rille::start::after(token));
        while (!std::includes(sites.begin(), sites.end(), SITES.begin(), SITES.end())) {
            const auto event = findings.next();
            if (event->kind == RILLE_RECORD && SITES.count(event->record.key)) sites.insert(event->record.key);
            std::string ledger;
            for (const auto &site : sites) ledger += site + "\n";
            replace_file(path, ledger + "\n" + findings.token());
        }
        return sites.size();
    }

    // One rename: a crash keeps both the finding and the token that has passed it, or neither.
    static void replace_file(const std::filesystem::path &path, const std::string &content) {
        const auto draft = path.string() + ".new";
        const int file = creat(draft.c_str(), 0644);
        if (file < 0 || write(file, content.data(), content.size()) != ssize_t(content.size()) || fsync(file) || close(file)) {
            throw std::system_error(errno, std::generic_category(), draft);
        }
        std::filesystem::rename(draft, path);
    }
};

// Runs a job on a thread of its own. A failure ends the program.
template <class Job> auto start(Job job) {
    return std::async(std::launch::async, [job] {
        try {
            return job();
        } catch (const std::exception &error) {
            std::cerr << "rover: " << error.what() << "\n";
            std::_Exit(1);
        }
    });
}

int main(int count, char **arguments) {
    if (count < 2 || count > 3) return std::cerr << "usage: rover-cpp NODE_DIRECTORY [SECONDS_TO_LINGER]\n", 2;
    const std::filesystem::path node = arguments[1];
    const std::chrono::duration<double> linger(count == 3 ? std::atof(arguments[2]) : 1);
    Rover rover{rille::Client(node.c_str(), rille::Timeout())};

    auto driving = start([&] { rover.drive(); });
    auto watching = start([&] { return rover.watch_teammates(); });
    auto collecting = start([&] { return rover.collect_findings(node / "rover-cpp.ledger"); });
    start([&] {
        rover.survey();
        collecting.wait();
        rover.warn();
    }).wait();
    std::this_thread::sleep_for(linger);
    rover.is_on = false;

    say("findings: " + std::to_string(collecting.get()));
    for (const auto &[origin, pose] : watching.get()) {
        const auto when = rille_is_expired(&pose->record) ? " was last seen at " : " is at ";
        say(origin + when + std::string(rille::payload(pose->record)));
    }
}
