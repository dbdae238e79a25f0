// librille: the client of a Rille node. This file is generated from crates/c/src.
//
// Errors     A call that can fail returns a rille_code, and rille_error_message() then names the cause.
//            A null pointer is RILLE_INVALID, except where a call allows one, or for an array of no items.
// Text       Text is UTF-8 and ends with a zero byte. Other text is RILLE_INVALID. Payloads and paths are any bytes.
// Ownership  A call keeps none of its arguments. What it gives through its last argument is the caller's, with all that
//            this points to, and is NULL unless the code is RILLE_OK. Each call says how to free it.
// Threads    Each call says which threads may make it, in exit handlers and destructors too. None may be made in a
//            signal handler. In a child of fork(), a call on the parent's handle is RILLE_INVALID, and closing it does nothing.
// Time       Limits are in milliseconds, and a negative one is none. Giving up withdraws nothing that the node has
//            begun, so a write or a claim may still take effect after RILLE_TIMED_OUT.

#ifndef RILLE_H
#define RILLE_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// How a call ended. A write has changed nothing unless this is `RILLE_OK`, `RILLE_TIMED_OUT`, `RILLE_OUTCOME_UNKNOWN`
// or `RILLE_FAILED`.
typedef enum {
  RILLE_OK = 0,
  // A scan or a replay has no more.
  RILLE_END = 1,
  // The call's time limit has passed.
  RILLE_TIMED_OUT = 2,
  // The call can never work as it stands.
  RILLE_INVALID = 3,
  // A record, key or name is past a limit.
  RILLE_TOO_LARGE = 4,
  // A time-sensitive type's rate is spent, or the node has too many connections or large calls.
  RILLE_OVER_RATE = 5,
  // The disk or its budget has no room for this class.
  RILLE_DISK_FULL = 6,
  // The node's disk is behind what its teammates or this client have seen. Try again later.
  RILLE_CATCHING_UP = 7,
  // The team has retired this node.
  RILLE_RETIRED = 8,
  // No node answered within the client's patience.
  RILLE_NODE_DOWN = 9,
  // The node went away during a call that is not safe to repeat, or a command has had no reply. It may or may not have
  // taken effect.
  RILLE_OUTCOME_UNKNOWN = 10,
  // A file or a folder on the program's side cannot be used, or a file has changed while it was read.
  RILLE_FILE = 11,
  // The system refused a thread or a descriptor, the node is of another version, or the library has a bug.
  RILLE_FAILED = 12,
} rille_code;

// How far a file has got at one node.
typedef enum {
  // It is sent only to those who ask.
  RILLE_FILE_OFFERED = 2,
  // The origin keeps it for the recipients that lack it.
  RILLE_FILE_SENDING = 3,
  // Every unretired recipient has had it whole or has declined it.
  RILLE_FILE_DELIVERED = 4,
  // It has not all arrived.
  RILLE_FILE_RECEIVING = 5,
  // The recipient's disk has no room for it. It asks again once it has.
  RILLE_FILE_NO_ROOM = 6,
  // The recipient has all of it, fsynced and checked.
  RILLE_FILE_WHOLE = 7,
  // The recipient has removed it.
  RILLE_FILE_REMOVED = 8,
  // The origin no longer has it, or its copy is damaged. It must be sent again.
  RILLE_FILE_LOST = 9,
} rille_file_state;

// What an event says.
typedef enum {
  // The next record.
  RILLE_RECORD = 1,
  // The record's `key` has no value below its `version`, from any origin. It has no payload.
  RILLE_DELETION = 2,
  // Records of an `all` or `none` stream, up to the record's `id`, expired, were pruned or were lost with a disk. It has
  // no key and no payload.
  RILLE_GAP = 3,
  // A deletion of every key that begins with the record's `key`. Their values with a higher `version` stay, and do not
  // come again.
  RILLE_PREFIX_DELETION = 4,
} rille_event_kind;

// The state of the link to a teammate.
typedef enum {
  // Each hears the other.
  RILLE_LINK_UP = 1,
  // This node hears the teammate, which does not hear it.
  RILLE_LINK_ONE_WAY = 2,
  // This node does not hear the teammate.
  RILLE_LINK_DOWN = 3,
  // The team has retired the teammate.
  RILLE_LINK_RETIRED = 4,
} rille_link;

