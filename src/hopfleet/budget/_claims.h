/* A claim's life, and what it costs at each account. */
#include "_prefetch.h"

static void release(Outlook *o) {
    while (o->pooled) {
        o->pooled--;
        Py_DECREF(o->pools[o->pooled]);
    }
    while (o->named) {
        o->named--;
        Py_DECREF(o->footprint[o->named].interface);
    }
}

static int read_outlook(Clerk *clerk, const Wish *wish, Outlook *o) {
    double surest = 0, chance;
    for (o->pooled = 0; o->pooled < wish->pooled; o->pooled++)
        if (!(o->pools[o->pooled] = pool_at(clerk, pools_of(wish)[o->pooled]))) return -1;
    for (o->named = 0; o->named < wish->named; o->named++) {
        const Guess *guess = guesses_of(wish) + o->named;
        if (!(o->footprint[o->named].interface = interface_at(clerk, guess->address))) return -1;
        o->footprint[o->named].chance = smaller(guess->chance, 1);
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
    if (router->replies < router->review_replies &&
        router->replies + router->queued < router->review_load)
        return 0;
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
    if (!client->sent && !(client->sent = PyMem_Calloc(MOST_SENT, sizeof(Claim *))))
        Py_FatalError("out of memory");
    Claim **place = &client->sent[id & (MOST_SENT - 1)], *before = *place;
    *place = claim;
    free_claim(before);
}

/* Prices */

/* A router's replies for each that was booked. */
static double came_true(const Account *a) { return a->booked ? a->heard / a->booked : 1; }

static double cost_s(const Account *a, double chance, double named) {
    if (!a->theta) return chance * a->slot_s;
    double expected = chance * larger(came_true(a), LEAST_TRUE), root = sqrt(named);
    /* Its part of the share. A wave of the planner's chances may all be too low, so those are
     * marked up. A pool's were counted. */
    double cost = larger(a->slot_s * larger(expected, root * sqrt(root)), expected * a->allowance_s);
    if (named >= UNLIKELY) cost = larger(cost, smaller(LIKELY_TOKENS * a->token_s, a->slot_s));
    cost = larger(cost, smaller(a->caution * chance, 1) * a->surest_s);
    if (cost < a->token_s) /* its effective bandwidth at the bucket */
        cost = larger(cost, log1p(expected * a->growth) / a->theta * a->token_s);
    return cost;
}

static Entry *entry_of(Entries *entries, Account *account) {
    for (int i = 0; i < entries->count; i++)
        if (entries->at[i].account == account) return &entries->at[i];
    if (entries->count == MOST_ENTRIES) Py_FatalError("a probe has too many accounts");
    entries->at[entries->count] = (Entry){account, .tier = 2};
    return &entries->at[entries->count++];
}

/* One witness's chances add up over a router's interfaces. Of several, the highest counts. */
static void foresee(Entries *entries, Interface *interface, double chance) {
    FETCH_FIELDS(interface->router, spans, replies);
    Entry *entry = entry_of(entries, interface->router);
    entry->level_chance += chance;
    entry->chance = larger(entry->chance, smaller(entry->level_chance, 1));
}

/* Return the doubt that is left for the wider pools. */
static double foresee_by_pool(Entries *entries, const Account *pool, double doubt) {
    for (int i = 0; i < entries->count; i++) entries->at[i].level_chance = 0;
    for (const Chance *each = pool->likely; each < pool->likely + pool->likely_count; each++)
        foresee(entries, each->interface, doubt * (each->chance / pool->trials));
    return smaller(doubt * (pool->passed + 1) / (pool->trials + 1), 1);
}

static void foresee_by_planner(Entries *entries, const Outlook *o) {
    entries->count = 0;
    for (int i = 0; i < o->named; i++)
        foresee(entries, o->footprint[i].interface, o->footprint[i].chance);
    for (int i = 0; i < entries->count; i++) entries->at[i].named = entries->at[i].chance;
}

static int is_place(const Outlook *o, int pool) { return pool == o->pooled - 2; }

/* The planner's own pool, and that of its likeliest router if there is one. Without a likely router,
 * that of its vantage and hop: a queue may have gathered such probes from many seasoned pools. */
static int is_narrow(const Outlook *o, int pool) {
    return !pool || pool < o->pooled - WIDE_POOLS || (is_place(o, pool) && o->doubt > 1 - UNLIKELY);
}

/* What a probe counts for there. Like probes may all be wrong at once, however sure each is. */
static double narrow_doubt(const Clerk *clerk, const Outlook *o) {
    return larger(sqrt(o->doubt), clerk->least_narrow_doubt);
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
    Account *at_any_hop = bunch(clerk, claim->bunch);
    Account *at_hop = bunch(clerk, claim->bunch + 1 + claim->hop_limit);
    FETCH_FIELDS(at_any_hop, spans, token_s), FETCH_FIELDS(at_hop, spans, token_s);
    foresee_by_planner(entries, o);
    double doubts[MOST_POOLS + 1] = {o->doubt};
    for (int i = 0; i < o->pooled; i++)
        doubts[i + 1] = foresee_by_pool(entries, o->pools[i], doubts[i]);
    int routers = entries->count;
    double unproven = doubts[o->pooled];
    for (int i = 0; i < routers; i++) {
        Entry *entry = &entries->at[i], *other;
        Account *router = entry->account;
        /* A learned limit is no promise, and must not hold up probes that will hardly go there. */
        if (router->crawls && entry->chance < REMOTE && !(claim->flags & ALIAS)) {
            entry->chance = entry->named = 0;
            continue;
        }
        entry->tier = entry->chance < UNLIKELY ? 1 : 2;
        if (router->allowance_s > router->slot_s)
            unproven += entry->chance * larger(came_true(router), 1);
        if (router->limited || claim->flags & ALIAS) {
            PyObject *gates = PyObject_CallFunction(clerk->gates, "Oiii", router, claim->vantage,
                                                    claim->flags, o->pooled);
            if (!gates) return -1;
            for (Py_ssize_t j = 0; j < PyList_GET_SIZE(gates); j++) {
                other = entry_of(entries, (Account *)PyList_GET_ITEM(gates, j));
                other->chance = entry->chance, other->named = entry->named;
                other->tier = entry->tier;
            }
            Py_DECREF(gates);
            if (claim->flags & ALIAS && !o->pooled) /* it draws no error */
                entry->chance = entry->named = 0;
        }
        if (router->family && entry->chance) {
            other = entry_of(entries, (Account *)router->family);
            other->chance = smaller(other->chance + entry->chance, 1);
            other->named = smaller(other->named + entry->named, 1);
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
        if (is_narrow(o, i))
            chance = larger(chance, narrow_doubt(clerk, o) * clerk->narrow_unseen /
                                        (recent + clerk->narrow_unseen));
        if (pool->left_out) chance += doubts[i] * pool->left_out / pool->trials;
        entry_of(entries, pool)->chance = smaller(chance, clerk->most_unforeseen);
    }
    if (o->pooled) {
        /* One vantage's probes toward one prefix: at one hop, and at any, as in a loop. */
        entry_of(entries, at_any_hop)->chance = o->doubt / 2;
        entry_of(entries, at_hop)->chance = 1;
        /* The first probes of a hop go alone, and where a frail router lies, each vantage's. */
        Account *hop = (Account *)PyList_GET_ITEM(clerk->hops, claim->hop_limit);
        double tried = 1 + (hop->frail && o->pooled > 2 ? o->pools[o->pooled - 2] : hop)->heard;
        unproven = smaller(unproven, 1) + clerk->scouting * o->doubt / (tried * tried * tried);
        entry_of(entries, hop)->chance = unproven;
    }
    for (int i = 0; i < entries->count; i++) {
        Entry *entry = &entries->at[i];
        fetch_timeline(entry->account, now);
        entry->cost_s = cost_s(entry->account, entry->chance, entry->named);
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

static int is_booked_at(const Claim *claim, const Account *a) {
    return a->bits && !(a->bits & ~claim->booked_at);
}
