/* The booking loop's types, and an account's timeline and queue. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <structmember.h>

#define GRAIN_S 0.01 /* a booking's time may begin this much early, and end this much late */
#define WINDOW_S 0.1 /* how far beyond its earliest slot a claim may book, at least */
#define MOST_DEBT_S 3.0
#define UNLIKELY 0.25 /* such claims cost a router less than a slot, and go first there */
#define SLIGHT_S 0.002 /* a booking that costs less passes an account's queue */
#define COPIED_REPLIES 30 /* whose copies the next probes pay for */
#define ROUNDING_S 1e-7
enum {
    MOST_NAMED = 96,
    MOST_STREAMS = 6,
    MOST_COUNTED = 8,
    MOST_CHECKED = 6,
    FEW = 2, /* spans, which lie in the timeline and so cost no further fetch */
    MOST_ENTRIES = 1536,
    MOST_MOVES = 4,
    FREE_PASSES = 2, /* from queue to queue, after which a claim defers to no other queue */
    BOUNCES_PER_TURN = 4,
    MOST_BOUNCES = 64
};
enum { MOST_SENT = 1 << 18, MOST_SILENT = 1 << 15, MOST_LOGGED = 1 << 22 };
enum { LIVE = 1, ALIAS = 2, ECHO = 8, SEEKING = 16, DIVERTED = 64, WARY = 128 };
enum { COPY = -2, ECHOED = -3, PRESUMED = 2 };

typedef struct {
    double start, end;
} Span;
typedef struct Claim Claim;
typedef struct Interface Interface;
typedef struct {
    Interface *interface;
    double chance; /* below 0 in a footprint: a precaution, which foresees nothing */
} Chance;
typedef struct {
    int tier;
    float cost_s; /* here, when it was last priced */
    Claim *claim;
    double rank, order; /* copies of the claim's, which is seldom in the cache */
} Waiter;

/* Fields are in the order in which _prefetch.h needs them. */
typedef struct {
    PyObject_HEAD Span *spans; /* taken time: disjoint and in order */
    Span few_spans[FEW];
    Waiter *queue; /* a heap */
    int taken, waiting, span_room, queue_room;
    double turn_at, free_at; /* its queue's next turn, and the end of its last span */
    double taken_s, opens_at;
    char listed_to_serve;
} Timeline;

typedef struct {
    Timeline line;
    double slot_s, allowance_s, theta, growth, copies;
    float foreseen, came_true; /* the chances of the latest doubtful probes, and their replies */
    char limited, frail, is_placed, is_shadow, is_trial; /* of a router, like all that follows */
    char is_unsettled, is_adrift, is_block;
    unsigned char nearest;                     /* the lowest hop limit that has expired there */
    PyObject *family, *block, *vicinity;
    Interface *head;
    Interface *interface;
    unsigned long long bits; /* see `bloom` */
    double replies, queued, review_replies, review_load, reserve;
    double peak, second, in_second; /* the most replies in one second, and the latest count */
    double room, tightness, rush, rush_at, surprises, surprised_at;
    double unnamed; /* of a family: its further chance, for that of each piece in a footprint */
    double doubts; /* of a hop limit: of the probes that its `surprises` come from */
} Account;

typedef struct {
    Interface *interface; /* names a router, and belongs to `Scheduler.interfaces` */
    float excess;    /* of its replies over the chances that planners and narrower streams gave */
    float surprises; /* the router's, when it was first counted */
} Count;
typedef struct {
    Timeline line;
    double faded_at;
    float memory_s, heard, recent; /* results and their weights, which fade in that time */
    float trials;              /* the doubt of the probes that `counts` come from */
    float foreseen, came_true; /* the planner's chances for those, and the replies that it named */
    unsigned char results, is_answered, has_met_tight, counted, level;
    Count counts[MOST_COUNTED];
} Stream;

struct Interface {
    PyObject_HEAD PyObject *address;
    Account *router;
    double replies, queued;
    long long logged; /* its last reply's number in the log, from 1 */
};
typedef struct {
    double at; /* when its probe left */
    float delay_s;
    short vantage, is_refused;
} Reply;
typedef struct {
    Reply reply;
    long long before; /* the number of that interface's reply before it */
} Logged;
typedef struct {
    PyObject_HEAD PyObject *slots, *waits;
    Claim **sent, **silent; /* by id: until their answers, and then until any late ones */
    double lead_s, queue_lead_s;
    char gone;
} Client;

typedef struct Line Line;
typedef struct {
    Line *lines;
    size_t mask, count;
} Index;

typedef struct {
    PyObject_HEAD PyObject *interfaces, *hops, *detour, *gates, *to_serve, *to_review, *watched, *inlets;
    double first_rate, memory_s, window_s, hop_spacing_s;
    double scouting, tightness, frail_slot_s, until, answering, order;
    long long serial, logged, swept;
    Logged *log; /* a ring of the latest replies */
    Index by_address, streams; /* the first repeats `interfaces` */
} Scheduler;

/* Who may answer a probe, as its planner sees it. */
typedef struct {
    Stream *streams[MOST_STREAMS];
    int joined, named;
    double doubt;
    Chance footprint[MOST_NAMED];
} ResponderEstimate;

struct Claim {
    Client *client;
    long long serial, id;
    unsigned long long booked_at; /* a Bloom filter of routers */
    double rank, order, not_before, delay_s, arrival, since;
    int vantage, flags, moves, passes;
    unsigned char hop_limit, checked;
    Chance awaited;              /* see `keep_cause` */
    Chance checks[MOST_CHECKED]; /* its doubtful routers when it was booked */
    ResponderEstimate responder_estimate;
};