// What a majority has answered.
typedef enum {
  // The task is this node's. `fence` is higher than that of every earlier grant.
  RILLE_GRANTED = 1,
  // `node` held the task at some moment during the call.
  RILLE_REFUSED = 2,
  // `node` has completed the task.
  RILLE_ALREADY_COMPLETED = 3,
  // The release or completion has a majority, or the task to revoke was free.
  RILLE_DONE = 4,
  // This node does not hold the task that it tried to release or complete.
  RILLE_NOT_HOLDER = 5,
  // The grant `fence` of `node` has ended. That node believes otherwise until it is next in range.
  RILLE_REVOKED = 6,
  // The release or completion is on the node's disk. The node repeats it, across restarts, until a majority has answered.
  RILLE_SAVED = 7,
  // The claim's `within_ms` have passed, or the node is stopping. It ends any grant that the call has made or yet makes.
  RILLE_GIVEN_UP = 8,
  // Each task of `rille_claim_any` was another node's, completed or closed at some moment during the call.
  RILLE_NONE_FREE = 9,
  // The team has forgotten the task, and never grants it again.
  RILLE_CLOSED = 10,
} rille_outcome_kind;

// Where a task stands.
typedef enum {
  // Nobody holds it.
  RILLE_TASK_FREE = 1,
  // `node` holds it.
  RILLE_TASK_HELD = 2,
  // This node held it before it started, and no majority has confirmed that yet.
  RILLE_TASK_UNCONFIRMED = 3,
  // `node` has completed it.
  RILLE_TASK_COMPLETED = 4,
  // The team has forgotten it. Only a watch gives this.
  RILLE_TASK_CLOSED = 5,
} rille_task_state;

// Whether records can get to a node.
typedef enum {
  // The word that would tell has yet to come.
  RILLE_REACH_UNKNOWN = 0,
  // A chain of links leads to it.
  RILLE_REACH_UP = 1,
  // A node in reach hears it, but it has no link that works both ways.
  RILLE_REACH_ONE_WAY = 2,
  // Nobody in reach hears it.
  RILLE_REACH_NONE = 3,
} rille_reach;

// How a wait for a teammate ended.
typedef enum {
  // The teammate has fsynced the record.
  RILLE_REPLICATED = 1,
  // The record is lost, has been overtaken after a disk fault, or will not reach such a teammate.
  RILLE_LOST = 2,
  // It may have arrived, and no answer can come any more. It is time-sensitive and has expired, the teammate has been
  // retired, or it went with its disk before any teammate in reach had heard of it.
  RILLE_UNCONFIRMED = 3,
} rille_replication;

// A client of one node. It reconnects by itself, and remembers the versions that it has handed over.
typedef struct rille_client rille_client;

// The commands of one type for this node.
typedef struct rille_requests rille_requests;

// A scan in progress.
typedef struct rille_scan rille_scan;

// An open subscription.
typedef struct rille_subscription rille_subscription;

// An open want.
typedef struct rille_want rille_want;

// An open watch of the tasks.
typedef struct rille_watch rille_watch;

// Bytes for the program to store.
typedef struct {
  const void *data;
  size_t size;
} rille_bytes;

// A command, as its addressee gets it.
typedef struct {
  // The node that has sent it.
  const char *caller;
  const void *payload;
  size_t size;
  // The end of the caller's time limit or of the type's expiry, whichever is first, by `rille_now_us`.
  uint64_t deadline_us;
  // Its type.
  const char *kind;
  // The key of the record that answers it.
  const char *reply_key;
  // Both this node and the caller's have restarted since the call. If both were put back to images unannounced, it may have run before.
  bool may_have_run;
} rille_request;

// How a file is sent. With all fields zero, it goes to every recipient, in turns with the node's other files.
typedef struct {
  // The name that recipients get, if not the file's own.
  const char *name;
  // Only announces it, until a recipient asks.
  bool offer;
  // Queues all of it at once, so that a teammate can carry it. Later files of its type and class of size wait behind it.
  bool carry;
} rille_file_options;

