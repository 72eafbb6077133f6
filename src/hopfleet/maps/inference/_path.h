/* A path as users get it: what was measured goes before what is inferred. */
#include "_per_packet.h"

enum { LEAST_TURNS = 4 }; /* at which one address stands in a path, for that to be a loop */

typedef struct {
    Cells cells;
    List branches;    /* the sightings of further addresses, in order */
    Columns measured; /* the vantage got all its addresses, or its silence, toward the prefix */
    Columns placed;   /* silent ones whose distance the pair's own results show */
    Columns doubted;  /* unknown ones that a link has as silent */
} Path;

/* Replies toward a prefix that loops may be from any turn. Of those, only the ones behind a
   per-packet balancer are known to be from before it. */
static void keep_first_turn(const Pair *toward, List *heard) {
    if (toward->loops) KEEP(met, *heard, wavers(toward, LOW(met)));
}

static bool came_to_its_end(const Pair *p) {
    Id row = find(&p->ix->watched_ends_key, KEY(p->prefix, p->vantage));
    return row != NONE && at(&p->ix->watched_ends_is_shown, row);
}

/* The replies that count for a pair that shows one flow. No other flow's adds to a trace that
   `is_whole`. Nor does one from a known branch: that may be longer, but the flow need not go on. */
static List of_this_flow(const Graph *graph, const Cells *cells, bool is_whole, List replies) {
    List found = {0};
    EACH(met, replies) {
        Id cell = cells->at[HIGH(met)];
        bool is_news = cell == UNKNOWN || !holds(graph->addresses, LOW(met));
        if (cell == LOW(met) || (is_news && !is_whole)) push(&found, met);
    }
    return found;
}

static bool are_one_router(const Index *ix, Id a, Id b) {
    return router_of(ix, a) == router_of(ix, b) || node_of(ix, a) == node_of(ix, b);
}

/* A path goes on if the pair met a router past its end that is not on it. One that is on it was
   reached by a longer branch. */
static bool goes_on(const Pair *p, const Graph *graph, const Cells *cells, List heard) {
    if (p->loops || !has_branches(p->ix)) return false;
    EACH(met, heard) {
        if (HIGH(met) < cells->length) continue;
        bool is_passed = false;
        ANSWERING(column, cells) is_passed |= are_one_router(p->ix, cells->at[column], LOW(met));
        EACH(address, graph->addresses) is_passed |= are_one_router(p->ix, address, LOW(met));
        if (!is_passed) return true;
    }
    return false;
}

static bool ends_at(const Index *ix, List heard, Id address) {
    int column = furthest_hop(heard) - 1;
    EACH(met, heard)
        if (HIGH(met) == column && !are_one_router(ix, LOW(met), address)) return false;
    return true;
}

/* Shows what the pair itself measured where the walk knows nothing. */
static void fill_in(Cells *cells, List heard) {
    if (cells->length && cells->at[cells->length - 1] == UNKNOWN)
        pad(cells, furthest_hop(heard) + 1, UNKNOWN);
    EACH(met, heard)
        if (cells->at[HIGH(met)] == UNKNOWN) cells->at[HIGH(met)] = LOW(met);
}

static bool is_shown_for_a_stand_in(const Index *ix, Id address) {
    for (Id row = 0; row < ix->stand_ins_shown.length; row++)
        if (at(&ix->stand_ins_shown, row) == address) return true;
    return false;
}

/* One vantage's way may loop where the prefix's does not. Which router is then its last has not
   been settled, so the rest is unknown. */
static void keep_one_turn(const Index *ix, Cells *cells) {
    ANSWERING(again, cells) {
        int earlier = 0, turns = 0;
        for (int column = 0; column < cells->length; column++)
            if (cells->at[column] == cells->at[again]) turns++, earlier += column < again;
        if (!earlier || turns < LEAST_TURNS || is_shown_for_a_stand_in(ix, cells->at[again]))
            continue;
        cut(cells, again);
        append(cells, UNKNOWN);
    }
}

