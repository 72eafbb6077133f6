/* The booking loop: timelines, queues and tallies. _calendar.pyi documents the types, and the
 * Python around it decides every rate. In Python the same loop would need several cores. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <math.h>
#include <structmember.h>

#define GRAIN_S 0.01   /* a booking's time may begin this much early, and end this much late */
#define WINDOW_S 0.1   /* how far beyond its earliest slot a claim may book */
#define MOST_DEBT_S 3.0
#define UNLIKELY 0.25  /* such claims cost a router little, and so go first there */
#define CALIBRATING_REPLIES 30
#define ROUNDING_S 1e-7
enum { MOST_NAMED = 16, MOST_POOLS = 5, MOST_ENTRIES = 384, MOST_WINDOWS = 5, MOVES_PER_TURN = 256 };
enum { MOST_SENT = 1 << 18 };
enum { LIVE = 1, ALIAS = 2 };

typedef struct { double start, end; } Span;
typedef struct Claim Claim;
typedef struct { int tier; Claim *claim; } Waiter;

typedef struct {
    PyObject_HEAD
    Span *spans; /* taken time: disjoint and in order */
    Waiter *queue; /* a heap */
    int taken, span_room, waiting, queue_room;
    double slot_s, allowance_s, token_s, theta, opens_at, turn_at;
    double replies, queued, review_replies, review_load, booked, heard; /* of a router */
    double trials, passed, recent, tried_at, left_out; /* of a pool */
    unsigned long long bits; /* see `bloom` */
    PyObject *family, *block, *likely;
    char limited, frail, listed_to_serve;
} Account;

typedef struct { PyObject_HEAD PyObject *address; Account *router; double replies, queued; } Interface;
typedef struct { PyObject_HEAD PyObject *slots; Claim **sent; double lead_s, queue_lead_s; char gone; } Client;

typedef struct {
    PyObject_HEAD
    PyObject *interfaces, *pools, *bunches, *hops, *gates, *to_serve, *to_review, *strays, *watched;
    double unseen, narrow_unseen, unseen_price, memory_s, least_doubt, most_unforeseen, scouting, until, replies, answering;
    long long serial;
} Clerk;

/* Who may answer a probe, as its planner sees it. */
typedef struct {
    Account *pools[MOST_POOLS];
    int pooled, named;
    double doubt;
    struct { Interface *interface; double chance; } footprint[MOST_NAMED];
} Outlook;

struct Claim {
    PyObject *wish;
    Client *client;
    long long serial, id, bunch;
    unsigned long long booked_at; /* a Bloom filter of routers */
    double rank, not_before, delay_s;
    int flags, moves;
    unsigned char hop_limit;
    Outlook outlook;
};

typedef struct { Account *account; double chance, level_chance, cost_s; int tier; } Entry;
typedef struct { Entry at[MOST_ENTRIES]; int count; } Entries;

static PyTypeObject AccountType, InterfaceType, ClientType, ClerkType;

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

static int first_span_after(const Account *a, double at) {
    int i = a->taken;
    while (i && a->spans[i - 1].end >= at) i--;
    return i;
}

/* When `cost_s` of free time from `at` on would be used up. */
static double finish(const Account *a, double at, double cost_s) {
    for (int i = first_span_after(a, at); i < a->taken && a->spans[i].start < at + cost_s; i++) {
        cost_s -= larger(a->spans[i].start - at, 0);
        at = a->spans[i].end;
    }
    return at + cost_s;
}

static double earliest(const Account *a, double at, double cost_s) {
    at = larger(at, a->opens_at);
    for (double late_s; (late_s = finish(a, grain(at), cost_s) - (at + cost_s + GRAIN_S)) > ROUNDING_S;)
        at += late_s;
    return at;
}