// What a file's origin has last heard from one recipient.
typedef struct {
  const char *node;
  rille_file_state state;
  uint64_t bytes;
} rille_recipient;

// A file, as this node sees it.
typedef struct {
  // Tells it from other files of the same name. Never 0.
  uint64_t id;
  const char *kind;
  const char *name;
  const char *origin;
  uint64_t size;
  uint8_t sha256[32];
  rille_file_state state;
  // How much of it this node has had.
  uint64_t bytes;
  // Only at the origin.
  const rille_recipient *recipients;
  size_t recipient_count;
} rille_transfer;

// Some files.
typedef struct {
  const rille_transfer *items;
  size_t count;
} rille_transfers;

// A record's identity, which is never used twice.
typedef struct {
  // Its type.
  const char *kind;
  // The node that wrote it.
  const char *origin;
  // Names a start of that node. It says nothing about order.
  uint64_t boot;
  // Rises within a boot, not always by one.
  uint64_t seq;
} rille_record_id;

// A record as programs get it.
typedef struct {
  rille_record_id id;
  const char *key;
  // Orders the values of a key: the highest wins. It is 0 for bulk `all` records.
  uint64_t version;
  // Not aligned, and not followed by a zero byte.
  const void *payload;
  size_t size;
  // When it expires, by `rille_now_us`. It is UINT64_MAX unless the record is time-sensitive.
  uint64_t expires_us;
  // The host's time in suspend when the node worked that out. `rille_is_expired` allows for the error of later suspends.
  uint64_t suspended_us;
  // From a subscription: it is the first of its `all` stream after a fault of its origin's disk. Earlier ones may be lost, or
  // may yet come late. A gap says that too, and may come in place of this.
  bool follows_break;
  // From a subscription: it is from before a disk fault, and later records of its stream have been passed.
  // Together with `follows_break`, it says that the node cannot tell which came first.
  bool is_late;
} rille_record;

// The node has each value and deletion of a type that a teammate had some time ago, or a later one.
typedef struct {
  const char *node;
  // How long before the read that was, at most.
  uint64_t age_us;
} rille_level;

// One step of a subscription.
typedef struct {
  rille_event_kind kind;
  rille_record record;
} rille_event;

// Current values, in order of key and then of origin. Expired and deleted ones are left out.
typedef struct {
  const rille_record *items;
  size_t count;
  // Whether the node has been level with a teammate, for this type, since it started, and knows of nothing that it lacks.
  bool in_step;
  // The teammates that it has been level with, the most recent first. A time-sensitive type has none.
  const rille_level *level_with;
  size_t level_count;
  // The records and deletions that are later than their keys' winners, and lose because of a disk fault, a power cut or a wrong
  // clock. A key has one at most, until it is written again.
  const rille_event *conflicts;
  size_t conflict_count;
} rille_values;

// A radio on which a link is up.
typedef struct {
  // The name of its table in the team file.
  const char *radio;
  // The rate at which this node sends on it.
  uint64_t rate_bps;
} rille_radio_link;

// A teammate, as this node sees it.
typedef struct {
  const char *node;
  rille_link link;
  // The time since its last frame, or UINT64_MAX if this node has heard none since it started.
  uint64_t last_heard_us;
  // The share of its recent frames that were lost.
  double loss;
  // The bytes held here that it has not acknowledged, by urgency.
  uint64_t owed_time_sensitive;
  uint64_t owed_mission_critical;
  uint64_t owed_key;
  // The time in range that sending it all that would take. UINT64_MAX if more than range is lacking.
  uint64_t drain_us;
  const rille_radio_link *radios;
  size_t radio_count;
  // What keeps some of its bulk from flowing now, in a few words. Empty if nothing does.
  const char *blocked;
} rille_peer;

// How a node is doing.
typedef struct {
  const char *team;
  // This node's name.
  const char *node;
  // Names this start of the node.
  uint64_t boot;
  // Whether every `latest` type that is not time-sensitive has been level with a teammate since this start.
  bool in_step;
  // Whether the node votes on claims.
  bool voting;
  // The bytes that the log takes, and that it may still grow by.
  uint64_t disk_used;
  uint64_t disk_room;
  // Every other node of the team.
  const rille_peer *peers;
  size_t peer_count;
  // What is wrong and how to fix it, a sentence or two each.
  const char *const *problems;
  size_t problem_count;
  // The keys whose reads give a conflict.
  uint64_t conflicts;
} rille_status;

