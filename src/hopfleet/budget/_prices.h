/* What a claim costs at each account. */
#include "_streams.h"

#define SURE 0.85
#define CHECKED_REPLIES 24 /* from which a router's mark-up comes */
#define ANY_HOP 0
#define HOP_RESULTS 1500 /* after so many, a hop limit's rate grows with them */
#define DIVERTED_S 8.0 /* for which a claim may wait on that ground */
#define LOCATING_S 4.0 /* in which half of a block's newcomers get accounts of their own */
#define YOUNG_REPLIES 1000
#define SHADOW_PART 0.85 /* of a router's slots, since no reply tells when probes get there */
#define TRIAL_PART 0.4   /* so that several fit beside a router's own probes */
#define BORNE_RATES 2.0  /* first rates, which one router bears if they take the place of its own */

/* A certain probe takes one slot, and any other its effective bandwidth. See `pace.Pace`. */
static double cost_s(const Account *a, double chance) {
    double part = !a->theta ? chance : chance > SURE ? 1 : logf(1 + chance * a->growth) / a->theta;
    if (a->is_shadow) part /= a->is_trial ? TRIAL_PART : SHADOW_PART;
    return larger(part * a->slot_s, chance * a->allowance_s) * (1 + a->copies);
}

/* Streams measure their chances over many routers, and a short one ends before it has learned. So
 * chances that are right on the whole may be far too low at one router. Its own replies show it. */
static void mark_up(Entry *entry) {
    const Account *router = entry->account;
    if (router->is_shadow || entry->chance > SURE) return;
    double factor = router->came_true / (router->foreseen + 1);
    entry->doubtful = entry->chance;
    entry->chance = smaller(entry->chance * larger(factor, 1), 1);
}

static void check_chances(const Claim *claim, const Account *answered) {
    for (const Chance *each = claim->checks; each < claim->checks + claim->checked; each++) {
        Account *router = each->interface->router;
        router->foreseen += each->chance, router->came_true += router == answered;
        double kept = smaller(CHECKED_REPLIES / larger(router->foreseen, router->came_true), 1);
        router->foreseen *= kept, router->came_true *= kept;
    }
}

static int add_gates(Scheduler *sched, const Claim *claim, const Entry *entry, int flags,
                     Entries *entries) {
    PyObject *gates =
        PyObject_CallFunction(sched->gates, "Oii", entry->account, claim->vantage, flags);
    if (!gates) return -1;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(gates); i++)
        entry_of(entries, (Account *)PyList_GET_ITEM(gates, i))->chance = entry->chance;
    Py_DECREF(gates);
    return 0;
}

static void add_shared(Entries *entries, PyObject *account, double chance, int tier) {
    if (!account || !chance) return;
    Entry *entry = entry_of(entries, (Account *)account);
    entry->chance = smaller(entry->chance + chance, 1);
    if (tier < entry->tier) entry->tier = tier;
}

/* Whether a stream's chance of a frail router is only that of other hops or vantages. */
static int is_elsewhere(const Claim *claim, const Entry *entry) {
    const ResponderEstimate *o = &claim->responder_estimate;
    if (!entry->account->frail || o->joined <= ORIGIN) return 0;
    const Stream *origin = o->streams[o->joined - ORIGIN], *place = o->streams[o->joined - PLACE];
    if (origin->results < SCOUTS || place->results < SCOUTS || has_met_frail(place)) return 0;
    return entry->chance < REMOTE || claim->hop_limit < entry->account->nearest;
}

/* The time between a stream's probes at which no router that it has yet to meet is overrun. */
static double spacing_s(const Scheduler *sched, const ResponderEstimate *o, int level) {
    const Stream *s = o->streams[level];
    int is_scout = level == o->joined - ORIGIN && !s->is_answered && s->results < SCOUTS;
    /* All probes toward a new origin may end at one frail router, so they go one by one. */
    if (is_scout && sched->frail_slot_s && o->doubt > 1 - UNLIKELY) return sched->frail_slot_s;
    double growth = is_wide(o, level) ? larger(WIDE_GROWTH / sched->tightness, GROWTH) : GROWTH;
    double earned = growth * s->recent / s->memory_s;
    double tightness = o->doubt > 1 - SURE ? sched->tightness : 1;
    return weight_in(o, level) / (sched->first_rate / tightness + earned);
}

/* New addresses at one hop may all be one router's, so surprises there are paid for as if so. */
static double slots_at_hop(const Scheduler *sched, const ResponderEstimate *o, const Account *hop,
                           double unplaced, double unproven) {
    double surprising = smaller(unplaced, o->doubt * (hop->surprises + 1) / (hop->doubts + 1));
    double spacing_s = sched->hop_spacing_s / larger(hop->replies / HOP_RESULTS, 1);
    double least = larger(o->doubt, 0.5) * spacing_s / hop->slot_s; /* sure probes count half */
    /* The first probes of a hop go alone, and where a frail router lies, each vantage's. */
    int by_place = hop->frail && o->joined > PLACE;
    double tried = 1 + (by_place ? o->streams[o->joined - PLACE]->results : hop->replies);
    return larger(smaller(surprising + unproven, 1), least) +
           sched->scouting * o->doubt / (tried * tried * tried);
}