/* Take the first `cost_s` of free time from `at` on, and return where it ends. */
static double take(Account *a, double at, double cost_s, double now) {
    Span span = {at, finish(a, at, cost_s)};
    double end = span.end;
    int old = first_span_after(a, smaller(now - GRAIN_S, at)), first = first_span_after(a, at), last = first;
    for (; last < a->taken && a->spans[last].start <= end; last++) {
        span.start = smaller(span.start, a->spans[last].start);
        span.end = larger(span.end, a->spans[last].end);
    }
    if (a->taken == a->span_room) a->spans = grown(a->spans, &a->span_room, sizeof(Span));
    memmove(a->spans, a->spans + old, (first - old) * sizeof(Span));
    memmove(a->spans + first - old + 1, a->spans + last, (a->taken - last) * sizeof(Span));
    a->spans[first - old] = span;
    a->taken += first - old + 1 - last;
    return end;
}

static double owed_s(const Account *a, double now) {
    double sum = 0;
    for (int i = first_span_after(a, now); i < a->taken; i++)
        sum += a->spans[i].end - larger(a->spans[i].start, now);
    return sum;
}

static void owe(Account *a, double cost_s, double now) {
    if (cost_s > 0 && owed_s(a, now) < MOST_DEBT_S) take(a, now, cost_s, now);
}

static double cost_s(const Account *a, double chance) {
    if (!a->theta) return chance * a->slot_s;
    double came_true = a->booked ? a->heard / a->booked : 1, root = sqrt(chance);
    /* Its part of the share. A wave of chances may all be too low, so small ones are marked up. */
    double cost = a->slot_s * larger(chance * came_true, root * sqrt(root));
    if (cost < a->token_s) /* its effective bandwidth at the bucket */
        cost = larger(cost, log1p(chance * expm1(a->theta)) / a->theta * a->token_s);
    return larger(cost, chance * came_true * a->allowance_s);
}

/* Queues */

static int precedes(Waiter a, Waiter b) {
    if (a.tier != b.tier) return a.tier < b.tier;
    if (a.claim->rank != b.claim->rank) return a.claim->rank < b.claim->rank;
    return a.claim->serial < b.claim->serial;
}

static int enqueue(Clerk *clerk, Account *a, Waiter waiter) {
    if (a->waiting == a->queue_room) a->queue = grown(a->queue, &a->queue_room, sizeof(Waiter));
    int i = a->waiting++;
    for (; i && precedes(waiter, a->queue[(i - 1) / 2]); i = (i - 1) / 2) a->queue[i] = a->queue[(i - 1) / 2];
    a->queue[i] = waiter;
    if (!i) a->turn_at = -INFINITY;
    if (a->listed_to_serve) return 0;
    a->listed_to_serve = 1;
    return PyList_Append(clerk->to_serve, (PyObject *)a);
}

static Claim *dequeue(Account *a) {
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

/* Claims */

static PyObject *look_up(PyObject *table, PyObject *key) {
    PyObject *value = PyDict_GetItemWithError(table, key);
    return value ? Py_NewRef(value) : PyObject_GetItem(table, key);
}

static void release(Outlook *o) {
    while (o->pooled) { o->pooled--; Py_DECREF(o->pools[o->pooled]); }
    while (o->named) { o->named--; Py_DECREF(o->footprint[o->named].interface); }
}

static int read_outlook(Clerk *clerk, PyObject *keys, PyObject *footprint, Outlook *o) {
    double surest = 0, chance;
    PyObject *address, *found;
    o->pooled = o->named = 0;
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(keys) && i < MOST_POOLS; i++) {
        if (!(found = look_up(clerk->pools, PyTuple_GET_ITEM(keys, i)))) return -1;
        o->pools[o->pooled++] = (Account *)found;
    }
    for (Py_ssize_t i = 0; i < PyTuple_GET_SIZE(footprint) && o->named < MOST_NAMED; i++) {
        PyObject *pair = PyTuple_GET_ITEM(footprint, i);
        if (!(address = PyTuple_GetItem(pair, 0)) || !(found = PyTuple_GetItem(pair, 1))) return -1;
        if ((chance = PyFloat_AsDouble(found)) < 0 && PyErr_Occurred()) return -1;
        if (address == Py_None || !(chance > 0)) continue;
        if (!(found = look_up(clerk->interfaces, address))) return -1;
        o->footprint[o->named].interface = (Interface *)found;
        o->footprint[o->named++].chance = smaller(chance, 1);
    }
    for (int i = 0; i < o->named; i++) {
        chance = 0;
        for (int j = i; j < o->named; j++)
            if (o->footprint[j].interface->router == o->footprint[i].interface->router)
                chance += o->footprint[j].chance;
        surest = larger(surest, chance);
    }
    o->doubt = larger(1 - surest, clerk->least_doubt);
    return 0;
}