typedef struct {
    union {
        Timeline *line;
        Account *account; /* unless it is a stream's */
    };
    Interface *interface;
    double stated, named, chance; /* by the planner; as measured, or a precaution; and by streams */
    double doubtful;              /* that chance before the router's mark-up, unless it is sure */
    double cost_s;
    int tier;
} Entry;
typedef struct {
    Entry at[MOST_ENTRIES];
    int count;
} Entries;

static PyTypeObject AccountType, StreamType, InterfaceType, ClientType, SchedulerType;

/* The library's are calls. */
static inline double larger(double a, double b) { return a > b ? a : b; }
static inline double smaller(double a, double b) { return a < b ? a : b; }

static void *grown(void *items, int *room, size_t size) {
    *room = 2 * *room + 2;
    if (!(items = PyMem_Realloc(items, *room * size))) Py_FatalError("out of memory");
    return items;
}

/* Timelines */

static double grain(double at) { return (long long)(at / GRAIN_S) * GRAIN_S; }

static int first_span_after(const Timeline *a, double at) {
    if (!a->taken || a->free_at < at) return a->taken;
    const Span *first = a->spans;
    for (int left = a->taken; left > 1; left -= left / 2) /* without a branch to guess */
        first += left / 2 * (first[left / 2 - 1].end < at);
    return first - a->spans;
}

/* When `cost_s` of free time from `at` on would be used up. `first` is the first span after it. */
static double finish(const Timeline *a, int first, double at, double cost_s) {
    for (int i = first; i < a->taken && a->spans[i].start < at + cost_s; i++) {
        cost_s -= larger(a->spans[i].start - at, 0);
        at = a->spans[i].end;
    }
    return at + cost_s;
}

static double earliest(const Timeline *a, double at, double cost_s) {
    at = larger(at, a->opens_at);
    double from = grain(at);
    if (!a->taken || a->free_at < from) return at;
    for (int first = first_span_after(a, from);;) {
        double late_s = finish(a, first, from, cost_s) - (at + cost_s + GRAIN_S);
        if (!(late_s > ROUNDING_S)) return at;
        from = grain(at += late_s);
        while (first < a->taken && a->spans[first].end < from) first++;
    }
}

static void clear_spans(Timeline *a) {
    if (a->span_room > FEW) PyMem_Free(a->spans);
    a->spans = a->few_spans, a->span_room = FEW, a->taken = 0;
}

/* Take the first `cost_s` of free time from `at` on, and return where it ends. */
static double take(Timeline *a, double at, double cost_s, double now) {
    double past = smaller(now - GRAIN_S, at);
    a->taken_s += cost_s;
    if (!a->taken || a->free_at < past) clear_spans(a);
    int old = 0, first = first_span_after(a, at), last = first;
    while (old < first && a->spans[old].end < past) old++;
    Span span = {at, finish(a, first, at, cost_s)};
    double end = span.end;
    for (; last < a->taken && a->spans[last].start <= end; last++) {
        span.start = smaller(span.start, a->spans[last].start);
        span.end = larger(span.end, a->spans[last].end);
    }
    if (a->taken == a->span_room && !old && last == first) {
        int is_few = a->span_room == FEW;
        a->spans = grown(is_few ? NULL : a->spans, &a->span_room, sizeof(Span));
        if (is_few) memcpy(a->spans, a->few_spans, sizeof a->few_spans);
    }
    if (old) memmove(a->spans, a->spans + old, (first - old) * sizeof(Span));
    if (last < a->taken)
        memmove(a->spans + first - old + 1, a->spans + last, (a->taken - last) * sizeof(Span));
    a->spans[first - old] = span;
    a->taken += first - old + 1 - last;
    a->free_at = a->spans[a->taken - 1].end;
    return end;
}

static double owed_s(const Timeline *a, double now) {
    double sum = 0;
    for (int i = first_span_after(a, now); i < a->taken; i++)
        sum += a->spans[i].end - larger(a->spans[i].start, now);
    return sum;
}

static void owe(Timeline *a, double cost_s, double now) {
    if (cost_s > 0 && owed_s(a, now) < MOST_DEBT_S) take(a, now, cost_s, now);
}

/* Queues */

static int precedes(Waiter a, Waiter b) {
    if (a.tier != b.tier) return a.tier < b.tier;
    return a.rank != b.rank ? a.rank < b.rank : a.order < b.order;
}

static Waiter waiter_of(Claim *claim, const Entry *entry) {
    return (Waiter){entry->tier, entry->cost_s, claim, claim->rank, claim->order};
}

static int enqueue(Scheduler *sched, Timeline *a, Waiter waiter) {
    if (a->waiting == a->queue_room) a->queue = grown(a->queue, &a->queue_room, sizeof(Waiter));
    int i = a->waiting++;
    for (; i && precedes(waiter, a->queue[(i - 1) / 2]); i = (i - 1) / 2)
        a->queue[i] = a->queue[(i - 1) / 2];
    a->queue[i] = waiter;
    if (!i) a->turn_at = -INFINITY;
    if (a->listed_to_serve) return 0;
    a->listed_to_serve = 1;
    return PyList_Append(sched->to_serve, (PyObject *)a);
}

static Claim *dequeue(Timeline *a) {
    Claim *first = a->queue[0].claim;
    Waiter last = a->queue[--a->waiting];
    int i = 0;
    for (int child; (child = 2 * i + 1) < a->waiting; i = child) {
        child += child + 1 < a->waiting && precedes(a->queue[child + 1], a->queue[child]);
        if (!precedes(a->queue[child], last)) break;
        a->queue[i] = a->queue[child];
    }
    a->queue[i] = last;
    return first;
}
