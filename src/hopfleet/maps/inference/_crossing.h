/* Which parts of a subject a pair crosses. A part is some routers, or some links. */
#include "_path.h"

/* What an address is to a part. */
enum {
    ROUTER = 1,  /* one of its routers' */
    NEAR = 2,    /* its links lead from here */
    FAR = 4,     /* and to here */
    BARRED = 8,  /* no way round a router, as it may be another of its interfaces */
    BEFORE = 16, /* it, or per-packet links that may skip routers, lead into the part */
    AFTER = 32,  /* or out of it */
};

/* As in `drains.subjects`. */
#define SUBJECT_COLUMNS(X)                                                                         \
    X(subject, key, 32) X(subject, roles, 0) X(subject, gaps, 0) X(subject, is_entrance, 0)        \
    X(subject, inlets, 32) X(subject, is_terminal, 0) X(subject, may_show, 0)                      \
    X(subject, may_follow, 0) X(subject, is_in_tree, 0) X(subject, is_kin, 0)                    \
    X(subject, is_twin, 0)

typedef struct {
    SUBJECT_COLUMNS(FIELD)
} Subject;

static int roles_in(const Subject *s, Id part, Id address) {
    Id row = find(&s->subject_key, KEY(address, part));
    return row == NONE ? 0 : at(&s->subject_roles, row);
}

/* Whether it is ROUTER or FAR to any part. */
static inline bool is_entrance(const Subject *s, Id address) {
    return address >= 0 && at(&s->subject_is_entrance, address);
}

/* Adds the parts that a step to this address crosses, from any of those `before` it. */
static void add_step(const Subject *s, List before, Id address, List *parts) {
    ROWS(row, under(&s->subject_key, address)) {
        Id part = LOW(at(&s->subject_key, row)), roles = at(&s->subject_roles, row);
        if (roles & ROUTER) enter(parts, part);
        if (roles & FAR)
            EACH(near, before)
                if (roles_in(s, part, near) & NEAR) enter(parts, part);
    }
}

/* The first release's maps name no flows. */
static Id flow_of(const Index *ix, Id reply) {
    return ix->replies_flow.length ? at(&ix->replies_flow, reply) : 0;
}

/* The parts that the pair's own replies show, but for those from before a route change. A link's
   two ends must have answered one flow, as far apart as they are. */
static List seen_crossing(const Pair *p, const Subject *s) {
    const Index *ix = p->ix;
    Rows rows = results_of(&ix->replies_key, p->vantage, p->own);
    List parts = {0};
    ROWS(row, rows) {
        Id key = at(&ix->replies_key, row), address = at(&ix->replies_address, row);
        if (outcome_of(key) == LATE || !is_entrance(s, address)) continue;
        List before = {0}, crossed = {0};
        int nearest = 0;
        for (Id other = row - 1; other >= rows.start; other--) {
            int hop = hop_of(at(&ix->replies_key, other));
            if (hop < nearest) break;
            if (hop == hop_of(key) || flow_of(ix, other) != flow_of(ix, row)) continue;
            push(&before, at(&ix->replies_address, other));
            nearest = hop;
        }
        add_step(s, before, address, &crossed);
        EACH(part, crossed)
            if (at(&s->subject_gaps, part) >> (hop_of(key) - nearest - 1) & 1) enter(&parts, part);
    }
    return parts;
}

/* A listed address may follow any of the last hop before it that lists one. */
static void add_listed(const Subject *s, const Path *path, List listed, List *parts) {
    EACH(met, listed) {
        if (!is_entrance(s, LOW(met))) continue;
        List before = {0};
        int column = HIGH(met) - 1;
        while (column >= 0 && path->cells.at[column] < 0) column--;
        EACH(other, listed)
            if (HIGH(other) == column) push(&before, LOW(other));
        add_step(s, before, LOW(met), parts);
    }
}

/* A link crosses if it does so from any address of its near place: one router's. */
static void add_link(const Subject *s, const Graph *graph, const Edge *edge, Id address,
                     List *parts) {
    List before = {0};
    for (int n = 0; n < graph->count; n++)
        if (graph->edges[n].far == edge->near)
            ROWS(k, graph->edges[n].addresses) push(&before, graph->addresses.at[k]);
    add_step(s, before, address, parts);
}

/* Whether the pair has a trace of its own that is none of its tree's ways, of any length. */
static bool is_off_its_tree(const Pair *p, const Graph *graph) {
    Cells trace = {.length = 0};
    Id near = NONE;
    int next = 0;
    if (!follow_trace(p, &trace, false)) return false;
    ANSWERING(column, &trace) {
        Id node = node_of(p->ix, trace.at[column]);
        Id arc = arc_between(p->ix, near, node, column - next);
        bool is_known = near == NONE;
        for (int n = 0; n < graph->count; n++)
            is_known |= arc != NONE && graph->edges[n].arc == arc;
        if (!is_known) return true;
        near = node, next = column + 1;
    }
    return !is_complete(&trace) || (near != NONE && !holds(graph->ends, near));
}

