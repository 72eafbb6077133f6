/* A stream is a set of probes that may go astray together. Its results are a sample of where the
 * next will land: it adds the routers that it has met to their footprints, and for all others it
 * goes only as fast as its sample allows. docs/budget.md has the argument. */
#include "_claims.h"

/* A stream may go so many times its recent rate faster. A wide one mixes many planners' waves. */
#define GROWTH 2.0
#define WIDE_GROWTH 9.0
#define TOGETHER 2.5         /* see `weight_in` */
#define TRUSTING_RESULTS 8.0 /* after so many, a stream half believes a planner that is sure */
#define LEAST_TRIALS 30.0    /* that a slow stream remembers, if it has met a tight router */
#define FIRST_MARK_UP 1.5    /* on a planner's chances, until they have been measured */
#define PROBABLE 0.5         /* a higher one is never lowered */
#define LEAST_CHANCE 0.04    /* that is booked at its router */
#define REMOTE 0.15          /* likewise, at one that is too tight for a whole stream to wait */
#define SCOUTS 16            /* results, after which a stream has met a frail router on its way */
#define IDLE_S 60.0          /* after which a stream is forgotten */

/* The last five are of a claim's guess, origin, vantage and hop, step and hop, and the fleet. */
enum { GUESS = 5, ORIGIN = 4, PLACE = 3, WIDE = 2 };
static int is_planners(const ResponderEstimate *o, int level) { return !level || level < o->joined - ORIGIN; }
static int is_wide(const ResponderEstimate *o, int level) { return level && level >= o->joined - WIDE; }

static Entry *find(Entries *entries, const Interface *interface) {
    for (int i = 0; i < entries->count; i++)
        if (entries->at[i].interface == interface) return &entries->at[i];
    return NULL;
}

static Entry *add_entry(Entries *entries, Timeline *line) {
    if (entries->count == MOST_ENTRIES) Py_FatalError("a probe has too many accounts");
    entries->at[entries->count] = (Entry){.line = line, .tier = 2};
    return &entries->at[entries->count++];
}

static Entry *entry_of(Entries *entries, Account *account) {
    for (int i = 0; i < entries->count; i++)
        if (entries->at[i].account == account) return &entries->at[i];
    Entry *entry = add_entry(entries, &account->line);
    return entry->interface = account->interface, entry;
}

static void bring_up_to_date(Stream *s, double now) {
    if (now < s->faded_at + WINDOW_S) return;
    float kept = expf((s->faded_at - now) / s->memory_s);
    s->heard *= kept, s->recent *= kept, s->faded_at = now;
    if (s->has_met_tight) return;
    s->trials *= kept;
    for (Count *each = s->counts; each < s->counts + s->counted; each++)
        each->excess *= kept, each->surprises *= kept;
}

/* What a probe counts for. Any stream starts as if all its probes were wrong, and in a narrow one
 * they are wrong together more often than each one's doubt would suggest. */
static double weight_in(const ResponderEstimate *o, int level) {
    double doubt = is_wide(o, level) ? o->doubt : smaller(TOGETHER * o->doubt, 1);
    return larger(doubt, TRUSTING_RESULTS / (TRUSTING_RESULTS + o->streams[level]->heard));
}

static double upper_bound(double count) { return count + sqrt(count); }

/* The planner's chances, times the most that such chances have come true in its own streams.
 * Returns their sum as stated. */
static double foresee_by_planner(Entries *entries, const ResponderEstimate *o) {
    double factor = !o->joined, stated = 0;
    for (int i = 0; i < o->joined && is_planners(o, i); i++) {
        const Stream *s = o->streams[i];
        factor = larger(factor, (upper_bound(s->came_true) + FIRST_MARK_UP) / (s->foreseen + 1));
    }
    entries->count = 0;
    for (const Chance *each = o->footprint; each < o->footprint + o->named; each++) {
        Entry *entry = entry_of(entries, each->interface->router);
        entry->stated += larger(each->chance, 0), stated += larger(each->chance, 0);
        /* A silence may be a drop, where a reply was likely or the router is known to drop. */
        double least = entry->stated > PROBABLE || entry->account->limited;
        double chance = larger(factor, least) * entry->stated;
        entry->chance = larger(entry->chance, larger(-each->chance, chance));
        entry->named = entry->chance = smaller(entry->chance, 1);
    }
    return stated;
}

/* The chance that a stream adds. One reply shows nothing: the stream's pace allows for that. */
static double excess_chance(const Stream *s, const Count *count, double doubt) {
    return count->excess > 1 ? doubt * (count->excess - 1) / s->trials : 0;
}

static int is_worth_booking(const Account *router, double chance) {
    return !router->is_placed &&
           (router->frail || chance >= (router->limited ? REMOTE : LEAST_CHANCE));
}

/* Place some of the doubt that narrower streams have left. Return the time between this one's
 * probes that holds the likeliest of its other routers to their reserve. */
