/* A claim's life. */
#include "_prefetch.h"

#define LEAST_DOUBT 0.1 /* even of a probe whose planner is sure */
#define SHUFFLED_S 1.0 /* doubtful claims of one rank that come within this go in random order */

static void release(ResponderEstimate *o) {
    while (o->joined) {
        o->joined--;
        Py_DECREF(o->streams[o->joined]);
    }
    while (o->named) {
        o->named--;
        Py_DECREF(o->footprint[o->named].interface);
    }
}

static int read_responder_estimate(Scheduler *sched, const Wish *wish, ResponderEstimate *o) {
    for (o->joined = 0; o->joined < wish->joined; o->joined++) {
        if (!(o->streams[o->joined] = stream_at(sched, streams_of(wish)[o->joined]))) return -1;
        o->streams[o->joined]->level = o->joined ? o->joined + MOST_STREAMS - wish->joined : 0;
    }
    for (o->named = 0; o->named < wish->named; o->named++) {
        const Guess *guess = guesses_of(wish) + o->named;
        if (!(o->footprint[o->named].interface = interface_at(sched, guess->address))) return -1;
        o->footprint[o->named].chance = smaller(guess->chance, 1);
    }
    return 0;
}

/* A router that has not answered in this round may no longer be there. And the more routers a guess
 * is spread over, the likelier it is to be wrong as a whole. */
static double doubt_of(const ResponderEstimate *o) {
    double foreseen = 0, surest = 0;
    for (const Chance *each = o->footprint; each < o->footprint + o->named; each++)
        if (each->chance > 0 && each->interface->router->replies)
            foreseen += each->chance, surest = larger(surest, each->chance);
    return larger(1 - smaller(foreseen, (1 + surest) / 2), LEAST_DOUBT);
}

static int review_if_due(Scheduler *sched, Account *router) {
    if (router->replies < router->review_replies &&
        router->replies + router->queued < router->review_load)
        return 0;
    router->review_replies = router->review_load = INFINITY;
    return PyList_Append(sched->to_review, (PyObject *)router);
}

static int count_queued(Scheduler *sched, const ResponderEstimate *o, int sign) {
    for (int i = 0; i < o->named; i++) {
        Interface *interface = o->footprint[i].interface;
        if (o->footprint[i].chance < 0) continue;
        interface->queued += sign * o->footprint[i].chance;
        interface->router->queued += sign * o->footprint[i].chance;
        if (sign > 0 && review_if_due(sched, interface->router)) return -1;
    }
    return 0;
}

static void stop_waiting(Claim *claim) {
    count_queued(NULL, &claim->responder_estimate, -1);
    Py_DECREF(claim->client);
}

static void free_claim(Claim *claim) {
    if (claim) release(&claim->responder_estimate);
    PyMem_Free(claim);
}

static void discard(Claim *claim) {
    stop_waiting(claim);
    free_claim(claim);
}

/* A claim is kept for its answer, unless a later one needs its place first. */
static void keep(Claim ***kept, int room, Claim *claim) {
    if (!*kept && !(*kept = PyMem_Calloc(room, sizeof(Claim *)))) Py_FatalError("out of memory");
    Claim **place = &(*kept)[claim->id & (room - 1)], *before = *place;
    *place = claim;
    free_claim(before);
}

static Claim *take_kept(Claim **kept, int room, long long id) {
    Claim *claim = kept ? kept[id & (room - 1)] : NULL;
    if (!claim || claim->id != id) return NULL;
    kept[id & (room - 1)] = NULL;
    return claim;
}

/* A hash, so that a simulated round replays exactly. */
static double order_of(const Claim *claim, double now) {
    uint64_t hash = claim->serial * 0x9E3779B97F4A7C15u;
    double draw = ((hash ^ hash >> 29) * 0xC2B2AE3D27D4EB4Fu >> 11) * 0x1p-53;
    return now + SHUFFLED_S * draw * (claim->responder_estimate.doubt > UNLIKELY);
}

/* An account's two bits in a Bloom filter. They come from the first claim that needs them, and not
 * from its address, so that a simulated round replays exactly. */
static unsigned long long bloom(Account *a, const Claim *claim, int entry) {
    unsigned long long hash = (claim->serial * MOST_ENTRIES + entry) * 0x9E3779B97F4A7C15ULL;
    return a->bits ? a->bits : (a->bits = 1ULL << (hash >> 58) | 1ULL << (hash >> 52 & 63));
}

static int is_booked_at(const Claim *claim, const Account *a) {
    return a->bits && !(a->bits & ~claim->booked_at);
}