// Where a subscription starts: by one of `token`, `cursor` and `now`. With all fields zero, it starts at the beginning.
typedef struct {
  // After what this token has passed.
  const void *token;
  size_t token_size;
  // After what this named cursor has acknowledged. A new cursor starts at the beginning.
  const char *cursor;
  // After what the node holds now.
  bool now;
  // Makes it a replay, which ends once the node has no more.
  bool replay;
} rille_start;

// A majority's answer. Fields that its kind does not name are empty or 0.
typedef struct {
  rille_outcome_kind kind;
  const char *node;
  uint64_t fence;
  // The task that the call has named, the one that `rille_claim_any` has been granted, or one that `rille_close_tasks` has found held.
  const char *task;
} rille_outcome;

// What a node knows of a task.
typedef struct {
  const char *name;
  rille_task_state state;
  const char *node;
  // The fencing number of its newest known grant.
  uint64_t fence;
} rille_task;

// Some tasks.
typedef struct {
  const rille_task *items;
  size_t count;
} rille_tasks;

// A node that a teammate hears.
typedef struct {
  const char *node;
  // The share of its frames that are lost.
  double loss;
} rille_hearing;

// What waits on a teammate of one type.
typedef struct {
  const char *kind;
  // The most that any one node has yet to acknowledge.
  uint64_t bytes;
} rille_backlog;

// A node's state, and its last word on itself.
typedef struct {
  const char *node;
  // It said so at most this long ago. With UINT64_MAX no word has come, and what it says is empty.
  uint64_t age_ms;
  // Its release.
  const char *version;
  // The 64 nodes that it hears best.
  const rille_hearing *hears;
  size_t hears_count;
  // Its six largest backlogs.
  const rille_backlog *waiting;
  size_t waiting_count;
  // The time that the slowest node needs, of those to which they flow.
  uint64_t drain_ms;
  // What keeps some of them from flowing, in a few words. Empty if nothing does.
  const char *blocked;
  rille_reach reach;
  // The age of the newest sign that it runs, or UINT64_MAX.
  uint64_t seen_ms;
} rille_teammate;

// Every node that is not retired, this one too.
typedef struct {
  const rille_teammate *items;
  size_t count;
} rille_teammates;

// Proof of a saved write. A program may also make one of a record's `id`, `key` and `version`.
typedef struct {
  rille_record_id id;
  // That of a deleted prefix is the prefix and the byte 0xff.
  const char *key;
  uint64_t version;
} rille_receipt;

// A record to save.
typedef struct {
  // Its type.
  const char *kind;
  // What a `latest` record is a version of. Other policies just carry it.
  const char *key;
  const void *payload;
  size_t size;
} rille_new_record;

// The receipts of a batch, in its order.
typedef struct {
  const rille_receipt *items;
  size_t count;
} rille_receipts;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Makes a client of the node whose directory or socket is at `path`. The node need not be running yet: each call waits
// for it for `patience_ms`, and then fails with `RILLE_NODE_DOWN`. Free the client with `rille_close`. Any thread.
rille_code rille_open(const char *path, int32_t patience_ms, rille_client **client);

// Frees a client. It does nothing with NULL. The client's scans, subscriptions and watches go on until they are closed.
// Any thread, once no other is in a call on this client.
void rille_close(rille_client *client);

// Has a node with an empty or old disk send its `latest` writes and answer reads, although no teammate with a sound disk
// has answered it. Any thread.
rille_code rille_resume(const rille_client *client,
                        int32_t timeout_ms);

// The library's version, such as "1.2.3". The text is the library's, and lasts. Any thread.
const char *rille_version(void);

// The microseconds of CLOCK_BOOTTIME, by which records expire. Any thread.
uint64_t rille_now_us(void);

