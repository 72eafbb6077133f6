/* A claim touches some fifty places that are seldom in the cache, and waiting for each in turn took
 * most of the keeper's time. So they are asked for early, and together. Nothing here has any other
 * effect. Each `depth` follows the pointers that the one before it has fetched. */
#include "_wire.h"

enum { DEPTHS = 3, CACHE_LINE = 64 };

static inline void fetch(const void *start, size_t size) {
    uintptr_t end = (uintptr_t)start + size;
    for (uintptr_t at = (uintptr_t)start & -CACHE_LINE; at < end; at += CACHE_LINE)
        __builtin_prefetch((void *)at);
    __asm__ volatile(""); /* or GCC drops calls to functions that only prefetch */
}

static inline void fetch_timeline(const Timeline *a, double now) {
    if (a->span_room > FEW && a->free_at >= now)
        fetch(a->spans, (a->taken < 16 ? a->taken : 16) * sizeof(Span));
    if (a->waiting) fetch(a->queue, 1);
}

static inline void fetch_claim(const Claim *claim) {
    fetch(claim, offsetof(Claim, responder_estimate.footprint[3]));
}

static inline void fetch_stream(const Stream *s, int depth) {
    if (depth == 0) fetch(s, sizeof *s);
}

static inline void fetch_interface(const Interface *interface, int depth) {
    if (depth == 0)
        fetch(interface, sizeof *interface);
    else if (depth == 1)
        fetch(interface->router, sizeof(Account));
}

static void fetch_responder_estimate(const ResponderEstimate *o, int depth) {
    for (int i = 0; i < o->joined; i++) fetch_stream(o->streams[i], depth);
    for (int i = 0; i < o->named; i++) fetch_interface(o->footprint[i].interface, depth);
}

/* Depth -1 is that of the index. */
static void fetch_address(const Scheduler *sched, Key address, int depth) {
    PyObject *interface;
    if (depth < 0)
        fetch(home(&sched->by_address, address), sizeof(Line));
    else if (depth < 2 && (interface = line_of(&sched->by_address, address)->value))
        fetch_interface((Interface *)interface, depth);
}

static void fetch_wish(const Scheduler *sched, const Wish *wish, int depth) {
    for (int i = 0; i < wish->joined; i++) {
        Key key = {streams_of(wish)[i]};
        PyObject *stream;
        if (depth < 0)
            fetch(home(&sched->streams, key), sizeof(Line));
        else if ((stream = line_of(&sched->streams, key)->value))
            fetch_stream((Stream *)stream, depth);
    }
    for (int i = 0; i < wish->named; i++) fetch_address(sched, guesses_of(wish)[i].address, depth);
}

static void fetch_answer(const Scheduler *sched, const Client *client, const Answer *answer, int depth) {
    if (answer->is_answered && depth >= -1) fetch_address(sched, answer->responder, depth);
    if (!client->sent) return;
    Claim **place = &client->sent[answer->id & (MOST_SENT - 1)];
    if (depth < -1) return fetch(place, 1);
    Claim *claim = *place;
    if (claim && depth < 0)
        fetch_claim(claim);
    else if (claim)
        fetch_responder_estimate(&claim->responder_estimate, depth);
}

/* For a loop that goes down the list, and is at `place`. */
static void fetch_queues(PyObject *accounts, Py_ssize_t place, double now) {
    Timeline **a = (Timeline **)PySequence_Fast_ITEMS(accounts) + place;
    if (place >= 12) fetch(a[-12], sizeof(Timeline));
    if (place >= 6 && a[-6]->turn_at <= now) fetch_timeline(a[-6], now);
    if (place >= 3 && a[-3]->turn_at <= now && a[-3]->waiting) fetch_claim(a[-3]->queue[0].claim);
}