static double foresee_by_stream(Entries *entries, const Stream *s, double *left) {
    double spacing_s = 0, doubt = *left;
    for (const Count *each = s->counts; each < s->counts + s->counted; each++) {
        double chance = excess_chance(s, each, doubt);
        if (!chance) continue;
        Account *router = each->interface->router;
        if (is_worth_booking(router, chance)) {
            Entry *entry = entry_of(entries, router);
            entry->chance = smaller(entry->chance + chance, 1);
            *left = larger(*left - chance, LEAST_DOUBT);
        } else if (!router->is_placed) {
            spacing_s = larger(spacing_s, chance / router->reserve);
        }
    }
    return spacing_s;
}

static int has_met_frail(const Stream *s) {
    for (const Count *each = s->counts; each < s->counts + s->counted; each++)
        if (each->interface->router->frail) return 1;
    return 0;
}

static int is_tight(const Account *router) {
    return router->frail || router->limited || router->tightness > 1 || router->copies > 0.5;
}

static float standing(const Count *count) { return larger(count->excess, count->surprises); }

/* A full stream keeps the routers that it reaches most, or that the whole fleet surprises most. */
static void count_newcomer(Stream *s, Account *router, double excess) {
    Count new = {router->interface, excess, router->surprises}, *least = s->counts;
    new.excess += router->frail || router->limited; /* these bear no second surprise */
    if (router->frail) new.surprises = INFINITY;
    if (s->counted < MOST_COUNTED) {
        s->counts[s->counted++] = new;
        return;
    }
    for (Count *each = s->counts; each < s->counts + s->counted; each++)
        if (standing(each) < standing(least)) least = each;
    if (standing(least) <= standing(&new)) *least = new;
}

/* Forget half of a sample, but for what it shows of `spared`. */
static void halve(Stream *s, const Interface *spared) {
    s->trials /= 2;
    for (Count *each = s->counts; each < s->counts + s->counted; each++)
        if (each->interface != spared)
            each->excess = (each->excess + isinf(each->surprises)) / 2, each->surprises /= 2;
}

/* Count a result in each of its streams, as far as the narrower ones had not foreseen it. */
static void learn(const ResponderEstimate *o, Account *router, Entries *entries, double now) {
    double stated = foresee_by_planner(entries, o), left = o->doubt;
    Entry *answered = router ? entry_of(entries, router) : NULL;
    int is_belied = answered && !answered->stated && !router->is_shadow && stated > 1 - UNLIKELY;
    for (int i = 0; i < o->joined; i++) {
        Stream *s = o->streams[i];
        bring_up_to_date(s, now);
        s->has_met_tight |= router && is_tight(router);
        float changes[MOST_COUNTED];
        double unforeseen = answered ? 1 - answered->chance : 0;
        for (int n = 0; n < s->counted; n++) {
            const Entry *entry = find(entries, s->counts[n].interface);
            changes[n] = entry ? (entry == answered) - entry->chance : 0;
            if (entry && entry->account->frail) changes[n] = larger(changes[n], 0);
            if (entry && entry == answered) unforeseen = -1;
        }
        double doubt = left;
        foresee_by_stream(entries, s, &left);
        for (int n = 0; n < s->counted; n++)
            s->counts[n].excess = larger(s->counts[n].excess + changes[n], 0);
        if (unforeseen > 0) count_newcomer(s, router, unforeseen);
        s->recent += weight_in(o, i), s->trials += doubt, s->heard++;
        if (is_belied) s->heard /= 2;
        s->foreseen += smaller(stated, 1), s->came_true += answered && answered->stated;
        s->results += s->results < SCOUTS, s->is_answered |= router && !router->is_shadow;
        if (s->trials > 2 * larger(s->recent, LEAST_TRIALS)) halve(s, NULL);
        if (s->foreseen > 2 * larger(s->heard, LEAST_TRIALS)) s->foreseen /= 2, s->came_true /= 2;
    }
}

/* A rush at a router shows that the streams' samples no longer hold. Each reply in it halves them,
 * which doubles that router's share and takes back the speed that they had earned. */
static void refute(const ResponderEstimate *o, const Account *router, int also_wide) {
    for (int i = 0; i < o->joined && (also_wide || !is_wide(o, i)); i++) {
        Stream *s = o->streams[i];
        s->heard /= 2, s->recent /= 2;
        s->foreseen = smaller(larger(s->foreseen / 2, s->came_true), s->foreseen);
        for (const Count *each = s->counts; each < s->counts + s->counted; each++)
            if (each->interface == router->interface && each->excess > 1 &&
                excess_chance(s, each, o->doubt) < 1)
                halve(s, each->interface);
    }
}

/* Free a few of the streams that nothing has used for long. */
static void sweep_streams(Scheduler *sched, double now) {
    Index *index = &sched->streams;
    for (size_t left = index->lines ? 1 + index->mask / 4096 : 0; left; left--) {
        Line *line = &index->lines[sched->swept++ & index->mask];
        Stream *s = (Stream *)line->value;
        if (!s || Py_REFCNT(s) > 1 || now < s->faded_at + IDLE_S || has_met_frail(s)) continue;
        remove_line(index, line);
        Py_DECREF(s);
    }
}