// Sends a command to the node `to`, as a record of a time-sensitive `all` type, and gives the reply. The command is handed
// over at most once, and never after the time limit or the type's expiry. Without a limit, the expiry is one. Silence is
// `RILLE_OUTCOME_UNKNOWN`. `reply` may be NULL. Free the reply with `rille_free`. Any thread.
rille_code rille_call(const rille_client *client,
                      const char *kind,
                      const char *to,
                      const void *payload,
                      size_t size,
                      int32_t timeout_ms,
                      const rille_bytes **reply);

// Like `rille_call`, and sets `may_be_cut` if the server could not tell whether more of the reply was to come. Any thread.
rille_code rille_call_checked(const rille_client *client,
                              const char *kind,
                              const char *to,
                              const void *payload,
                              size_t size,
                              int32_t timeout_ms,
                              bool *may_be_cut,
                              const rille_bytes **reply);

// Takes the commands of one type that are for this node, across any restart of it. If several programs serve a type, each
// command goes to one of them. Free the handle with `rille_requests_close`. Any thread.
rille_code rille_serve(const rille_client *client,
                       const char *kind,
                       int32_t timeout_ms,
                       rille_requests **requests);

// Gives the next command. `RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits for a command to come. One that has
// come takes a call to the node, which gets up to 200 ms beyond the limit. Free the request with `rille_free`.
// One thread at a time.
rille_code rille_requests_next(rille_requests *requests,
                               int32_t timeout_ms,
                               const rille_request **request);

// Saves the reply to a command, as `rille_write` does. Any thread.
rille_code rille_reply(const rille_client *client,
                       const rille_request *request,
                       const void *payload,
                       size_t size,
                       int32_t timeout_ms);

// Like `rille_subscription_fd`, for `rille_requests_next`. One thread at a time.
int rille_requests_fd(const rille_requests *requests);

// Frees the handle. A command that the node has just passed to it is lost. It does nothing with NULL. Any thread, once no
// other is in a call on this handle.
void rille_requests_close(rille_requests *requests);

// Why this thread's last failed call did not return `RILLE_OK`. The text is the library's, and lasts until the thread's
// next such call. Any thread.
const char *rille_error_message(void);

// Gives the node the file at `path` to send, and returns once its copy is fsynced. Giving it the same file again, while that
// is on its way, sends no second one. `options` and `file` may be NULL; free what `file` gets with `rille_free`. It reads on
// a passing thread. Any thread.
rille_code rille_send_file(const rille_client *client,
                           const char *kind,
                           const char *path,
                           const rille_file_options *options,
                           int32_t timeout_ms,
                           const rille_transfer **file);

// Waits until a teammate's file is on the node, asking for it if it is only offered, and saves it whole in the folder `into`.
// With an `id` of 0 it takes the newest of that name. It never replaces a file, and the node keeps its copy until
// `rille_remove_file`. `file` may be NULL; free what it gets with `rille_free`. It writes on a passing thread. Any thread.
rille_code rille_receive_file(const rille_client *client,
                              const char *kind,
                              const char *name,
                              uint64_t id,
                              const char *into,
                              int32_t timeout_ms,
                              const rille_transfer **file);

// Frees the node's copy of a file, or declines one that is on its way. At its origin, this cancels it for the teammates that
// do not have it whole. `id` may be 0 unless several files have that name. Any thread.
rille_code rille_remove_file(const rille_client *client,
                             const char *kind,
                             const char *name,
                             uint64_t id,
                             int32_t timeout_ms);

// Gives every file that the node sends or is a recipient of, oldest first. Free them with `rille_free`. Any thread.
rille_code rille_list_transfers(const rille_client *client, int32_t timeout_ms, const rille_transfers **files);

// Gives the versions of `latest` values that this client has written or handed over. Store them, and no value regresses
// across a restart of the program either. Free the bytes with `rille_free`. Any thread.
rille_code rille_save_floors(const rille_client *client, const rille_bytes **floors);

// Raises this client's floors to those of an earlier `rille_save_floors`. Any thread.
rille_code rille_restore_floors(const rille_client *client, const void *floors, size_t size);

// Drops the floors of a type's keys that start with `prefix`. That frees their memory, and lets reads go on when a version
// that this client saw was lost with a disk. Those keys may then regress. Any thread.
rille_code rille_forget_floors(const rille_client *client,
                               const char *kind,
                               const char *prefix);