static int review_if_due(Clerk *clerk, Account *router) {
    if (router->replies < router->review_replies && router->replies + router->queued < router->review_load) return 0;
    router->review_replies = router->review_load = INFINITY;
    return PyList_Append(clerk->to_review, (PyObject *)router);
}

static int count_queued(Clerk *clerk, const Outlook *o, int sign) {
    for (int i = 0; i < o->named; i++) {
        Interface *interface = o->footprint[i].interface;
        interface->queued += sign * o->footprint[i].chance;
        interface->router->queued += sign * o->footprint[i].chance;
        if (sign > 0 && review_if_due(clerk, interface->router)) return -1;
    }
    return 0;
}

static void stop_waiting(Claim *claim) {
    count_queued(NULL, &claim->outlook, -1);
    Py_DECREF(claim->wish);
    Py_DECREF(claim->client);
}

static void free_claim(Claim *claim) {
    if (claim) release(&claim->outlook);
    PyMem_Free(claim);
}

static void discard(Claim *claim) {
    stop_waiting(claim);
    free_claim(claim);
}

/* A booked claim is kept for its answer, unless a later one needs its place first. */
static void keep_sent(Client *client, long long id, Claim *claim) {
    if (!client->sent && !(client->sent = PyMem_Calloc(MOST_SENT, sizeof(Claim *)))) Py_FatalError("out of memory");
    Claim **place = &client->sent[id & (MOST_SENT - 1)], *before = *place;
    *place = claim;
    free_claim(before);
}

static Entry *entry_of(Entries *entries, Account *account) {
    for (int i = 0; i < entries->count; i++)
        if (entries->at[i].account == account) return &entries->at[i];
    if (entries->count == MOST_ENTRIES) Py_FatalError("a probe has too many accounts");
    entries->at[entries->count] = (Entry){account, 0, 0, 0, 2};
    return &entries->at[entries->count++];
}

/* One witness's chances add up over a router's interfaces. Of several, the highest counts. */
static void foresee(Entries *entries, Interface *interface, double chance) {
    Entry *entry = entry_of(entries, interface->router);
    entry->level_chance += chance;
    entry->chance = larger(entry->chance, smaller(entry->level_chance, 1));
}

/* Return the doubt that is left for the wider pools. */
static double foresee_by_pool(Entries *entries, const Account *pool, double doubt) {
    for (int i = 0; i < entries->count; i++) entries->at[i].level_chance = 0;
    for (Py_ssize_t i = 0; pool->likely && i < PyTuple_GET_SIZE(pool->likely); i++) {
        PyObject *pair = PyTuple_GET_ITEM(pool->likely, i);
        double share = PyFloat_AS_DOUBLE(PyTuple_GET_ITEM(pair, 1)) / pool->trials;
        foresee(entries, (Interface *)PyTuple_GET_ITEM(pair, 0), doubt * share);
    }
    return smaller(doubt * (pool->passed + 1) / (pool->trials + 1), 1);
}

static void foresee_by_planner(Entries *entries, const Outlook *o) {
    entries->count = 0;
    for (int i = 0; i < o->named; i++) foresee(entries, o->footprint[i].interface, o->footprint[i].chance);
}

