/* Branches that only a pair's own replies show. A *stray* is such a reply from a node that no flow
   of the graph meets at that hop. Strays and *visits* are keys of a hop and an address or node. */
#include "_graph.h"

static List visits_of(const Graph *graph) {
    List reached = {0}, visits = {0};
    if (graph->count) push(&reached, KEY(0, 0));
    EACH(from, reached) {
        if (LOW(from)) push(&visits, KEY(HIGH(from), graph->nodes.at[LOW(from)]));
        ROWS(n, edges_from(graph, LOW(from)))
            if (HIGH(from) < WIDTH)
                enter(&reached, KEY(HIGH(from) + 1 + graph->edges[n].gap, graph->edges[n].far));
    }
    return visits;
}

/* Of those that get to an end, or at least WIDTH if the graph has a cycle. */
static int longest_flow(const Graph *graph) {
    List visits = visits_of(graph);
    int hops = 0;
    EACH(visit, visits)
        if (HIGH(visit) >= WIDTH || holds(graph->ends, LOW(visit)))
            hops = Py_MAX(hops, HIGH(visit));
    return hops;
}

static List strays_of(const Pair *p, const Graph *graph) {
    const Index *ix = p->ix;
    Rows replies = results_of(&ix->replies_key, p->vantage, p->own);
    List strays = {0}, visits = count_of(replies) ? visits_of(graph) : (List){0};
    ROWS(row, replies) {
        Id key = at(&ix->replies_key, row), address = at(&ix->replies_address, row);
        if (outcome_of(key) != TIME_EXCEEDED) continue;
        if (!holds(visits, KEY(hop_of(key), node_of(ix, address))))
            push(&strays, KEY(hop_of(key), address));
    }
    return strays;
}

/* The cheapest way from a visit to a stray. An arc that no flow of its trees took costs one, and
   two if its router has not answered toward them either. */
typedef struct Way {
    Id visit, arc;
    int price;
    struct Way *then, *next; /* on its way, and at its hop */
} Way;

/* The nodes that answered any vantage toward the pair's prefix or its tree's. */
static List nodes_heard(const Pair *p) {
    List nodes = {0};
    for (int n = 0; n < 2; n++)
        ROWS(row, under(&p->ix->responders_key, n ? p->tree : p->prefix))
            push(&nodes, node_of(p->ix, LOW(at(&p->ix->responders_key, row))));
    sort(&nodes);
    return nodes;
}

static void offer_way(Way **ways, Way way) {
    Way *rival = ways[HIGH(way.visit)];
    while (rival && rival->visit != way.visit) rival = rival->next;
    way.next = rival ? rival->next : ways[HIGH(way.visit)];
    if (!rival) *(ways[HIGH(way.visit)] = allot(sizeof way)) = way;
    else if (way.price < rival->price) *rival = way;
}

/* Follows proved links back from a stray to the graph, and adds the arcs of a way of just that
   length, if one turn-off is likelier than all others. Where links merge, it keeps near
   the pair's trees. */
static void trace_back(const Pair *p, const Graph *graph, Id stray, List *traced) {
    const Index *ix = p->ix;
    List visits = visits_of(graph), heard = nodes_heard(p);
    Way *ways[WIDTH] = {0}, *best = NULL;
    bool is_tied = false;
    offer_way(ways, (Way){KEY(HIGH(stray), node_of(ix, LOW(stray)))});
    for (int hop = HIGH(stray); hop > 0; hop--)
        for (Way *way = ways[hop]; way; way = way->next) {
            if (best && way->price > best->price) continue;
            if (holds(visits, way->visit)) {
                is_tied = best && best->price == way->price;
                best = way;
                continue;
            }
            List arcs = {0};
            ROWS(row, under(&ix->ways_in_key, LOW(way->visit))) {
                Id link = LOW(at(&ix->ways_in_key, row)), key = at(&ix->bundles_key, link);
                if (!came_or_went(ix, link) && (way->then || LOW(key) == LOW(stray)))
                    enter(&arcs, HIGH(key));
            }
            EACH(arc, arcs) {
                Id near = near_of(ix, arc), before = hop - 1 - gap_of(ix, arc);
                bool is_open = arcs.count == 1 || holds(graph->nodes, near) || holds(heard, near) ||
                               for_tree_or_base(p, &ix->steps_key, near);
                for (Way *on = way; on; on = on->then) is_open &= LOW(on->visit) != near;
                if (!is_open || before < 1) continue;
                int price = way->price;
                if (!was_taken(ix, p->tree, near, arc) && !was_taken(ix, p->base, near, arc))
                    price += 1 + !holds(heard, near);
                offer_way(ways, (Way){KEY(before, near), arc, price, way});
            }
        }
    for (Way *way = best; best && !is_tied && way->then; way = way->then)
        enter(traced, way->arc);
}

/* A tail's flows were chosen for coming to its graft by one way, and so may seem to shun the base's
   others. The pair's own replies go before that. Those from past the end show a longer branch. */
static Graph widen(const Pair *p, const Cells *reference_path) {
    List traced = {0};
    Graph graph = graph_of(p, reference_path, false, traced);
    List strays = p->loops ? (List){0} : strays_of(p, &graph);
    if (!strays.count || !graph.count) return graph;
    Graph wider = p->base == NONE ? graph : graph_of(p, reference_path, true, traced);
    List fewer = strays_of(p, &wider);
    bool takes_base = fewer.count < strays.count;
    if (takes_base) graph = wider, strays = fewer;

    int longest = longest_flow(&graph);
    sort(&strays);
    EACH(stray, strays)
        if (HIGH(stray) > longest) trace_back(p, &graph, stray, &traced);
    if (!traced.count) return graph;
    wider = graph_of(p, reference_path, takes_base, traced);
    longest = longest_flow(&wider);
    return longest >= HIGH(strays.at[strays.count - 1]) && longest < WIDTH ? wider : graph;
}