/* Alias probes have a gate of their own, and their Echoes are what frees routers from these. */
static int pays_at_hop(const Claim *claim) {
    return claim->responder_estimate.joined && ~claim->flags & (ALIAS | ECHO);
}

static Interface *inlet_of(const Scheduler *sched, const Claim *claim) {
    int is_known = claim->vantage < PyList_GET_SIZE(sched->inlets);
    return is_known ? (Interface *)PyList_GET_ITEM(sched->inlets, claim->vantage) : NULL;
}

/* Every timeline that a claim needs now, and what it costs there. */
static int price(Scheduler *sched, const Claim *claim, double now, Entries *entries) {
    const ResponderEstimate *o = &claim->responder_estimate;
    double spacings_s[MOST_STREAMS], unplaced = o->doubt, unproven = 0, in_pieces = 0, named_s = 0;
    Account *any_hop = (Account *)PyList_GET_ITEM(sched->hops, ANY_HOP);
    double adrift = o->doubt * any_hop->surprises / (any_hop->doubts + 1);
    double stated = foresee_by_planner(entries, o);
    for (int i = 0; i < o->joined; i++) {
        bring_up_to_date(o->streams[i], now);
        double reserved_s = foresee_by_stream(entries, o->streams[i], &unplaced);
        spacings_s[i] = larger(reserved_s, spacing_s(sched, o, i));
    }
    if (claim->awaited.interface) {
        Entry *entry = entry_of(entries, claim->awaited.interface->router);
        double kept = entry->account->is_block ? exp2f((claim->order - now) / LOCATING_S) : 1;
        entry->chance = larger(entry->chance, smaller(kept, 1) * claim->awaited.chance);
    }
    for (int i = 0, routers = entries->count; i < routers; i++) {
        Entry *entry = &entries->at[i];
        Account *router = entry->account;
        if (is_elsewhere(claim, entry) && !(entry->chance = entry->named)) continue;
        int flags = i ? claim->flags & ~(ALIAS | ECHO) : claim->flags; /* the target's is first */
        if ((router->limited || flags & (ALIAS | ECHO)) &&
            add_gates(sched, claim, entry, flags, entries))
            return -1;
        if (flags & ALIAS && flags & ECHO) entry->chance = 0; /* it draws no error there */
        mark_up(entry);
        if (entry->stated) named_s = larger(named_s, router->slot_s);
        if (router->allowance_s) in_pieces += entry->chance;
        if (router->is_unsettled) unproven += entry->chance;
        if (router->is_adrift) adrift += entry->chance;
        /* A young piece goes first, as more replies may show that it need not wait there. */
        int is_young = router->head && router->replies < YOUNG_REPLIES && entry->chance > PROBABLE;
        /* Streams count all of a family's pieces at its head, and so leave none unnamed. */
        double unnamed = router->family ? ((Account *)router->family)->unnamed * entry->named : 0;
        add_shared(entries, router->family, entry->chance ? entry->chance + unnamed : 0,
                   is_young ? 1 : 2);
        add_shared(entries, router->block, entry->chance, 2);
        add_shared(entries, router->vicinity, entry->chance, 2);
    }
    if (o->joined >= GUESS) {
        double *guess_s = &spacings_s[o->joined - GUESS], *place_s = &spacings_s[o->joined - PLACE];
        double borne_s = 1 / (BORNE_RATES * sched->first_rate);
        /* Only the census asks in random order. Others with one guess may all reach one router. */
        if (stated > UNLIKELY && !(claim->flags & SEEKING))
            *guess_s = larger(*guess_s, smaller(borne_s, named_s));
        /* A vantage meets all of a router's egresses at one hop. */
        *place_s = larger(*place_s, smaller(in_pieces, 1) * borne_s);
    }
    const Interface *inlet = inlet_of(sched, claim);
    if (inlet && inlet->router->limited) add_shared(entries, (PyObject *)inlet->router, 1, 2);
    if (claim->flags & DIVERTED && now < claim->order + DIVERTED_S)
        add_shared(entries, sched->detour, 1, 2);
    if (pays_at_hop(claim)) {
        add_shared(entries, (PyObject *)any_hop, adrift, 2);
        Account *hop = (Account *)PyList_GET_ITEM(sched->hops, claim->hop_limit);
        entry_of(entries, hop)->chance = slots_at_hop(sched, o, hop, unplaced, unproven);
    }
    for (Entry *entry = entries->at; entry < entries->at + entries->count; entry++) {
        entry->cost_s = cost_s(entry->account, entry->chance);
        if (entry->account->is_trial && claim->flags & WARY) entry->cost_s *= sched->tightness;
        /* At a frail router slight chances cost much too, and would keep it idle for minutes. */
        if (entry->interface) entry->tier = (entry->chance < UNLIKELY) != entry->account->frail ? 1 : 2;
    }
    for (int i = 0; i < o->joined; i++)
        add_entry(entries, &o->streams[i]->line)->cost_s = spacings_s[i];
    for (Entry *entry = entries->at; entry < entries->at + entries->count; entry++) {
        fetch_timeline(entry->line, now);
        if (claim->flags & LIVE) entry->tier = 0;
    }
    return 0;
}