static double recent_trials(const Clerk *clerk, const Account *pool, double now) {
    return pool->recent ? pool->recent * exp((pool->tried_at - now) / clerk->memory_s) : 0;
}

static Account *bunch(const Clerk *clerk, unsigned long long hash) {
    return (Account *)PyList_GET_ITEM(clerk->bunches, hash % PyList_GET_SIZE(clerk->bunches));
}

/* Every account that a claim needs now, and what it costs there. The routers keep them alive. */
static int price(Clerk *clerk, const Claim *claim, double now, Entries *entries) {
    const Outlook *o = &claim->outlook;
    foresee_by_planner(entries, o);
    double doubts[MOST_POOLS + 1] = {o->doubt};
    for (int i = 0; i < o->pooled; i++) doubts[i + 1] = foresee_by_pool(entries, o->pools[i], doubts[i]);
    int routers = entries->count;
    double unproven = doubts[o->pooled];
    for (int i = 0; i < routers; i++) {
        Entry *entry = &entries->at[i], *other;
        Account *router = entry->account;
        entry->tier = entry->chance < UNLIKELY ? 1 : 2;
        if (router->allowance_s > router->slot_s) unproven += entry->chance;
        if (router->limited || claim->flags & ALIAS) {
            PyObject *gates = PyObject_CallFunction(clerk->gates, "OO", router, claim->wish);
            if (!gates) return -1;
            for (Py_ssize_t j = 0; j < PyList_GET_SIZE(gates); j++) {
                other = entry_of(entries, (Account *)PyList_GET_ITEM(gates, j));
                other->chance = entry->chance, other->tier = entry->tier;
            }
            Py_DECREF(gates);
            if (claim->flags & ALIAS && !o->pooled) entry->chance = 0; /* it draws no error */
        }
        if (router->family && entry->chance) {
            other = entry_of(entries, (Account *)router->family);
            other->chance = smaller(other->chance + entry->chance, 1);
            other->tier = other->chance < UNLIKELY ? 1 : 2;
        }
    }
    for (int i = 0; i < routers; i++)
        if (entries->at[i].account->block && entries->at[i].chance > UNLIKELY) {
            Entry *block = entry_of(entries, (Account *)entries->at[i].account->block);
            block->chance = smaller(block->chance + entries->at[i].chance, 1);
        }
    for (int i = 0; i < o->pooled; i++) {
        Account *pool = o->pools[i];
        double recent = recent_trials(clerk, pool, now);
        double chance = doubts[i] * clerk->unseen_price * clerk->unseen / (recent + clerk->unseen);
        /* Like probes may all be wrong at once, so a little doubt weighs more in the narrowest. */
        if (!i) chance = larger(chance, sqrt(o->doubt) * clerk->narrow_unseen / (recent + clerk->narrow_unseen));
        if (pool->left_out) chance += doubts[i] * pool->left_out / pool->trials;
        entry_of(entries, pool)->chance = smaller(chance, clerk->most_unforeseen);
    }
    if (o->pooled) {
        /* One vantage's probes toward one prefix: at one hop, and at any, as in a loop. */
        entry_of(entries, bunch(clerk, claim->bunch))->chance = o->doubt / 2;
        entry_of(entries, bunch(clerk, claim->bunch + 1 + claim->hop_limit))->chance = 1;
        /* The first probes of a hop go alone, and where a frail router lies, each vantage's. */
        Account *hop = (Account *)PyList_GET_ITEM(clerk->hops, claim->hop_limit);
        double tried = 1 + (hop->frail && o->pooled > 2 ? o->pools[o->pooled - 2] : hop)->heard;
        unproven = smaller(unproven, 1) + clerk->scouting * o->doubt / (tried * tried * tried);
        entry_of(entries, hop)->chance = unproven;
    }
    for (int i = 0; i < entries->count; i++) {
        Entry *entry = &entries->at[i];
        entry->cost_s = cost_s(entry->account, entry->chance);
        if (claim->flags & LIVE) entry->tier = 0;
    }
    return 0;
}

