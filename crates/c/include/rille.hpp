// librille for C++17: the calls of rille.h, which documents them, with results and handles that free themselves.
// A call that fails throws rille::Error. Text must be UTF-8, and a payload may be any bytes.

#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "rille.h"

namespace rille {

class Error : public std::runtime_error {
public:
    Error(rille_code code, const char *message) : std::runtime_error(message), code_(code) {}
    rille_code code() const noexcept { return code_; }

private:
    rille_code code_;
};

// A call's time limit. Without a duration there is none. One that has passed, such as a negative one, does not wait.
struct Timeout {
    Timeout() = default;
    template <class Rep, class Period> Timeout(std::chrono::duration<Rep, Period> limit) {
        const double rounded_up = std::chrono::duration<double, std::milli>(limit).count() + 0.999;
        ms = rounded_up > INT32_MAX ? -1 : static_cast<int32_t>(std::max(0.0, rounded_up));
    }
    int32_t ms = -1;
};

// A name or a key, borrowed for one call.
struct Text {
    Text(const char *text) : c_str(text) {}
    Text(const std::string &text) : c_str(text.c_str()) {
        if (text.find('\0') != std::string::npos) throw Error(RILLE_INVALID, "a name or a key has a zero byte");
    }
    const char *c_str;
};

inline std::string_view payload(const rille_record &record) {
    return {static_cast<const char *>(record.payload), record.size};
}

inline std::string_view payload(const rille_request &request) {
    return {static_cast<const char *>(request.payload), request.size};
}

// What a wait needs to know of a record. It points into the record.
inline rille_receipt receipt_of(const rille_record &record) { return {record.id, record.key, record.version}; }

namespace detail {

template <auto close> struct Close {
    template <class T> void operator()(T *owned) const noexcept { close(owned); }
};

template <class T, auto close> using Handle = std::unique_ptr<T, Close<close>>;

inline void check(rille_code code) {
    if (code != RILLE_OK) throw Error(code, rille_error_message());
}

// Makes a call whose last argument gets a result or a handle.
template <class Owner, class Call, class... Arguments> Owner take(Call call, Arguments... arguments) {
    typename Owner::pointer out = nullptr;
    check(call(arguments..., &out));
    return Owner(out);
}

}  // namespace detail

// A result, which stays valid after its client is gone.
template <class T> using Owned = detail::Handle<const T, rille_free>;

// Owned results with `items` and `count`, for a range-based loop.
template <class T> struct List : Owned<T> {
    using Owned<T>::Owned;
    auto begin() const { return this->get()->items; }
    auto end() const { return begin() + size(); }
    size_t size() const { return this->get()->count; }
};

namespace detail {

inline std::vector<const char *> texts(const std::vector<std::string> &strings) {
    std::vector<const char *> texts;
    for (const auto &string : strings) texts.push_back(Text(string).c_str);
    return texts;
}

template <class Call, class Source> std::string take_bytes(Call call, Source *source) {
    const auto bytes = take<Owned<rille_bytes>>(call, source);
    return {static_cast<const char *>(bytes->data), bytes->size};
}

// A stream's next item, or null if the time is up.
template <class T, class Call, class Stream> Owned<T> take_in_time(Call next, Stream *stream, Timeout timeout) {
    const T *item = nullptr;
    if (const auto code = next(stream, timeout.ms, &item); code != RILLE_TIMED_OUT) check(code);
    return Owned<T>(item);
}

}  // namespace detail

class Scan {
public:
    // The next page, or null after the last.
    List<rille_values> next(Timeout timeout = {}) {
        const rille_values *page = nullptr;
        if (const auto code = rille_scan_next(scan_.get(), timeout.ms, &page); code != RILLE_END) detail::check(code);
        return List<rille_values>(page);
    }

private:
    friend class Client;
    using Handle = detail::Handle<rille_scan, rille_scan_close>;
    explicit Scan(Handle scan) : scan_(std::move(scan)) {}
    Handle scan_;
};

class Subscription {
public:
    // The next event, or null if the time is up or a replay has ended.
    Owned<rille_event> next(Timeout timeout = {}) {
        const rille_event *event = nullptr;
        const auto code = rille_subscription_next(events_.get(), timeout.ms, &event);
        has_ended_ = code == RILLE_END;
        if (!has_ended_ && code != RILLE_TIMED_OUT) detail::check(code);
        return Owned<rille_event>(event);
    }
    bool has_ended() const noexcept { return has_ended_; }
    int fd() const noexcept { return rille_subscription_fd(events_.get()); }
    std::string token() const { return detail::take_bytes(rille_subscription_token, events_.get()); }

private:
    friend class Client;
    using Handle = detail::Handle<rille_subscription, rille_subscription_close>;
    explicit Subscription(Handle events) : events_(std::move(events)) {}
    Handle events_;
    bool has_ended_ = false;
};

// The team sends its values first for as long as it lives.
class Want {
public:
    // The next value or deletion, or null if the time is up.
    Owned<rille_event> next(Timeout timeout = {}) {
        return detail::take_in_time<rille_event>(rille_want_next, want_.get(), timeout);
    }
    int fd() const noexcept { return rille_want_fd(want_.get()); }

private:
    friend class Client;
    using Handle = detail::Handle<rille_want, rille_want_close>;
    explicit Want(Handle want) : want_(std::move(want)) {}
    Handle want_;
};

class Watch {
public:
    // The next task that is new or has changed, or null if the time is up.
    Owned<rille_task> next(Timeout timeout = {}) {
        return detail::take_in_time<rille_task>(rille_watch_next, tasks_.get(), timeout);
    }
    int fd() const noexcept { return rille_watch_fd(tasks_.get()); }

private:
    friend class Client;
    using Handle = detail::Handle<rille_watch, rille_watch_close>;
    explicit Watch(Handle tasks) : tasks_(std::move(tasks)) {}
    Handle tasks_;
};

class Requests {
public:
    // The next command, or null if the time is up.
    Owned<rille_request> next(Timeout timeout = {}) {
        return detail::take_in_time<rille_request>(rille_requests_next, requests_.get(), timeout);
    }
    int fd() const noexcept { return rille_requests_fd(requests_.get()); }

private:
    friend class Client;
    using Handle = detail::Handle<rille_requests, rille_requests_close>;
    explicit Requests(Handle requests) : requests_(std::move(requests)) {}
    Handle requests_;
};

// Where a subscription starts. It borrows the token or the name for one call.
namespace start {

inline rille_start beginning() { return {}; }
inline rille_start after(std::string_view token) { return {token.data(), token.size(), nullptr, false, false}; }
inline rille_start cursor(Text name) {
    if (!name.c_str) throw Error(RILLE_INVALID, "a cursor's name is a null pointer");
    return {nullptr, 0, name.c_str, false, false};
}
inline rille_start now() { return {nullptr, 0, nullptr, true, false}; }

}  // namespace start

// Threads may share a client.
class Client {
public:
    explicit Client(Text path, Timeout patience = std::chrono::seconds(10))
        : client_(detail::take<Handle>(rille_open, path.c_str, patience.ms)) {}

