/* The graph of all of a pair's branches, with the addresses that answer on each. */
#include "_widening.h"

/* Routers limit their equal-cost next hops, commonly to this many or more. Past it, one may leave
   out some links of a bundle, and others for another destination. */
enum { SURE_WIDTH = 16 };

typedef struct {
    int near, far; /* places */
    int gap, arc;
    int own;        /* the reference path's address, or NONE for an edge beside it */
    int row;        /* the first of the reference path's that lies ahead */
    Rows addresses; /* at its far end; the reference path's comes first */
} Edge;

/* A *place* is a node on the path. Place 0 is the vantage, whose node is NONE. A reference path that cannot
   be widened has no places. */
typedef struct {
    List nodes; /* by place, in order */
    List ends;  /* nodes */
    int count;
    Edge *edges;  /* in order of `near` */
    int *leaving; /* by place: its first edge */
    List addresses;
    List disputed; /* nodes that the tree left only by other ways, none known to its end */
} Graph;

static inline Rows edges_from(const Graph *graph, int place) {
    return (Rows){graph->leaving[place], graph->leaving[place + 1]};
}

static inline bool is_end(const Graph *graph, int place) {
    return holds(graph->ends, graph->nodes.at[place]);
}

/* Which edges flows get to without the refuted ones. NULL if none would get to an end. */
static bool *unrefuted(const Growth *g, const Edge *edges, int count) {
    bool *is_kept = ZEROED(bool, count), can_end = false;
    List reached = {0};
    push(&reached, NONE);
    EACH(node, reached)
        for (int n = 0; n < count; n++) {
            if (edges[n].near != node || (n < g->rows && g->is_refuted[n])) continue;
            is_kept[n] = true;
            enter(&reached, edges[n].far);
            can_end |= holds(g->ends, edges[n].far);
        }
    return can_end ? is_kept : NULL;
}

static void connect_places(const Growth *g, Graph *graph) {
    const Index *ix = g->p->ix;
    Edge *edges = allot((g->rows + g->arcs.count) * sizeof(Edge)); /* their ends are nodes as yet */
    int count = 0;
    for (int row = 0; row < g->rows; row++) {
        int near = row ? g->nodes.at[row - 1] : NONE;
        edges[count++] = (Edge){near, g->nodes.at[row], g->gap[row], g->arc[row], g->address[row], row};
        if (g->is_refuted[row]) push(&graph->disputed, near);
    }
    EACH(move, g->arcs) {
        Id arc = HIGH(move);
        edges[count++] = (Edge){near_of(ix, arc), far_of(ix, arc), gap_of(ix, arc), arc, NONE, LOW(move)};
    }
    bool *is_kept = graph->disputed.count ? unrefuted(g, edges, count) : NULL;
    if (is_kept) graph->disputed.count = 0;
    List order = {0};
    for (int n = 0; n < count; n++) {
        if (is_kept && !is_kept[n]) continue;
        push(&order, KEY(edges[n].near, n));
        enter(&graph->nodes, edges[n].near), enter(&graph->nodes, edges[n].far);
    }
    sort(&order), sort(&graph->nodes);
    graph->ends = g->ends;
    graph->edges = allot(order.count * sizeof(Edge));
    graph->leaving = ZEROED(int, graph->nodes.count + 1);
    EACH(key, order) {
        Edge edge = edges[LOW(key)];
        edge.near = position(graph->nodes, edge.near), edge.far = position(graph->nodes, edge.far);
        graph->edges[graph->count++] = edge;
        graph->leaving[edge.near + 1]++;
    }
    for (int place = 0; place < graph->nodes.count; place++)
        graph->leaving[place + 1] += graph->leaving[place];
}

/* As in the builder's `Company`. */
static uint64_t bit_of(Id arc) { return arc == NONE ? 0 : (uint64_t)1 << arc % 64; }