// Frees a result, with all that it points to. It does nothing with NULL. Any thread, also after the client is closed.
void rille_free(const void *result);

// Reads a key of a `latest` or `none` type: the one value that all nodes converge on, if it has any, or with
// `each_origin` that of every writer. Free the values with `rille_free`. Any thread.
rille_code rille_get(const rille_client *client,
                     const char *kind,
                     const char *key,
                     bool each_origin,
                     int32_t timeout_ms,
                     const rille_values **values);

// Prepares to read the keys that start with `prefix`, as `rille_get` reads one. Free the scan with `rille_scan_close`.
// Any thread.
rille_code rille_scan_open(const rille_client *client,
                           const char *kind,
                           const char *prefix,
                           bool each_origin,
                           rille_scan **scan);

// Reads the next page, which may be empty, or returns `RILLE_END`. Each page is current when it is read, and the whole is
// no snapshot. After an error it asks for the same page. Free the page with `rille_free`. One thread at a time.
rille_code rille_scan_next(rille_scan *scan,
                           int32_t timeout_ms,
                           const rille_values **page);

// Frees a scan. It does nothing with NULL. Any thread, once no other is in a call on this scan.
void rille_scan_close(rille_scan *scan);

// Whether a record has expired by now. It had not when it was handed over. NULL counts as expired. Any thread.
bool rille_is_expired(const rille_record *record);

// Gives the node's status. Free it with `rille_free`. Any thread.
rille_code rille_get_status(const rille_client *client, int32_t timeout_ms, const rille_status **status);

// Follows the records of `count` types, this node's own included, across any restart of the node. A NULL `start` is the
// beginning. Free the subscription with `rille_subscription_close`. A client's first subscription or watch starts one
// thread. Any thread.
rille_code rille_subscribe(const rille_client *client,
                           const char *const *kinds,
                           size_t count,
                           const rille_start *start,
                           int32_t timeout_ms,
                           rille_subscription **subscription);

// Gives the next event. `RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits. Only a replay returns `RILLE_END`.
// Free the event with `rille_free`. One thread at a time.
rille_code rille_subscription_next(rille_subscription *subscription,
                                   int32_t timeout_ms,
                                   const rille_event **event);

// A descriptor for poll, select or epoll, or -1 for NULL. When it is readable, call `rille_subscription_next` with a limit
// of 0. It stays readable until that times out, so with edge triggers call it until then. It is the subscription's, and the
// same across restarts of the node: do not read or close it. One thread at a time.
int rille_subscription_fd(const rille_subscription *subscription);

// Gives the place just after the last event that was handed over. Store it together with that event's results, and each
// record is processed once, whoever crashes. Free the token with `rille_free`. One thread at a time.
rille_code rille_subscription_token(const rille_subscription *subscription, const rille_bytes **token);

// Frees a subscription. It does nothing with NULL. Any thread, once no other is in a call on this subscription.
void rille_subscription_close(rille_subscription *subscription);

// Moves a named cursor on to a token, and returns once that is fsynced. Any thread.
rille_code rille_acknowledge(const rille_client *client,
                             const char *cursor,
                             const void *token,
                             size_t size,
                             int32_t timeout_ms);

// Forgets a named cursor, so that it no longer keeps records from being pruned. Any thread.
rille_code rille_delete_cursor(const rille_client *client, const char *cursor, int32_t timeout_ms);

// Asks for a task, and returns `RILLE_OK` when a majority has answered, also with a refusal. After `RILLE_TIMED_OUT` the
// claim may still be granted: claim again to learn how it went. Free the outcome with `rille_free`. Any thread.
rille_code rille_claim(const rille_client *client,
                       const char *task,
                       int32_t timeout_ms,
                       const rille_outcome **outcome);

// Like `rille_claim`, but the node gives the claim up after `within_ms`, unless that is negative. `RILLE_TIMED_OUT` gives it up too,
// unless the answer was on its way. Then, and after `RILLE_OUTCOME_UNKNOWN`, `rille_held` lists any grant. Any thread.
rille_code rille_claim_within(const rille_client *client,
                              const char *task,
                              int32_t within_ms,
                              int32_t timeout_ms,
                              const rille_outcome **outcome);