/* An account's two bits in a Bloom filter. They come from the first claim that needs them, and not
 * from its address, so that a simulated round replays exactly. */
static unsigned long long bloom(Account *a, const Claim *claim, int entry) {
    unsigned long long hash = (claim->serial * MOST_ENTRIES + entry) * 0x9E3779B97F4A7C15ULL;
    return a->bits ? a->bits : (a->bits = 1ULL << (hash >> 58) | 1ULL << (hash >> 52 & 63));
}

static int is_booked_at(const Claim *claim, const Account *a) { return a->bits && !(a->bits & ~claim->booked_at); }

static int commit(Claim *claim, const Entries *entries, double arrival, double now) {
    for (int i = 0; i < entries->count; i++) {
        const Entry *entry = &entries->at[i];
        if (!entry->cost_s) continue;
        if (entry->account->theta) claim->booked_at |= bloom(entry->account, claim, i);
        /* The invariant: every booking has time of its own, right where it arrives. */
        double end = take(entry->account, grain(arrival), entry->cost_s, now);
        if (end > arrival + entry->cost_s + GRAIN_S + 2 * ROUNDING_S) {
            PyErr_SetString(PyExc_AssertionError, "a calendar was overbooked");
            return -1;
        }
    }
    PyObject *slot = Py_BuildValue("Od", PyTuple_GET_ITEM(claim->wish, 0), arrival - claim->delay_s);
    int failed = !slot || PyList_Append(claim->client->slots, slot);
    Py_XDECREF(slot);
    keep_sent(claim->client, claim->id, claim);
    stop_waiting(claim);
    return -failed;
}

typedef enum { FAILED = -1, BOOKED, MOVED, STAYS } Fate;

/* Book a claim, or queue it at the account that holds it up. `turn` is the one that it waited at. */
static Fate attempt(Clerk *clerk, Claim *claim, Account *turn, double now) {
    Entries entries;
    if (price(clerk, claim, now, &entries)) return FAILED;
    Client *client = claim->client;
    double from = larger(claim->not_before, now + client->lead_s) + claim->delay_s;
    double horizon = larger(from, now + client->queue_lead_s);
    if (turn) from = horizon;
    /* One that two busy routers pass back and forth looks ever further ahead. */
    double limit = smaller(horizon + WINDOW_S * smaller(claim->moves + 1, MOST_WINDOWS), clerk->until);
    double arrival = from;
    Entry *blocking = NULL;
    for (int i = 0; i < entries.count; i++) {
        Entry *entry = &entries.at[i];
        Account *a = entry->account;
        if (!entry->cost_s) continue;
        if (a == turn && (arrival = earliest(a, from, entry->cost_s)) > from + WINDOW_S) {
            enqueue(clerk, a, (Waiter){entry->tier, claim});
            a->turn_at = now + smaller(arrival - from - WINDOW_S, WINDOW_S);
            return STAYS;
        }
        if (a != turn && a->waiting && precedes(a->queue[0], (Waiter){entry->tier, claim}))
            if (!blocking || a->waiting > blocking->account->waiting) blocking = entry;
    }
    for (int i = 0, agreed = 0; !blocking && agreed < entries.count; i = (i + 1) % entries.count) {
        Entry *entry = &entries.at[i];
        double at = entry->cost_s ? earliest(entry->account, arrival, entry->cost_s) : arrival;
        agreed = at > arrival ? 1 : agreed + 1;
        if (entry->cost_s && (arrival = at) > limit) blocking = entry, claim->moves += turn != NULL;
    }
    if (!blocking) return commit(claim, &entries, arrival, now) ? FAILED : BOOKED;
    if (enqueue(clerk, blocking->account, (Waiter){blocking->tier, claim})) return FAILED;
    return blocking->account == turn ? STAYS : MOVED;
}

/* The clerk's methods */