/* Most pairs come nowhere near the subject, and these tests spare them most of the work. */

static bool may_have_heard(const Pair *p, const Subject *s, Id prefix) {
    ROWS(row, results_of(&p->ix->replies_key, p->vantage, prefix))
        if (at(&s->subject_may_show, at(&p->ix->replies_address, row))) return true;
    return false;
}

/* By what all members of the pair's tree share. */
static bool tree_may_cross(const Pair *p, const Subject *s) {
    if (may_have_heard(p, s, p->tree)) return true;
    if (count_of(under(&p->ix->wavering_key, p->base)) && may_have_heard(p, s, p->base))
        return true;
    for (int n = 0; n < 2 && has_scatter(p); n++)
        ROWS(row, under(&p->ix->scatter_key, n ? p->base : p->tree))
            if (at(&s->subject_may_show, at(&p->ix->scatter_address, row))) return true;
    bool may_branch = p->tree != NONE && at(&s->subject_is_in_tree, p->tree);
    Cells reference_path;
    walk(p, &reference_path);
    ANSWERING(column, &reference_path) {
        if (at(&s->subject_may_show, reference_path.at[column])) return true;
        may_branch |= at(&s->subject_may_follow, reference_path.at[column]);
    }
    if (!may_branch) return false;
    Growth growth = {p};
    grow(&growth, &reference_path);
    EACH(node, growth.nodes)
        if (at(&s->subject_may_show, node)) return true;
    return false;
}

/* A pair's own replies add ways to its tree's, and the subject need not have answered on those. */
static bool own_way_may_cross(const Pair *p, const Subject *s) {
    if (!count_of(results_of(&p->ix->replies_key, p->vantage, p->own))) return false;
    Cells reference_path;
    walk(p, &reference_path);
    bool is_aside = false;
    ROWS(row, results_of(&p->ix->replies_key, p->vantage, p->own)) {
        Id column = hop_of(at(&p->ix->replies_key, row)) - 1;
        Id cell = column < reference_path.length ? reference_path.at[column] : END;
        Id address = at(&p->ix->replies_address, row);
        is_aside |= cell < 0 || node_of(p->ix, cell) != node_of(p->ix, address);
    }
    if (!is_aside) return false;
    Graph graph = widen(p, &reference_path);
    EACH(node, graph.nodes)
        if (node >= 0 && at(&s->subject_may_show, node)) return true;
    return false;
}

enum { REMEMBERED = 1024 }; /* vantages, each with the last tree that it cannot cross in */

static bool may_cross(const Pair *p, const Subject *s, Id clear[REMEMBERED]) {
    Id key = KEY(p->tree + 2, p->vantage << 1 | p->loops); /* never 0 */
    Id *last = &clear[p->vantage & (REMEMBERED - 1)];
    if (may_have_heard(p, s, p->own) || count_of(under(&p->ix->traces_key, p->own))) return true;
    if (*last != key && tree_may_cross(p, s)) return true;
    *last = key;
    return own_way_may_cross(p, s);
}

typedef struct {
    List parts;  /* that any known branch crosses, or that the pair's own replies show */
    List listed; /* sightings */
    Graph graph; /* without stand-ins; unlike a list, it hides no branch behind a silence */
} Crossing;

static Crossing cross(const Pair *p, const Subject *s, Id clear[REMEMBERED]) {
    Cells reference_path;
    if (!may_cross(p, s, clear)) return (Crossing){0};
    walk(p, &reference_path);
    Crossing c = {.graph = widen(p, &reference_path)};
    Path path = infer(p, &reference_path, &c.graph, false);
    c.listed = sightings_in(&path.cells, path.branches);
    c.parts = seen_crossing(p, s);
    add_listed(s, &path, c.listed, &c.parts);
    if (is_off_its_tree(p, &c.graph) || strays_into_base(p, &reference_path)) c.graph = (Graph){0};
    Id *addresses = c.graph.addresses.at;
    for (int k = 0; k < c.graph.addresses.count; k++) addresses[k] = unmask(p, addresses[k]);
    for (const Edge *edge = c.graph.edges; edge != c.graph.edges + c.graph.count; edge++)
        ROWS(k, edge->addresses)
            if (is_entrance(s, addresses[k])) add_link(s, &c.graph, edge, addresses[k], &c.parts);
    sort(&c.parts);
    return c;
}
