/* What a vantage got toward a prefix, and the hops at which that places a silent router.

   A tree tells that such a router is on the way, but not how far away: one wrongly inferred step or
   branch before it shifts it to a hop that answers. journal/paths/silent-hops.md has the figures.

   A *sighting* is the key of a column and an address. */
#include "_strays.h"

typedef unsigned __int128 Columns; /* a bit for each */

static inline Columns just(int column) { return (Columns)1 << column; }
static inline Columns span(int start, int stop) { return just(stop) - just(start); }

typedef struct {
    List heard;     /* the sightings that fix a distance, the furthest first */
    List vague;     /* the other sightings */
    Columns placed; /* some flow surely meets a silent router there */
    Columns shown;  /* those of them that take no step of the tree to tell */
    Columns missed; /* a probe drew nothing there, though its flow may have ended before */
    Columns avoided; /* the flows that were heard took only branches that have no silence there */
} Results;

enum { OWN, TREE, BASE }; /* the prefix, and those that its trees were traced to */

/* An Unreachable fixes no distance: it comes back for every hop limit from the responder's on. Nor
   does a reply from the probe's own target, which names no branch. */
static Results listen_toward(const Pair *p, Id prefix) {
    const Index *ix = p->ix;
    Results results = {0};
    Rows rows = results_of(&ix->replies_key, p->vantage, prefix);
    List senders = {0}; /* of the replies with one key */
    for (Id row = rows.stop - 1, last = NONE; row >= rows.start; row--) {
        Id key = at(&ix->replies_key, row), address = at(&ix->replies_address, row);
        if (key != last) last = key, senders.count = 0;
        if (holds(senders, address)) continue;
        push(&senders, address);
        bool fixes = outcome_of(key) == TIME_EXCEEDED;
        if (!fixes && find(&ix->overshoots_key, key) != NONE) continue;
        if (fixes && ix->stand_ins_address.length) /* flows vary their target's last two bytes */
            fixes = memcmp(bytes_at(&ix->addresses_address, address),
                           bytes_at(&ix->prefixes_address, prefix), 14);
        push(fixes ? &results.heard : &results.vague, KEY(hop_of(key) - 1, address));
    }
    return results;
}

static int furthest_hop(List sightings) {
    int hop = 0;
    EACH(sighting, sightings) hop = Py_MAX(hop, HIGH(sighting) + 1);
    return hop;
}

/* Those that are placed, or were missed before one of these replies. */
static Columns likely_silences(const Results *results, List heard) {
    return results->placed | (results->missed & span(0, Py_MAX(furthest_hop(heard) - 1, 0)));
}

/* The tree's steps from a node. Before a graft those are the base's, if they count. */
static Rows steps_from(const Pair *p, Id node, bool or_base) {
    Rows own = rows_at(&p->ix->steps_key, KEY(p->tree, node));
    return count_of(own) || !or_base ? own : rows_at(&p->ix->steps_key, KEY(p->base, node));
}

/* The silent hops that every link into these addresses crosses. */
static Columns silences_before(const Index *ix, List heard) {
    Columns silent = 0;
    EACH(sighting, heard) {
        int column = HIGH(sighting), gap = at(&ix->entrances_least_gap, LOW(sighting));
        silent |= span(Py_MAX(column - gap, 0), column);
    }
    return silent;
}

/* Those, and the ones that measured steps lead into from the addresses. */
static Columns silences_around(const Pair *p, List heard, bool or_base) {
    const Index *ix = p->ix;
    Columns silent = silences_before(ix, heard);
    List met = {0};
    EACH(sighting, heard) enter(&met, KEY(HIGH(sighting), node_of(ix, LOW(sighting))));
    EACH(router, met)
        ROWS(step, steps_from(p, LOW(router), or_base)) {
            if (!at(&ix->steps_measured, step)) continue;
            Id arc = at(&ix->steps_arc, step), column = HIGH(router) + 1 + gap_of(ix, arc);
            if (column >= WIDTH) continue;
            silent |= span(HIGH(router) + 1, column);
            enter(&met, KEY(column, far_of(ix, arc)));
        }
    return silent;
}