static PyObject *clerk_submit(Clerk *clerk, PyObject *args) {
    Client *client;
    PyObject *wishes, *vantage, *keys, *footprint;
    double now, hold_s;
    if (!PyArg_ParseTuple(args, "O!O!d", &ClientType, &client, &PyList_Type, &wishes, &now)) return NULL;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(wishes); i++) {
        Claim claim = {PyList_GET_ITEM(wishes, i), client, clerk->serial++};
        if (!PyArg_ParseTuple(claim.wish, "LObiLdddO!O!", &claim.id, &vantage, &claim.hop_limit, &claim.flags, &claim.bunch, &claim.rank, &hold_s,
                              &claim.delay_s, &PyTuple_Type, &keys, &PyTuple_Type, &footprint) ||
            read_outlook(clerk, keys, footprint, &claim.outlook) || count_queued(clerk, &claim.outlook, 1))
            return NULL;
        claim.not_before = now + client->lead_s + hold_s;
        size_t size = (char *)&claim.outlook.footprint[claim.outlook.named] - (char *)&claim;
        Claim *kept = PyMem_Malloc(size);
        if (!kept) return PyErr_NoMemory();
        Py_INCREF(claim.wish);
        Py_INCREF(client);
        if (attempt(clerk, memcpy(kept, &claim, size), NULL, now) == FAILED) return NULL;
    }
    Py_RETURN_NONE;
}

static PyObject *clerk_serve(Clerk *clerk, PyObject *arg) {
    double now = PyFloat_AsDouble(arg);
    PyObject *accounts = clerk->to_serve;
    if (PyErr_Occurred()) return NULL;
    for (Py_ssize_t i = PyList_GET_SIZE(accounts) - 1; i >= 0; i--) {
        Account *a = (Account *)PyList_GET_ITEM(accounts, i);
        for (int moves = 0; a->waiting && a->turn_at <= now && moves < MOVES_PER_TURN;) {
            Claim *claim = dequeue(a);
            Fate fate = claim->client->gone ? discard(claim), BOOKED : attempt(clerk, claim, a, now);
            if (fate == FAILED) return NULL;
            moves += fate == STAYS ? MOVES_PER_TURN : fate == MOVED;
        }
        if (a->waiting) continue;
        a->listed_to_serve = 0;
        Py_ssize_t last = PyList_GET_SIZE(accounts) - 1;
        PyList_SetItem(accounts, i, Py_NewRef(PyList_GET_ITEM(accounts, last)));
        if (PyList_SetSlice(accounts, last, last + 1, NULL)) return NULL;
    }
    Py_RETURN_NONE;
}

static void tally(Account *router, double booked, double heard) {
    double kept = 1 - booked / CALIBRATING_REPLIES;
    router->booked = router->booked * kept + booked;
    router->heard = router->heard * kept + heard;
}

/* Count a probe in its pools, and its reply in those that had to foresee it. */
static int learn(Clerk *clerk, const Outlook *o, Interface *responder, Entries *entries, double now) {
    foresee_by_planner(entries, o);
    Entry *answered = responder ? entry_of(entries, responder->router) : NULL;
    double doubt = o->doubt;
    for (int i = 0; i < o->pooled; i++) {
        Account *pool = o->pools[i];
        int is_place = i == o->pooled - 2; /* the pool of a vantage and hop */
        /* The narrowest also corrects a chance that may be far too low. */
        if (answered && (answered->chance <= (i ? 0 : UNLIKELY) || (is_place && answered->account->frail))) {
            PyObject *stray = PyTuple_Pack(4, pool, responder, i ? Py_False : Py_True, is_place ? Py_True : Py_False);
            if (!stray || PyList_Append(clerk->strays, stray)) return -1;
            Py_DECREF(stray);
        }
        double rest = foresee_by_pool(entries, pool, doubt);
        pool->heard++;
        pool->trials += doubt;
        pool->passed += answered && !answered->chance;
        pool->recent = recent_trials(clerk, pool, now) + (i ? doubt : sqrt(doubt)), pool->tried_at = now;
        doubt = rest;
    }
    return 0;
}

