/* What a pool learns of the routers that answer its probes. See pools.py. */
#include "_claims.h"

#define LEAST_TRIALS 30.0 /* that a pool remembers, however long ago */
#define LEAST_SHARE 0.04  /* rarer routers are left out of footprints */
#define LEAST_COUNT 3     /* and so are those that a wide pool has met less often */
#define RUSH_S 0.15       /* in which a router's count of surprises fades */
#define RUSH_PART 0.35    /* of its room */
#define WIDE_RUSH 7       /* at least, or a few tight routers would keep stopping a whole fleet */
#define ALARM_S 3.0
#define WIDE_ALARM_S 1.0
enum { MOST_COUNTED = 64 };

typedef struct {
    Interface *face; /* names a router */
    double count;
    int order; /* settles ties, as addresses in memory would not repeat in a simulation */
} Count;

struct Counts {
    int used, mask;
    double stale_at; /* trials */
    Count at[];      /* a hash table */
};

/* A reply that a pool did not foresee. */
typedef struct {
    Account *pool;
    Interface *responder;
    double weight;
    char is_narrowest;
} Stray;

static Count *count_of(Counts *counts, const Interface *face) {
    for (uint64_t i = (uintptr_t)face * 0x9E3779B97F4A7C15u >> 32;; i++) {
        Count *count = &counts->at[i & counts->mask];
        if (!count->face || count->face == face) return count;
    }
}

/* Move the first `kept` of the old table's places to a new one. */
static void rehash(Account *pool, int kept, int room) {
    Counts *old = pool->counts, *new = PyMem_Calloc(1, sizeof *new + room * sizeof(Count));
    if (!(pool->counts = new)) Py_FatalError("out of memory");
    new->mask = room - 1;
    for (int i = 0; old && i <= old->mask; i++)
        if (i >= kept)
            Py_XDECREF(old->at[i].face);
        else if (old->at[i].face)
            *count_of(new, old->at[i].face) = old->at[i], new->used++;
    new->stale_at = old ? old->stale_at : 0;
    PyMem_Free(old);
}

static void forget_likely(Account *pool) {
    while (pool->likely_count) Py_DECREF(pool->likely[(int)--pool->likely_count].interface);
    if (pool->likely != pool->few_likely) PyMem_Free(pool->likely);
    pool->likely = pool->few_likely;
}

static void free_counts(Account *pool) {
    for (int i = 0; pool->counts && i <= pool->counts->mask; i++)
        Py_XDECREF(pool->counts->at[i].face);
    PyMem_Free(pool->counts);
    forget_likely(pool);
    Py_XDECREF(pool->alarm);
}

static int is_likely(const Account *pool, const Interface *face) {
    for (int i = 0; i < pool->likely_count; i++)
        if (pool->likely[i].interface == face) return 1;
    return 0;
}

static int is_common(const Account *pool, const Interface *face, double count) {
    return count && (face->router->frail || count >= LEAST_SHARE * pool->trials);
}

static int goes_before(Chance a, Chance b) {
    int frailer = a.interface->router->frail - b.interface->router->frail;
    return frailer ? frailer > 0 : a.chance > b.chance;
}

/* Of the routers that it names, and of any `newcomer`, go on naming the commonest. */
static void choose(Account *pool, Interface *newcomer) {
    Chance common[MOST_LIKELY + 1];
    int found = 0;
    for (int i = 0; i < pool->likely_count + !!newcomer; i++) {
        Interface *face = i < pool->likely_count ? pool->likely[i].interface : newcomer;
        Chance each = {face, count_of(pool->counts, face)->count};
        if (!is_common(pool, face, each.chance)) continue;
        int at = found++;
        for (; at && goes_before(each, common[at - 1]); at--) common[at] = common[at - 1];
        common[at] = each;
    }
    if (found > MOST_LIKELY) pool->left_out = larger(pool->left_out, common[--found].chance);
    forget_likely(pool); /* `counts` holds on to those that stay */
    if (found > FEW && !(pool->likely = PyMem_New(Chance, found)))
        Py_FatalError("out of memory");
    for (int i = 0; i < found; i++) Py_INCREF((pool->likely[i] = common[i]).interface);
    pool->likely_count = found;
    pool->counts->stale_at = 1.03 * pool->trials;
}

