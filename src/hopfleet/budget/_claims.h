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
    for (o->pooled = 0; o->pooled < wish->pooled; o->pooled++)
        if (!(o->pools[o->pooled] = pool_at(clerk, pools_of(wish)[o->pooled]))) return -1;
    for (o->named = 0; o->named < wish->named; o->named++) {
        const Guess *guess = guesses_of(wish) + o->named;
        if (!(o->footprint[o->named].interface = interface_at(clerk, guess->address))) return -1;
        o->footprint[o->named].chance = smaller(guess->chance, 1);
    }
    return 0;
}

/* A router that has not answered in this round may no longer be there. And the more routers a guess
 * is spread over, the likelier it is to be wrong as a whole. */
static double doubt_of(const Clerk *clerk, const Outlook *o) {
    double foreseen = 0, surest = 0;
    for (const Chance *each = o->footprint; each < o->footprint + o->named; each++)
        if (each->chance > 0 && each->interface->router->replies)
            foreseen += each->chance, surest = larger(surest, each->chance);
    return larger(1 - smaller(foreseen, (1 + surest) / 2), clerk->least_doubt);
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
        if (o->footprint[i].chance < 0) continue;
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

/* Prices */

/* A router's replies for each that was booked, if they are more. */
static double came_true(const Account *a) { return a->booked ? larger(a->heard / a->booked, 1) : 1; }

/* Of a slot. `named` is the part of the chance that no pool has counted. */
static double part_paid(const Account *a, double chance, double named) {
    return smaller(a->caution * larger(named, COUNTED * chance) * came_true(a), 1);
}

static double cost_s(const Account *a, double chance, double named) {
    if (!a->theta) return chance * a->slot_s;
    double expected = smaller(chance * came_true(a), 1);
    double cost = larger(part_paid(a, chance, named) * a->slot_s, expected * a->allowance_s);
    if (cost < a->token_s) /* its effective bandwidth at the bucket */
        cost = larger(cost, log1p(expected * a->growth) / a->theta * a->token_s);
    return cost * (1 + a->copies);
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

static void beware(Entries *entries, Interface *interface, double chance) {
    Entry *entry = entry_of(entries, interface->router);
    entry->precaution = larger(entry->precaution, chance);
}

static int is_place(const Outlook *o, int pool) { return pool == o->pooled - 3; }
static int is_origin(const Outlook *o, int pool) { return pool == o->pooled - 4; }
static int is_blind(const Outlook *o) { return o->doubt > 1 - UNLIKELY; }

/* The planner's own pool, and that of its likeliest router if there is one. Without a likely router,
 * that of its vantage and hop: a queue may have gathered such probes from many seasoned pools. */
static int is_narrow(const Outlook *o, int pool) {
    return !pool || pool < o->pooled - WIDE_POOLS || (is_place(o, pool) && is_blind(o));
}

/* Whether the pool counts every reply, and not only those that narrower ones did not foresee. Those
 * mix hops, and a wave at one hop may all reach a router that they give a small chance. */
static int counts_all(const Outlook *o, int pool) {
    return is_place(o, pool) || (pool && pool == o->pooled - 2 && is_blind(o));
}

/* What a probe counts for in a pool, with so much doubt left. */
static double weight_in(const Outlook *o, int pool, double doubt) {
    return counts_all(o, pool) && is_blind(o) ? o->doubt : doubt;
}

/* Return the doubt that is left for the wider pools. The planner's own pool may show that there was
 * less. Others mix unlike probes, and so take away only what they can place. */
static double foresee_by_pool(Entries *entries, const Outlook *o, int level, double doubt) {
    const Account *pool = o->pools[level];
    double placed = pool->unspent, left = pool->passed, weight = weight_in(o, level, doubt);
    for (int i = 0; i < entries->count; i++) entries->at[i].level_chance = 0;
    for (const Chance *each = pool->likely; each < pool->likely + pool->likely_count; each++) {
        foresee(entries, each->interface, weight * (each->chance / pool->trials));
        placed += each->chance;
    }
    if (is_place(o, level) && !is_blind(o)) placed = 0; /* it counts what the planner foresaw too */
    if (level) left = larger(left, pool->trials - placed);
    double rest = weight * (left + 1) / (pool->trials + 1);
    return smaller(rest, weight > doubt ? doubt : 1);
}

static void foresee_by_planner(Entries *entries, const Outlook *o) {
    entries->count = 0;
    for (const Chance *each = o->footprint; each < o->footprint + o->named; each++)
        if (each->chance < 0)
            beware(entries, each->interface, -each->chance);
        else
            foresee(entries, each->interface, each->chance);
    for (int i = 0; i < entries->count; i++)
        entries->at[i].named = larger(entries->at[i].chance, entries->at[i].precaution);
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

static int add_gates(Clerk *clerk, const Claim *claim, const Entry *entry, int flags,
                     Entries *entries) {
    PyObject *gates =
        PyObject_CallFunction(clerk->gates, "Oii", entry->account, claim->vantage, flags);
    if (!gates) return -1;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(gates); i++) {
        Entry *gate = entry_of(entries, (Account *)PyList_GET_ITEM(gates, i));
        gate->chance = entry->chance, gate->named = entry->named, gate->tier = entry->tier;
    }
    Py_DECREF(gates);
    return 0;
}

static int names_frail(const Account *pool) {
    for (int i = 0; i < pool->likely_count; i++)
        if (pool->likely[i].interface->router->frail) return 1;
    return 0;
}

/* Whether a pool's chance of a frail router is only that of other hops or vantages. */
static int is_elsewhere(const Claim *claim, const Entry *entry) {
    const Outlook *o = &claim->outlook;
    if (!entry->account->frail || o->pooled <= WIDE_POOLS) return 0;
    const Account *origin = o->pools[o->pooled - 4], *place = o->pools[o->pooled - 3];
    if (origin->heard < SCOUTS || place->heard < SCOUTS || names_frail(place)) return 0;
    return entry->chance < REMOTE || claim->hop_limit < entry->account->nearest;
}

/* Every account that a claim needs now, and what it costs there. The routers keep them alive. */
static int price(Clerk *clerk, const Claim *claim, double now, Entries *entries) {
    const Outlook *o = &claim->outlook;
    Account *at_any_hop = bunch(clerk, claim->bunch);
    Account *at_hop = bunch(clerk, claim->bunch + 1 + claim->hop_limit);
    FETCH_FIELDS(at_any_hop, spans, token_s), FETCH_FIELDS(at_hop, spans, token_s);
    foresee_by_planner(entries, o);
    double doubts[MOST_POOLS + 1] = {o->doubt};
    for (int i = 0; i < o->pooled; i++) {
        doubts[i + 1] = foresee_by_pool(entries, o, i, doubts[i]);
        if (o->pools[i]->alarm_until > now) beware(entries, o->pools[i]->alarm, 1);
    }
    int routers = entries->count;
    double unproven = doubts[o->pooled];
    for (int i = 0; i < routers; i++) {
        Entry *entry = &entries->at[i], *other;
        Account *router = entry->account;
        if (router->allowance_s > router->slot_s) unproven += entry->chance / UNLIKELY;
        entry->chance = larger(entry->chance, entry->precaution);
        /* No whole pool waits for a router that lies elsewhere, nor for a learned limit. */
        if (router->is_placed || is_elsewhere(claim, entry) ||
            (router->crawls && entry->chance < REMOTE))
            if (!(entry->chance = entry->named)) continue;
        /* At a frail router they cost much too, and would keep it idle for minutes. */
        entry->tier = (entry->chance < UNLIKELY) != router->frail ? 1 : 2;
        int flags = i ? claim->flags & ~(ALIAS | ECHO) : claim->flags; /* the target's is first */
        if ((router->limited || flags & (ALIAS | ECHO)) &&
            add_gates(clerk, claim, entry, flags, entries))
            return -1;
        if (flags & ALIAS && flags & ECHO) entry->chance = entry->named = 0; /* it draws no error there */
        if (router->family && entry->chance) {
            other = entry_of(entries, (Account *)router->family);
            other->chance = smaller(other->chance + entry->chance, 1);
            other->named = smaller(other->named + entry->named, 1);
            other->tier = other->chance < UNLIKELY ? 1 : 2;
        }
    }
    for (int i = 0; i < routers; i++)
        if (entries->at[i].account->block && entries->at[i].chance > UNLIKELY) {
            const Account *router = entries->at[i].account;
            Entry *block = entry_of(entries, (Account *)router->block);
            block->chance = smaller(block->chance + entries->at[i].chance * router->block_part, 1);
        }
    for (int i = 0; i < o->pooled; i++) {
        Account *pool = o->pools[i];
        double recent = recent_trials(clerk, pool, now);
        double chance = doubts[i] * clerk->unseen_price * clerk->unseen / (recent + clerk->unseen);
        /* Any pool starts as if all its probes were wrong. */
        double start = is_narrow(o, i) ? clerk->narrow_unseen : clerk->unseen;
        start /= start + (is_narrow(o, i) ? recent : pool->heard);
        if (is_narrow(o, i))
            start = larger(start, (o->doubt > REMOTE ? clerk->tightness : 1) /
                                      sqrt(1 + pool->heard / clerk->ramp / o->doubt));
        chance = larger(chance, narrow_doubt(clerk, o) * start);
        if (pool->left_out) chance += doubts[i] * pool->left_out / pool->trials;
        chance = smaller(chance, larger(clerk->most_unforeseen, clerk->tightness));
        /* All probes toward a new origin may end at one frail router, so they go one by one. */
        if (is_origin(o, i) && is_blind(o) && !pool->replies && pool->heard < SCOUTS)
            chance = larger(chance, clerk->frail_slot_s / pool->slot_s);
        entry_of(entries, pool)->chance = chance;
    }
    if (o->pooled) {
        /* One vantage's probes toward one prefix: at one hop, and at any, as in a loop. */
        entry_of(entries, at_any_hop)->chance = o->doubt / 2;
        entry_of(entries, at_hop)->chance = 1;
        /* The first probes of a hop go alone, and where a frail router lies, each vantage's. */
        Account *hop = (Account *)PyList_GET_ITEM(clerk->hops, claim->hop_limit);
        double tried = 1 + (hop->frail && o->pooled > 3 ? o->pools[o->pooled - 3] : hop)->heard;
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