    // For the calls of rille.h.
    const rille_client *handle() const noexcept { return client_.get(); }

    Owned<rille_receipt> write(Text kind, Text key, std::string_view payload, Timeout timeout = {}) const {
        return take<Owned<rille_receipt>>(rille_write, kind.c_str, key.c_str, payload.data(), payload.size(), timeout.ms);
    }
    List<rille_receipts> write_batch(const std::vector<rille_new_record> &records, Timeout timeout = {},
                                     uint64_t made_us = 0) const {
        return take<List<rille_receipts>>(rille_write_batch, records.data(), records.size(), made_us, timeout.ms);
    }
    Owned<rille_receipt> delete_key(Text kind, Text key, Timeout timeout = {}) const {
        return take<Owned<rille_receipt>>(rille_delete, kind.c_str, key.c_str, timeout.ms);
    }
    Owned<rille_receipt> delete_prefix(Text kind, Text prefix, Timeout timeout = {}) const {
        return take<Owned<rille_receipt>>(rille_delete_prefix, kind.c_str, prefix.c_str, timeout.ms);
    }
    rille_replication wait_replicated(const rille_receipt &receipt, Timeout timeout = {}) const {
        rille_replication replication;
        detail::check(rille_wait_replicated(handle(), &receipt, timeout.ms, &replication));
        return replication;
    }
    rille_replication wait_received(const rille_receipt &receipt, Text node, Timeout timeout = {}) const {
        rille_replication replication;
        detail::check(rille_wait_received(handle(), &receipt, node.c_str, timeout.ms, &replication));
        return replication;
    }