static int by_count(const void *first, const void *second) {
    const Count *a = first, *b = second;
    return a->count == b->count ? a->order - b->order : a->count < b->count ? 1 : -1;
}

static void fade(Account *pool, double part) {
    Counts *counts = pool->counts;
    qsort(counts->at, counts->mask + 1, sizeof(Count), by_count);
    int kept = counts->used < MOST_COUNTED ? counts->used : MOST_COUNTED, room = 4;
    for (int i = 0; i < kept; i++) counts->at[i].count *= part, counts->at[i].order = i;
    while (room < 2 * kept + 2) room *= 2;
    rehash(pool, kept, room);
    pool->trials *= part, pool->passed *= part, pool->unspent *= part, pool->left_out *= part;
    choose(pool, NULL);
}

/* What a surprise at a router counts for. The more of its reserve is used, the more, since any
 * number of pools may be using it. */
static double surprise_price(const Clerk *clerk, const Account *router, double now) {
    double used = recent_trials(clerk, router, now) / clerk->memory_s;
    double excess = larger(2 * used / router->reserve, 1);
    return clerk->reserve / router->reserve * (excess * excess);
}

static void count_stray(const Clerk *clerk, Stray stray, double now) {
    Account *pool = stray.pool, *router = stray.responder->router;
    Interface *face = router->face;
    double least = stray.is_narrowest || router->frail ? 0 : LEAST_COUNT; /* before it is named */
    double remembered = larger(pool->recent, LEAST_TRIALS);
    if (!pool->counts) rehash(pool, 0, 4);
    if (pool->trials > 2 * remembered) fade(pool, remembered / pool->trials);
    int room = pool->counts->mask + 1;
    if (4 * pool->counts->used >= 3 * room) rehash(pool, room, 2 * room);
    Count *count = count_of(pool->counts, face);
    if (!count->face) *count = (Count){(Interface *)Py_NewRef(face), 0, pool->counts->used++};
    if ((count->count += stray.weight) < least || !is_common(pool, face, count->count)) {
        double price = surprise_price(clerk, router, now);
        pool->left_out = larger(pool->left_out, smaller(count->count, 1) + larger(count->count - 1, 0) * price);
    } else if (!is_likely(pool, face))
        choose(pool, face);
    else if (pool->trials >= pool->counts->stale_at)
        choose(pool, NULL);
}

/* Surprises that come in a rush show that something has changed. So for a while, all probes of this
 * one's pools are booked at the router: of the narrower pools, or if it may be overrun, of all. */
static void sound_alarm(const Claim *claim, Account *router, double now) {
    double since_s = claim->arrival - router->rush_at, kept = exp(-fabs(since_s) / RUSH_S);
    router->rush = since_s < 0 ? router->rush + kept : router->rush * kept + 1;
    router->rush_at = larger(router->rush_at, claim->arrival);
    const Outlook *o = &claim->outlook;
    for (int i = 0; i < o->pooled; i++) {
        int is_wide = i && i >= o->pooled - 2;
        if (router->rush < (is_wide ? larger(router->room, WIDE_RUSH) : router->room * RUSH_PART))
            break;
        Py_XSETREF(o->pools[i]->alarm, (Interface *)Py_NewRef(router->face));
        o->pools[i]->alarm_until = now + (is_wide ? WIDE_ALARM_S : ALARM_S);
    }
}

/* These wait for the end of a Booking, so that its answers are all judged by what the pools knew
 * before it. Each holds a reference to its pool. */
static struct {
    Stray *at;
    int count, room;
} strays;

static void note_stray(Stray stray) {
    if (strays.count == strays.room) strays.at = grown(strays.at, &strays.room, sizeof(Stray));
    Py_INCREF((strays.at[strays.count++] = stray).pool);
}

static void count_strays(const Clerk *clerk, double now) {
    for (int i = 0; i < strays.count; i++) {
        if (i + 4 < strays.count) fetch(strays.at[i + 4].pool->counts, 2 * CACHE_LINE);
        count_stray(clerk, strays.at[i], now);
        Py_DECREF(strays.at[i].pool);
    }
    strays.count = 0;
}

static PyObject *account_names_frail(Account *pool, PyObject *unused) {
    return PyBool_FromLong(names_frail(pool));
}