static int hear(Clerk *clerk, Interface *responder, int was_booked, PyObject *answer, double now) {
    Account *router = responder->router;
    if (was_booked) {
        tally(router, 0, 1);
    } else { /* a surprise, for which the router's booked probes make way */
        owe(router, cost_s(router, 1), now);
        if (router->family) owe((Account *)router->family, cost_s((Account *)router->family, 1), now);
        router->recent = recent_trials(clerk, router, now) + 1, router->tried_at = now;
    }
    clerk->answering += !responder->replies++;
    router->replies++;
    clerk->replies++;
    if (router->limited && PyList_Append(clerk->watched, answer)) return -1;
    return review_if_due(clerk, router);
}

static PyObject *clerk_settle(Clerk *clerk, PyObject *args) {
    static const Outlook forgotten = {.doubt = 1};
    Client *client;
    PyObject *answers, *id, *responder, *vantage, *refused;
    double now;
    if (!PyArg_ParseTuple(args, "O!O!d", &ClientType, &client, &PyList_Type, &answers, &now)) return NULL;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(answers); i++) {
        PyObject *answer = PyList_GET_ITEM(answers, i);
        Interface *interface = NULL;
        Entries entries;
        if (!PyArg_UnpackTuple(answer, "answer", 4, 4, &id, &responder, &vantage, &refused)) return NULL;
        if (responder != Py_None && !(interface = (Interface *)look_up(clerk->interfaces, responder))) return NULL;
        long long number = PyLong_AsLongLong(id);
        Claim *claim = client->sent ? client->sent[number & (MOST_SENT - 1)] : NULL;
        if (claim && claim->id != number) claim = NULL;
        if (learn(clerk, claim ? &claim->outlook : &forgotten, interface, &entries, now)) return NULL;
        for (int j = 0; claim && j < entries.count; j++)
            if (is_booked_at(claim, entries.at[j].account)) tally(entries.at[j].account, entries.at[j].chance, 0);
        if (interface) { /* a pool may have learned of the router only after this booking */
            int was_booked = claim && is_booked_at(claim, interface->router);
            was_booked = was_booked && entry_of(&entries, interface->router)->chance;
            if (hear(clerk, interface, was_booked, answer, now)) return NULL;
        }
        if (claim) {
            Account *hop = (Account *)PyList_GET_ITEM(clerk->hops, claim->hop_limit);
            hop->heard++, hop->frail |= interface && interface->router->frail;
            keep_sent(client, number, NULL);
        }
        Py_XDECREF(interface);
    }
    return PyErr_Occurred() ? NULL : Py_NewRef(Py_None);
}

static PyObject *account_owe(Account *a, PyObject *args) {
    double cost, now;
    if (!PyArg_ParseTuple(args, "dd", &cost, &now)) return NULL;
    owe(a, cost, now);
    Py_RETURN_NONE;
}

static PyObject *account_owed_s(Account *a, PyObject *args) {
    double now;
    return PyArg_ParseTuple(args, "d", &now) ? PyFloat_FromDouble(owed_s(a, now)) : NULL;
}

/* Types */

static void account_free(Account *a) {
    while (a->waiting) discard(dequeue(a));
    PyMem_Free(a->spans);
    PyMem_Free(a->queue);
    Py_XDECREF(a->family);
    Py_XDECREF(a->block);
    Py_XDECREF(a->likely);
    Py_TYPE(a)->tp_free(a);
}

/* For the types that own nothing but their members. */
static void plain_free(PyObject *self) {
    PyTypeObject *type = Py_TYPE(self);
    while (type->tp_dealloc != plain_free) type = type->tp_base;
    for (PyMemberDef *member = type->tp_members; member->name; member++)
        if (member->type == T_OBJECT_EX) Py_XDECREF(*(PyObject **)((char *)self + member->offset));
    Py_TYPE(self)->tp_free(self);
}