/* Whether a link was in use beside the `others` of its balancer's arcs, where that may matter. */
static bool keeps_company(const Index *ix, Id link, uint64_t others, bool is_crowded) {
    bool is_used = !is_crowded;
    if (!others) return true;
    ROWS(row, under(&ix->company_key, link)) {
        uint64_t arcs = at(&ix->company_arcs, row);
        bool is_with = at(&ix->company_key, row) & 1;
        if (!is_with && others & arcs) return false;
        is_used |= is_with && !(others & ~arcs);
    }
    return is_used;
}

/* Whether a crowded balancer may leave the link out, on the way to a node after its far end. */
static bool is_cut(const Index *ix, const Graph *graph, Id link, int far) {
    ROWS(row, under(&ix->cuts_key, link))
        ROWS(n, edges_from(graph, far)) {
            const Edge *then = &graph->edges[n];
            if (then->arc != NONE && graph->nodes.at[then->far] == LOW(at(&ix->cuts_key, row)))
                return true;
        }
    return false;
}

/* Whether a link came or went in mid-round. */
static bool came_or_went(const Index *ix, Id link) {
    return has(&ix->unused_key, ix->prefixes_tree.length, link);
}

/* Whether a link serves trees that have not met it. */
static bool is_lent(const Growth *g, Id link, int row) {
    return !is_avoided(g, link, row) && !came_or_went(g->p->ix, link);
}

/* Adds one to the last edge's, which are in order but for the reference path's. */
static void name_edge(Graph *graph, Edge *edge, Id address) {
    ROWS(n, edge->addresses)
        if (graph->addresses.at[n] == address) return;
    push(&graph->addresses, address);
    Id *all = graph->addresses.at, n = edge->addresses.stop++;
    for (; n > edge->addresses.start && all[n - 1] != edge->own; n--) {
        if (address != edge->own && all[n - 1] < address) break;
        all[n] = all[n - 1];
    }
    all[n] = address;
}

static void name_edges_from(const Growth *g, Graph *graph, int place) {
    const Pair *p = g->p;
    const Index *ix = p->ix;
    Rows edges = edges_from(graph, place);
    uint64_t arcs = 0;
    int width = 0;
    if (count_of(edges) > 1)
        ROWS(n, edges) {
            arcs |= bit_of(graph->edges[n].arc);
            ROWS(link, under(&ix->bundles_key, graph->edges[n].arc))
                width += !at(&ix->nodes_has_faces, LOW(at(&ix->bundles_key, link)));
        }
    ROWS(n, edges) {
        Edge *edge = &graph->edges[n];
        edge->addresses = (Rows){graph->addresses.count, graph->addresses.count};
        ROWS(link, under(&ix->bundles_key, edge->arc)) {
            Id address = LOW(at(&ix->bundles_key, link));
            if (at(&ix->nodes_has_faces, address)) address = face_of(p, address, NONE);
            else if (!keeps_company(ix, link, arcs & ~bit_of(edge->arc), width > SURE_WIDTH))
                continue;
            else if (for_tree_or_base(p, &ix->unused_key, link)) continue;
            else if (!is_lent(g, link, edge->row) && !flows_toward_tree(p, address)) continue;
            if (address != NONE && !is_cut(ix, graph, link, edge->far))
                name_edge(graph, edge, address);
        }
        /* A reference path is joined by routers, so its own address may be another link's: a last resort. */
        if (edge->own != NONE && !count_of(edge->addresses)) name_edge(graph, edge, edge->own);
    }
}

static Graph graph_of(const Pair *p, const Cells *reference_path, bool takes_base, List traced) {
    Graph graph = {0};
    Growth growth = {p, takes_base, traced};
    if (!p->ix->arcs_key.length || !grow(&growth, reference_path)) return graph;
    connect_places(&growth, &graph);
    for (int place = 0; place < graph.nodes.count; place++) name_edges_from(&growth, &graph, place);
    return graph;
}