// Asks for the first of `count` tasks that is free, and for no other. If this node holds one of them already, that is the answer.
// It is given up like `rille_claim_within`. Free the outcome with `rille_free`. Any thread.
rille_code rille_claim_any(const rille_client *client,
                           const char *const *tasks,
                           size_t count,
                           int32_t within_ms,
                           int32_t timeout_ms,
                           const rille_outcome **outcome);

// Gives a task back. After `RILLE_OUTCOME_UNKNOWN` or `RILLE_TIMED_OUT`, ask again: `RILLE_NOT_HOLDER` then means that
// the first call may have worked. Free the outcome with `rille_free`. Any thread.
rille_code rille_release(const rille_client *client,
                         const char *task,
                         int32_t timeout_ms,
                         const rille_outcome **outcome);

// Like `rille_release`, but if `rille_held` lists the task, it gives `RILLE_SAVED` once the node has fsynced the request. Any thread.
rille_code rille_release_no_wait(const rille_client *client,
                                 const char *task,
                                 int32_t timeout_ms,
                                 const rille_outcome **outcome);

// Finishes a task for good. After `RILLE_OUTCOME_UNKNOWN` or `RILLE_TIMED_OUT`, ask again. Free the outcome with
// `rille_free`. Any thread.
rille_code rille_complete(const rille_client *client,
                          const char *task,
                          int32_t timeout_ms,
                          const rille_outcome **outcome);

// Like `rille_complete`, but if `rille_held` lists the task, it gives `RILLE_SAVED` once the node has fsynced the request. Any thread.
rille_code rille_complete_no_wait(const rille_client *client,
                                  const char *task,
                                  int32_t timeout_ms,
                                  const rille_outcome **outcome);

// Takes a task away from the node that has it, and with `reopen` also a completed one. It leaves alone a grant with a
// higher number than `*fence`. So it is safe to repeat. A NULL `fence` is `RILLE_INVALID`. Free the outcome with
// `rille_free`. Any thread.
rille_code rille_revoke(const rille_client *client,
                        const char *task,
                        const uint64_t *fence,
                        bool reopen,
                        int32_t timeout_ms,
                        const rille_outcome **outcome);

// Has every node forget the tasks whose names begin with `prefix`, which must end in `/`. Calls on those names then give
// `RILLE_CLOSED`, for good. It gives `RILLE_DONE`, or `RILLE_REFUSED` with a task there that is held, its node and its fencing
// number. `RILLE_TIMED_OUT` does not withdraw it. Free the outcome with `rille_free`. Any thread.
rille_code rille_close_tasks(const rille_client *client,
                             const char *prefix,
                             int32_t timeout_ms,
                             const rille_outcome **outcome);

// Gives the tasks that this node holds, once a majority has confirmed them. Free them with `rille_free`. Any thread.
rille_code rille_my_tasks(const rille_client *client, int32_t timeout_ms, const rille_tasks **tasks);

// Gives the tasks that this node's disk has been granted and has not been asked to end. It needs no majority, and is no grant: a
// task may have been taken away unheard. A node that knows that it may be behind, or a copy, is `RILLE_CATCHING_UP`. Free the
// tasks with `rille_free`. Any thread.
rille_code rille_held(const rille_client *client,
                      int32_t timeout_ms,
                      const rille_tasks **tasks);

// Gives every task that this node has heard of, which may be out of date. Free them with `rille_free`. Any thread.
rille_code rille_claims(const rille_client *client, int32_t timeout_ms, const rille_tasks **tasks);

// Follows every known task and then each change, across any restart of the node. Free the watch with `rille_watch_close`.
// Any thread.
rille_code rille_watch_claims(const rille_client *client,
                              int32_t timeout_ms,
                              rille_watch **watch);

// Gives the next task that is new or has changed. `RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits. Free the
// task with `rille_free`. One thread at a time.
rille_code rille_watch_next(rille_watch *watch,
                            int32_t timeout_ms,
                            const rille_task **task);