/* Those that the addresses of one hop place before the next hop that was heard. */
static Columns silences_next(const Pair *p, List heard) {
    Columns silent = 0;
    if (!p->ix->entrances_least_gap.length) return 0; /* the first release's maps do not tell */
    EACH(sighting, heard) {
        int until = WIDTH;
        EACH(later, heard)
            if (HIGH(later) > HIGH(sighting)) until = Py_MIN(until, HIGH(later));
        silent |= silences_around(p, (List){&sighting, 1, 1}, false) & span(0, until);
    }
    return silent;
}

/* The columns at which the flows after these keys of a column and a place meet routers that answer,
   and no silent one. */
static Columns answers_after(const Graph *graph, List visits) {
    Columns silent = 0, answering = 0;
    EACH(visit, visits)
        ROWS(n, edges_from(graph, LOW(visit))) {
            int column = HIGH(visit) + 1 + graph->edges[n].gap;
            if (column >= WIDTH) continue;
            silent |= span(HIGH(visit) + 1, column);
            answering |= just(column);
            enter(&visits, KEY(column, graph->edges[n].far));
        }
    return answering & ~silent;
}

/* The same after the sightings of each hop, which are in order. */
static Columns avoided_by(const Index *ix, const Graph *graph, List heard) {
    Columns found = 0;
    List visits = {0};
    EACH(met, heard) {
        int place = position(graph->nodes, node_of(ix, LOW(met)));
        if (place != NONE) enter(&visits, KEY(HIGH(met), place));
        if (met_n + 1 < heard.count && HIGH(heard.at[met_n + 1]) == HIGH(met)) continue;
        found |= answers_after(graph, visits);
        visits = (List){0};
    }
    return found;
}

/* The columns up to the first reply from a loop's last router. Its later turns would also fit a
   detour. */
static Columns first_turn(const Index *ix, Id prefix, List heard) {
    Columns found = ~(Columns)0;
    Id last = at(&ix->prefixes_last_hop, prefix);
    if (at(&ix->prefixes_ending, prefix) != LOOP || last < 0) return found;
    EACH(met, heard)
        if (node_of(ix, LOW(met)) == node_of(ix, last)) found &= span(0, HIGH(met) + 1);
    return found;
}

/* Completes the results, of which the first two have their sightings. The base's replies count only
   from routers that the pair passes. Whatever rests on one of its steps is among its results. */
static void place_silences(const Pair *p, const Graph *graph, Results results[3]) {
    const Index *ix = p->ix;
    Id toward[] = {p->own, p->tree, p->base};
    List shared = {0};
    results[BASE] = listen_toward(p, p->base);
    if (!p->loops) results[OWN].avoided = avoided_by(ix, graph, results[OWN].heard);
    for (int n = OWN; n <= BASE; n++) {
        ROWS(row, results_of(&ix->misses_key, p->vantage, toward[n])) {
            Id key = at(&ix->misses_key, row);
            results[n].missed |= just(hop_of(key) - 1);
            if (find(&ix->dead_ends_key, key) == NONE) results[n].placed |= just(hop_of(key) - 1);
        }
        results[n].shown = results[n].placed;
        if (!ix->entrances_least_gap.length || toward[n] == NONE) continue;
        results[n].shown |= silences_before(ix, results[n].heard);
        EACH(sighting, results[n].heard)
            if (n != BASE || holds(graph->nodes, node_of(ix, LOW(sighting))))
                push(&shared, sighting);
        results[n].placed |= silences_around(p, n == BASE ? shared : results[n].heard, n == BASE);
        /* An early reply leaves open branches that a later one shows its flow did not take. */
        if (results[n].placed & results[n].avoided)
            results[n].placed &=
                ~results[n].avoided | results[n].shown | silences_next(p, results[n].heard);
        Columns first = first_turn(ix, toward[n], results[n].heard);
        results[n].placed &= first, results[n].missed &= first;
    }
}

/* Whether the pair's unanswered probes there may have been past the end of their flows. */
static bool is_dead_end(const Pair *p, int column) {
    return find(&p->ix->dead_ends_key, reply_key(p->own, p->vantage, column + 1, UNANSWERED)) !=
           NONE;
}

/* Whether the pair itself met a silent router there, and no other answered in its place. */
static bool met_silence(const Pair *p, int column) {
    Id key = reply_key(p->own, p->vantage, column + 1, UNANSWERED);
    return find(&p->ix->misses_key, key) != NONE &&
           find(&p->ix->misses_key, key | TIME_EXCEEDED) == NONE && !is_dead_end(p, column);
}