/* The pair has met strangers past its end, and then a router of its path. So its way there is not
   its tree's, and may part from that anywhere after its last reply before them. */
static void forget_refuted(const Pair *p, Cells *cells, List heard) {
    int known = 0;
    bool comes_back = false;
    EACH(met, heard) {
        if (HIGH(met) < cells->length) known = Py_MAX(known, HIGH(met) + 1);
        else if (wavers(p, LOW(met))) return;
        else ANSWERING(column, cells)
            comes_back |= are_one_router(p->ix, cells->at[column], LOW(met));
    }
    while (comes_back && known < cells->length) cells->at[known++] = UNKNOWN;
}

/* Fits the cells to the pair's own replies, up to the `furthest` hop that counts. */
static void heed(const Pair *p, const Graph *graph, const Results *own, int furthest,
                 bool is_traced, Cells *cells) {
    Id last = cells->length ? cells->at[cells->length - 1] : UNKNOWN;
    bool is_longer = goes_on(p, graph, cells, own->heard);
    if (is_longer) forget_refuted(p, cells, own->heard), append(cells, UNKNOWN);
    fill_in(cells, own->heard);
    /* If the furthest reply is the last router's, the strangers were a longer way to it. */
    if (is_longer && last >= 0 && ends_at(p->ix, own->heard, last))
        cut(cells, furthest_hop(own->heard));
    /* A longer way to a listed router is no known flow's, so its reply cannot join the list. Behind
       a per-packet balancer no flow is known, and such replies are the rule. */
    EACH(met, own->heard)
        if (is_traced || !wavers(p, LOW(met))) pad(cells, Py_MIN(HIGH(met) + 1, furthest), UNKNOWN);
    keep_one_turn(p->ix, cells);
}

/* A tree's members share its routes, so its own prefix's branches are theirs too. They must not
   make a measured hop inferred, but a pair's own replies may mix per-packet branches. */
static List lent(const Pair *p, List heard, Columns measured) {
    List found = {0};
    if (!heard.count || p->tree == p->own) return found;
    Pair tree = pair_of(p->ix, p->vantage, p->tree);
    EACH(met, heard)
        if (!(measured & just(HIGH(met))) || has(&p->ix->wavering_key, p->tree, LOW(met)))
            push(&found, met);
    keep_first_turn(&tree, &found);
    return found;
}

static bool has_gap(const Graph *graph) {
    for (int n = 0; n < graph->count; n++)
        if (graph->edges[n].gap) return true;
    return false;
}

static inline bool has_got(const Results *own, Id sighting) {
    return holds(own->heard, sighting) || holds(own->vague, sighting);
}

static List sightings_in(const Cells *cells, List more) {
    List found = {0};
    ANSWERING(column, cells) push(&found, KEY(column, cells->at[column]));
    EACH(met, more)
        if (cells->at[HIGH(met)] != LOW(met)) push(&found, met);
    return found;
}