// Like `rille_subscription_fd`, for `rille_watch_next`. One thread at a time.
int rille_watch_fd(const rille_watch *watch);

// Frees a watch. It does nothing with NULL. Any thread, once no other is in a call on this watch.
void rille_watch_close(rille_watch *watch);

// Gives each node's state and last word at once, and has the team send news for a minute. Free it with `rille_free`. Any thread.
rille_code rille_team_status(const rille_client *client,
                             int32_t timeout_ms,
                             const rille_teammates **team);

// Has the team send some values first, until the want is freed with `rille_want_close`. The `keys` come in their order.
// Those that start with any of `prefixes` follow, the newest value first. The type must be `latest`, and not
// time-sensitive. A node may want 256 keys and prefixes at once, in 4 KiB, and more is `RILLE_OVER_RATE`. It uses the
// thread of the client's subscriptions. Any thread.
rille_code rille_want_open(const rille_client *client,
                           const char *kind,
                           const char *const *keys,
                           size_t key_count,
                           const char *const *prefixes,
                           size_t prefix_count,
                           int32_t timeout_ms,
                           rille_want **want);

// Gives a wanted key's winning value or its deletion: first those that the node holds, and then each change, across any
// restart of the node. `RILLE_TIMED_OUT` loses nothing, and a limit of 0 never waits. Free the event with `rille_free`. One
// thread at a time.
rille_code rille_want_next(rille_want *want,
                           int32_t timeout_ms,
                           const rille_event **event);

// A descriptor that works as `rille_subscription_fd` does, for `rille_want_next`. One thread at a time.
int rille_want_fd(const rille_want *want);

// Ends a want and frees it. It does nothing with NULL. Any thread, once no other is in a call on this want.
void rille_want_close(rille_want *want);

// Wants one key until it has a value whose version is above `newer_than`. With 0, any value will do. Nothing can show that
// a key does not exist, so such a call ends only in `RILLE_TIMED_OUT`. Free the record with `rille_free`. Any thread.
rille_code rille_fetch(const rille_client *client,
                       const char *kind,
                       const char *key,
                       uint64_t newer_than,
                       int32_t timeout_ms,
                       const rille_record **record);

// Saves one record of the type `kind`, and returns once it is fsynced. `receipt` may be NULL; free what it gets with
// `rille_free`. Any thread.
rille_code rille_write(const rille_client *client,
                       const char *kind,
                       const char *key,
                       const void *payload,
                       size_t size,
                       int32_t timeout_ms,
                       const rille_receipt **receipt);

// Saves records together: all of them or none. The age of time-sensitive ones counts from `made_us`, which is an earlier
// `rille_now_us`, or 0 for now. `receipts` may be NULL; free what it gets with `rille_free`. Any thread.
rille_code rille_write_batch(const rille_client *client,
                             const rille_new_record *records,
                             size_t count,
                             uint64_t made_us,
                             int32_t timeout_ms,
                             const rille_receipts **receipts);

// Deletes a key of a `latest` type that is not time-sensitive, whoever wrote it, and returns once that is fsynced.
// `receipt` may be NULL; free what it gets with `rille_free`. Any thread.
rille_code rille_delete(const rille_client *client,
                        const char *kind,
                        const char *key,
                        int32_t timeout_ms,
                        const rille_receipt **receipt);

// Like `rille_delete`, for all keys that begin with `prefix`, which may have 100 bytes. One record takes the place of their
// values and deletions, and frees their room. Any thread.
rille_code rille_delete_prefix(const rille_client *client,
                               const char *kind,
                               const char *prefix,
                               int32_t timeout_ms,
                               const rille_receipt **receipt);

// Waits until another node has fsynced the record, or none will, across restarts of this node. Any thread.
rille_code rille_wait_replicated(const rille_client *client,
                                 const rille_receipt *receipt,
                                 int32_t timeout_ms,
                                 rille_replication *replication);

// Like `rille_wait_replicated`, for the teammate `node`, however many hops away it is. Any thread.
rille_code rille_wait_received(const rille_client *client,
                               const rille_receipt *receipt,
                               const char *node,
                               int32_t timeout_ms,
                               rille_replication *replication);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* RILLE_H */