    List<rille_values> get(Text kind, Text key, Timeout timeout = {}) const {
        return take<List<rille_values>>(rille_get, kind.c_str, key.c_str, false, timeout.ms);
    }
    List<rille_values> get_each_origin(Text kind, Text key, Timeout timeout = {}) const {
        return take<List<rille_values>>(rille_get, kind.c_str, key.c_str, true, timeout.ms);
    }
    Scan scan(Text kind, Text prefix = "", bool each_origin = false) const {
        return Scan(take<Scan::Handle>(rille_scan_open, kind.c_str, prefix.c_str, each_origin));
    }

    Want want(Text kind, const std::vector<std::string> &keys, const std::vector<std::string> &prefixes = {},
              Timeout timeout = {}) const {
        const auto names = detail::texts(keys), starts = detail::texts(prefixes);
        return Want(take<Want::Handle>(rille_want_open, kind.c_str, names.data(), names.size(), starts.data(),
                                       starts.size(), timeout.ms));
    }
    Owned<rille_record> fetch(Text kind, Text key, Timeout timeout, uint64_t newer_than = 0) const {
        return take<Owned<rille_record>>(rille_fetch, kind.c_str, key.c_str, newer_than, timeout.ms);
    }

    Subscription subscribe(const std::vector<std::string> &kinds, rille_start start = {}, Timeout timeout = {}) const {
        const auto names = detail::texts(kinds);
        return Subscription(take<Subscription::Handle>(rille_subscribe, names.data(), names.size(), &start, timeout.ms));
    }
    Subscription replay(const std::vector<std::string> &kinds, rille_start start = {}, Timeout timeout = {}) const {
        start.replay = true;
        return subscribe(kinds, start, timeout);
    }
    void acknowledge(Text cursor, std::string_view token, Timeout timeout = {}) const {
        detail::check(rille_acknowledge(handle(), cursor.c_str, token.data(), token.size(), timeout.ms));
    }
    void delete_cursor(Text cursor, Timeout timeout = {}) const {
        detail::check(rille_delete_cursor(handle(), cursor.c_str, timeout.ms));
    }