static void client_free(Client *client) {
    for (int i = 0; client->sent && i < MOST_SENT; i++) free_claim(client->sent[i]);
    PyMem_Free(client->sent);
    Py_XDECREF(client->slots);
    Py_TYPE(client)->tp_free(client);
}

#define NUMBER(type, name) {#name, T_DOUBLE, offsetof(type, name)}
#define OBJECT(type, name) {#name, T_OBJECT_EX, offsetof(type, name)}
#define FLAG(type, name) {#name, T_BOOL, offsetof(type, name)}
#define TYPE(name, free, methods, ...) \
    static PyTypeObject name##Type = { \
        PyVarObject_HEAD_INIT(NULL, 0) .tp_name = "hopfleet.budget._calendar." #name, \
        .tp_basicsize = sizeof(name), .tp_flags = Py_TPFLAGS_DEFAULT | Py_TPFLAGS_BASETYPE, \
        .tp_new = PyType_GenericNew, .tp_dealloc = (destructor)free, .tp_methods = methods, \
        .tp_members = (PyMemberDef[]){__VA_ARGS__, {NULL}}}

static PyMethodDef account_methods[] = {
    {"owe", (PyCFunction)account_owe, METH_VARARGS},
    {"owed_s", (PyCFunction)account_owed_s, METH_VARARGS},
    {NULL},
};
static PyMethodDef clerk_methods[] = {
    {"submit", (PyCFunction)clerk_submit, METH_VARARGS},
    {"serve", (PyCFunction)clerk_serve, METH_O},
    {"settle", (PyCFunction)clerk_settle, METH_VARARGS},
    {NULL},
};

TYPE(Account, account_free, account_methods, NUMBER(Account, slot_s), NUMBER(Account, allowance_s), NUMBER(Account, token_s),
     NUMBER(Account, theta), NUMBER(Account, opens_at), NUMBER(Account, replies), NUMBER(Account, queued),
     NUMBER(Account, review_replies), NUMBER(Account, review_load), NUMBER(Account, booked), NUMBER(Account, heard), NUMBER(Account, trials), NUMBER(Account, passed),
     NUMBER(Account, recent), NUMBER(Account, tried_at), NUMBER(Account, left_out), OBJECT(Account, family), OBJECT(Account, block),
     OBJECT(Account, likely), FLAG(Account, limited), FLAG(Account, frail), {"waiting", T_INT, offsetof(Account, waiting), READONLY});
TYPE(Interface, plain_free, NULL, OBJECT(Interface, address), OBJECT(Interface, router),
     NUMBER(Interface, replies), NUMBER(Interface, queued));
TYPE(Client, client_free, NULL, OBJECT(Client, slots), NUMBER(Client, lead_s), NUMBER(Client, queue_lead_s),
     FLAG(Client, gone));
TYPE(Clerk, plain_free, clerk_methods, OBJECT(Clerk, interfaces), OBJECT(Clerk, pools), OBJECT(Clerk, bunches), OBJECT(Clerk, gates),
     OBJECT(Clerk, to_serve), OBJECT(Clerk, to_review), OBJECT(Clerk, strays), OBJECT(Clerk, watched),
     OBJECT(Clerk, hops), NUMBER(Clerk, replies), NUMBER(Clerk, answering), NUMBER(Clerk, unseen), NUMBER(Clerk, narrow_unseen), NUMBER(Clerk, unseen_price), NUMBER(Clerk, memory_s), NUMBER(Clerk, least_doubt),
     NUMBER(Clerk, most_unforeseen), NUMBER(Clerk, scouting), NUMBER(Clerk, until));

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "_calendar", NULL, -1};

PyMODINIT_FUNC PyInit__calendar(void) {
    PyObject *module = PyModule_Create(&definition);
    PyTypeObject *types[] = {&AccountType, &InterfaceType, &ClientType, &ClerkType};
    for (int i = 0; module && i < 4; i++)
        if (PyModule_AddType(module, types[i])) Py_CLEAR(module);
    return module;
}