static Path list_hops(const Pair *p, const Cells *reference_path, const Graph *graph, List extra,
                      bool is_published) {
    Path path = {*reference_path};
    Cells *cells = &path.cells;
    Results results[3] = {listen_toward(p, p->own), listen_toward(p, p->tree)};
    Results *own = &(Results){results[OWN].heard, results[OWN].vague};
    List branches = {0};
    Columns contested = 0;
    /* A loop's replies may be from a later turn, and the first release's paths are one flow. */
    int furthest = p->loops || !has_branches(p->ix) ? 0 : furthest_hop(own->heard);
    bool is_traced = follow_trace(p, cells, is_published);
    bool is_whole = is_traced && came_to_its_end(p);
    if (passes(cells, SILENT) || has_gap(graph)) place_silences(p, graph, results);
    if (is_traced) {
        own->heard = of_this_flow(graph, cells, is_whole, own->heard);
        own->vague = of_this_flow(graph, cells, is_whole, own->vague);
    } else {
        List masked = lay_out(graph, results, furthest, cells, &contested);
        EACH(met, masked) push(&branches, KEY(HIGH(met), unmask(p, LOW(met))));
        KEEP(met, branches, met >= 0);
        unmask_cells(p, cells);
    }
    if (own->heard.count || own->vague.count) heed(p, graph, own, furthest, is_traced, cells);
    ANSWERING(column, cells)
        if (has_got(own, KEY(column, cells->at[column]))) path.measured |= just(column);

    List merged = merging(p, cells), beyond = past_shared(p, reference_path);
    KEEP(met, merged, !holds(beyond, LOW(met)));
    if (!is_traced) extend(&extra, scattered(p));
    KEEP(met, extra, !holds(beyond, LOW(met)));
    merged = as_seen(p, merged), extra = as_seen(p, extra);
    extend(&extra, own->heard);
    extend(&extra, merged);
    if (!is_traced) extend(&extra, lent(p, results[TREE].heard, path.measured));
    keep_first_turn(p, &extra);
    extend(&extra, branches);

    if (passes(cells, SILENT)) {
        extend(&branches, merged);
        Listing listing = {p, cells, sightings_in(cells, branches), sightings_in(cells, extra)};
        if (!is_traced) listing.disputed = graph->disputed;
        listing.contested = contested;
        EACH(met, branches) listing.hiding |= just(HIGH(met));
        SILENCES(column, is_traced ? cells : reference_path) listing.planned |= just(column);
        Silences found = judge_silences(&listing, results);
        path.placed = found.placed;
        path.doubted = (is_whole ? 0 : found.doubted) | unsettled(p->ix, cells);
        path.measured |= found.met & ~path.doubted;
    }
    SILENCES(column, cells) {
        if (path.doubted & just(column)) cells->at[column] = UNKNOWN;
        else if (is_whole && met_silence(p, column)) path.measured |= just(column);
    }
    KEEP(met, extra, cells->at[HIGH(met)] >= 0 && cells->at[HIGH(met)] != LOW(met));
    sort(&extra);
    EACH(met, extra)
        if (!has_got(own, met)) path.measured &= ~just(HIGH(met));
    path.branches = extra;
    return path;
}

static bool has_end(const Path *path) {
    return path->cells.length && path->cells.at[path->cells.length - 1] != UNKNOWN;
}

static Path infer(const Pair *p, const Cells *reference_path, const Graph *graph, bool is_published) {
    Path path = list_hops(p, reference_path, graph, (List){0}, is_published);
    if (!has_scatter(p) || (has_end(&path) && !seems_mixed(p, reference_path))) return path;
    Cells cells = *reference_path;
    List scatter = follow_trace(p, &cells, is_published) ? (List){0} : rebuild(p, &cells);
    if (!scatter.count) return path;
    Graph known = {0}; /* a longer branch brings these to later hops */
    ROWS(row, under(&p->ix->wavering_key, p->tree))
        push(&known.addresses, LOW(at(&p->ix->wavering_key, row)));
    Path rebuilt = list_hops(p, &cells, &known, scatter, is_published);
    return is_complete(&rebuilt.cells) ? rebuilt : path;
}

/* What an inferred address rests on: the key of the nearest scope in which flows met it, and their
   number. The scopes are other trees, its tree and its prefix. */
static Id support_of(const Pair *p, Id address) {
    Id flows;
    if ((flows = flows_toward(p->ix, p->prefix, address))) return KEY(2, flows);
    if ((flows = flows_toward_tree(p, address))) return KEY(1, flows);
    return KEY(0, flows_toward(p->ix, p->ix->prefixes_tree.length, address));
}

/* That of a hop's least supported address, or NONE unless it is inferred and the map tells. */
static Id weakest_support(const Pair *p, const Path *path, int column) {
    if (path->cells.at[column] < 0 || path->measured & just(column)) return NONE;
    if (!p->ix->responders_key.length) return NONE;
    Id least = support_of(p, path->cells.at[column]);
    EACH(met, path->branches) {
        Id support = HIGH(met) == column ? support_of(p, LOW(met)) : least;
        least = Py_MIN(least, support);
    }
    return least;
}