    [[nodiscard]] Owned<rille_outcome> claim(Text task, Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_claim, task.c_str, timeout.ms);
    }
    [[nodiscard]] Owned<rille_outcome> claim_within(Text task, Timeout within, Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_claim_within, task.c_str, within.ms, timeout.ms);
    }
    [[nodiscard]] Owned<rille_outcome> claim_any(const std::vector<std::string> &tasks, Timeout within = {},
                                                 Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_claim_any, detail::texts(tasks).data(), tasks.size(), within.ms, timeout.ms);
    }
    Owned<rille_outcome> release(Text task, Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_release, task.c_str, timeout.ms);
    }
    Owned<rille_outcome> complete(Text task, Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_complete, task.c_str, timeout.ms);
    }
    Owned<rille_outcome> release_no_wait(Text task, Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_release_no_wait, task.c_str, timeout.ms);
    }
    Owned<rille_outcome> complete_no_wait(Text task, Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_complete_no_wait, task.c_str, timeout.ms);
    }
    Owned<rille_outcome> revoke(Text task, std::optional<uint64_t> fence, bool reopen = false, Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_revoke, task.c_str, fence ? &*fence : nullptr, reopen, timeout.ms);
    }
    [[nodiscard]] Owned<rille_outcome> close_tasks(Text prefix, Timeout timeout = {}) const {
        return take<Owned<rille_outcome>>(rille_close_tasks, prefix.c_str, timeout.ms);
    }
    List<rille_tasks> my_tasks(Timeout timeout = {}) const { return take<List<rille_tasks>>(rille_my_tasks, timeout.ms); }
    List<rille_tasks> held(Timeout timeout = {}) const { return take<List<rille_tasks>>(rille_held, timeout.ms); }
    List<rille_tasks> claims(Timeout timeout = {}) const { return take<List<rille_tasks>>(rille_claims, timeout.ms); }
    Watch watch_claims(Timeout timeout = {}) const { return Watch(take<Watch::Handle>(rille_watch_claims, timeout.ms)); }

    std::string call(Text kind, Text to, std::string_view payload, Timeout timeout = {}, bool *may_be_cut = nullptr) const {
        const auto reply = take<Owned<rille_bytes>>(rille_call_checked, kind.c_str, to.c_str, payload.data(), payload.size(), timeout.ms, may_be_cut);
        return {static_cast<const char *>(reply->data), reply->size};
    }
    Requests serve(Text kind, Timeout timeout = {}) const {
        return Requests(take<Requests::Handle>(rille_serve, kind.c_str, timeout.ms));
    }
    void reply(const rille_request &request, std::string_view payload, Timeout timeout = {}) const {
        detail::check(rille_reply(handle(), &request, payload.data(), payload.size(), timeout.ms));
    }

    Owned<rille_transfer> send_file(Text kind, Text path, rille_file_options options = {}, Timeout timeout = {}) const {
        return take<Owned<rille_transfer>>(rille_send_file, kind.c_str, path.c_str, &options, timeout.ms);
    }
    Owned<rille_transfer> receive_file(Text kind, Text name, Text into, Timeout timeout = {}, uint64_t id = 0) const {
        return take<Owned<rille_transfer>>(rille_receive_file, kind.c_str, name.c_str, id, into.c_str, timeout.ms);
    }
    void remove_file(Text kind, Text name, uint64_t id = 0, Timeout timeout = {}) const {
        detail::check(rille_remove_file(handle(), kind.c_str, name.c_str, id, timeout.ms));
    }
    List<rille_transfers> transfers(Timeout timeout = {}) const {
        return take<List<rille_transfers>>(rille_list_transfers, timeout.ms);
    }

    std::string save_floors() const { return detail::take_bytes(rille_save_floors, handle()); }
    void restore_floors(std::string_view floors) const {
        detail::check(rille_restore_floors(handle(), floors.data(), floors.size()));
    }
    void forget_floors(Text kind, Text prefix = "") const {
        detail::check(rille_forget_floors(handle(), kind.c_str, prefix.c_str));
    }

    Owned<rille_status> status(Timeout timeout = {}) const { return take<Owned<rille_status>>(rille_get_status, timeout.ms); }
    List<rille_teammates> team_status(Timeout timeout = {}) const {
        return take<List<rille_teammates>>(rille_team_status, timeout.ms);
    }
    void resume(Timeout timeout = {}) const { detail::check(rille_resume(handle(), timeout.ms)); }

private:
    using Handle = detail::Handle<rille_client, rille_close>;

    template <class Owner, class Call, class... Arguments> Owner take(Call function, Arguments... arguments) const {
        return detail::take<Owner>(function, handle(), arguments...);
    }

    Handle client_;
};

}  // namespace rille
