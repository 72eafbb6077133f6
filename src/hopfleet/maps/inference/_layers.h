/* From a graph of branches to a list of hops, through which one whole flow runs. */
#include "_results.h"

/* A flow's price is the sum over its edges. A silent hop hides other flows' answers, so the list
   follows a flow with the least silence. Of those it takes one whose silences raise the least
   misgivings, and of those the longest. */
enum {
    OFF_REFERENCE_PATH = 1,
    MISGIVING = WIDTH,
    SILENCE = WIDTH * WIDTH * WIDTH,
    NO_ADDRESS = SILENCE * WIDTH,
};

/* The cheapest flow that is at a place after so many hops. */
typedef struct Flow {
    int hop, place, price;
    const Edge *edge;
    struct Flow *before, *next; /* on its way, and at its hop */
} Flow;

/* A rank that is lowest where the nearest results met a silence, or else place it. After those come
   the earliest hops: a false branch is mostly a detour. Last are those that the pair's flows avoid. */
static int misgiving(const Results results[3], int column) {
    bool is_avoided = results[OWN].avoided & just(column);
    for (int n = OWN; n <= (is_avoided ? OWN : BASE); n++)
        if (likely_silences(&results[n], results[n].heard) & just(column))
            return 2 * n + !(results[n].missed & just(column));
    return 6 + (is_avoided ? WIDTH : column);
}

static void offer(Flow **flows, Flow *before, const Edge *edge, const Results results[3]) {
    int hop = Py_MIN(before->hop + 1 + edge->gap, WIDTH), price = Py_MIN(before->price, NO_ADDRESS);
    price += OFF_REFERENCE_PATH * (edge->own == NONE) + NO_ADDRESS * !count_of(edge->addresses);
    if (edge->gap) price += SILENCE * edge->gap + MISGIVING * misgiving(results, before->hop);
    Flow *rival = flows[hop];
    while (rival && rival->place != edge->far) rival = rival->next;
    if (!rival) {
        *(rival = allot(sizeof(Flow))) = (Flow){hop, edge->far, price, edge, before, flows[hop]};
        flows[hop] = rival;
    }
    bool wins_tie = rival->before->hop == before->hop && edge < rival->edge;
    if (price < rival->price + wins_tie)
        rival->price = price, rival->edge = edge, rival->before = before;
}

/* The whole flow to list. It has at `least` so many hops, if any has. */
static const Flow *choose(const Graph *graph, Flow **flows, int least) {
    const Flow *chosen = NULL;
    for (int hop = 1; hop < WIDTH; hop++) {
        const Flow *best = NULL;
        for (const Flow *flow = flows[hop]; flow; flow = flow->next) {
            if (flow->price >= NO_ADDRESS || !is_end(graph, flow->place)) continue;
            if (!best || KEY(flow->price, flow->place) < KEY(best->price, best->place)) best = flow;
        }
        if (!best) continue;
        if (!chosen || chosen->hop < least || best->price / MISGIVING <= chosen->price / MISGIVING)
            chosen = best;
    }
    return chosen;
}

/* By place: whether a way on to an end is known. */
static bool *leading_to_an_end(const Graph *graph) {
    bool *leads = ZEROED(bool, graph->nodes.count);
    for (int place = 0; place < graph->nodes.count; place++) leads[place] = is_end(graph, place);
    for (bool has_changed = true; has_changed;) {
        has_changed = false;
        for (const Edge *edge = graph->edges; edge < graph->edges + graph->count; edge++)
            if (leads[edge->far] && !leads[edge->near]) leads[edge->near] = has_changed = true;
    }
    return leads;
}

/* The silent cells at which a router answers on an *open* branch: one that is not known to its end,
   and so could not be listed. */
static Columns beside_open_branches(const Graph *graph, Flow **flows, const Cells *cells) {
    Columns found = 0;
    bool *leads = leading_to_an_end(graph);
    for (int column = 0; column < cells->length; column++)
        for (const Flow *flow = flows[column + 1]; flow; flow = flow->next)
            if (cells->at[column] == SILENT && !leads[flow->place]) found |= just(column);
    return found;
}

/* Replaces the reference path by the listed flow, and returns the sightings of all flows up to its end. A
   graph with a cycle, or without a whole flow, leaves the reference path alone. */
static List lay_out(const Graph *graph, const Results results[3], int least, Cells *cells,
                    Columns *contested) {
    Flow start = {0}, *flows[WIDTH + 1] = {&start};
    List met = {0};
    for (int hop = 0; hop < WIDTH && graph->count; hop++)
        for (Flow *flow = flows[hop]; flow; flow = flow->next)
            ROWS(n, edges_from(graph, flow->place)) {
                const Edge *edge = &graph->edges[n];
                offer(flows, flow, edge, results);
                ROWS(k, edge->addresses) push(&met, KEY(hop + edge->gap, graph->addresses.at[k]));
            }
    const Flow *flow = flows[WIDTH] ? NULL : choose(graph, flows, least);
    if (!flow) return (List){0};
    cut(cells, 0);
    pad(cells, flow->hop, SILENT);
    for (; flow->hop; flow = flow->before)
        cells->at[flow->hop - 1] = graph->addresses.at[flow->edge->addresses.start];
    if (passes(cells, SILENT)) *contested = beside_open_branches(graph, flows, cells);
    KEEP(sighting, met, HIGH(sighting) < cells->length);
    return met;
}
