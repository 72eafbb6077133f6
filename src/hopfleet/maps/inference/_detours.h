/* Whether a pair has a way round all the parts that it crosses.

   Hops cannot tell where an address lies: after branches of unequal length, a router shares a hop
   with the one before it. So all of the map's links between the addresses that the pair is known to
   meet are followed, the doubtful ones too. */
#include "_crossing.h"

/* More marks on an address, beside its roles. */
enum { LEADS_IN = 64, BEYOND = 128, REACHED = 256, REJOINS = 512, FOUND = 1024 };
enum { ENTERED = BARRED | FAR, PAST = ENTERED | BEYOND };

typedef struct {
    List addresses, nodes;
    List places; /* by address: the position of its node */
    List links;  /* keys of a place and the position of an address */
    int *marks;  /* by address */
} Neighbours;

/* `met` are keys of a hop, which is 0 where it is not known, and an address. */
static Neighbours neighbours_among(const Index *ix, const Subject *s, List met) {
    Neighbours n = {0};
    List first = {0}, last = {0}, steady = {0}, joined = {0};
    EACH(key, met) {
        int place = enter(&n.nodes, node_of(ix, LOW(key)));
        if (enter(&n.addresses, LOW(key)) == n.places.count) push(&n.places, place);
        if (place == first.count) push(&first, WIDTH), push(&last, 0);
        if (HIGH(key)) first.at[place] = Py_MIN(first.at[place], HIGH(key));
        last.at[place] = Py_MAX(last.at[place], HIGH(key));
    }
    for (int head = 0; head < n.addresses.count; head++)
        ROWS(row, under(&s->subject_inlets, n.addresses.at[head])) {
            Id inlet = LOW(at(&s->subject_inlets, row)), tail = position(n.nodes, inlet >> 1);
            if (tail == NONE || tail == n.places.at[head]) continue;
            if (inlet & 1) push(&n.links, KEY(tail, head));
            else push(&steady, KEY(tail, head)), push(&joined, KEY(tail, n.places.at[head]));
        }
    EACH(link, steady) { /* other pairs may use one in the opposite direction */
        Id tail = HIGH(link), head = n.places.at[LOW(link)];
        bool is_back = last.at[head] && last.at[tail] && last.at[head] < first.at[tail];
        if (!is_back || !holds(joined, KEY(head, tail))) push(&n.links, link);
    }
    n.marks = ZEROED(int, n.addresses.count);
    return n;
}

static bool *places_with(const Neighbours *n, int marks) {
    bool *found = ZEROED(bool, n->nodes.count);
    for (int k = 0; k < n->addresses.count; k++) found[n->places.at[k]] |= !!(n->marks[k] & marks);
    return found;
}

static void mark_places(const Neighbours *n, const bool *chosen, int mark) {
    for (int k = 0; k < n->addresses.count; k++) n->marks[k] |= chosen[n->places.at[k]] * mark;
}

/* Marks the addresses that lead to one with any of the `goals`. */
static void mark_leading_to(const Neighbours *n, int goals, int mark) {
    bool *leads = ZEROED(bool, n->nodes.count);
    for (bool has_changed = true; has_changed;) {
        has_changed = false;
        for (int k = n->links.count - 1; k >= 0; k--) {
            Id tail = HIGH(n->links.at[k]), head = LOW(n->links.at[k]);
            if (!leads[tail] && (n->marks[head] & goals || leads[n->places.at[head]]))
                leads[tail] = has_changed = true;
        }
    }
    mark_places(n, leads, mark);
}

/* Marks the addresses that one with any of the `sources` leads to. */
static void mark_led_to(const Neighbours *n, int sources, int mark) {
    bool *leads = places_with(n, sources);
    for (bool has_changed = true; has_changed;) {
        has_changed = false;
        EACH(link, n->links) {
            if (!leads[HIGH(link)]) continue;
            n->marks[LOW(link)] |= mark;
            has_changed |= !leads[n->places.at[LOW(link)]];
            leads[n->places.at[LOW(link)]] = true;
        }
    }
}

/* Marks which addresses lie before the parts, as LEADS_IN, and which BEYOND them. */
static void take_bearings(const Neighbours *n, const Subject *s, List parts) {
    for (int k = 0; k < n->addresses.count; k++) {
        int *marks = &n->marks[k];
        EACH(part, parts) *marks |= roles_in(s, part, n->addresses.at[k]);
        if (*marks & BEFORE) *marks |= LEADS_IN;
        if (*marks & AFTER && !(*marks & BARRED)) *marks |= BEYOND;
    }
    mark_led_to(n, AFTER, BEYOND);
    mark_places(n, places_with(n, NEAR), LEADS_IN);
    mark_leading_to(n, LEADS_IN, LEADS_IN);
    for (int k = 0; k < n->addresses.count; k++)
        if (n->marks[k] & BARRED) n->marks[k] &= ~LEADS_IN;
}

/* The addresses on a way that parts before the subject, and does not lead to it. That way is back
   after it, or ends at the prefix's last router or at a balancer's other one. */
static List detours(const Pair *p, const Subject *s, const Neighbours *n) {
    Id last_hop = at(&p->ix->prefixes_last_hop, p->prefix);
    List found = {0};
    mark_led_to(n, LEADS_IN, REACHED);
    mark_places(n, places_with(n, BEYOND), FOUND);
    mark_leading_to(n, FOUND, REJOINS);
    for (int k = 0; k < n->addresses.count; k++) {
        Id address = n->addresses.at[k];
        if (!(n->marks[k] & REACHED) || n->marks[k] & (LEADS_IN | PAST)) continue;
        bool is_last = last_hop != NONE && node_of(p->ix, last_hop) == node_of(p->ix, address);
        if (n->marks[k] & REJOINS || is_last || at(&s->subject_is_terminal, address))
            push(&found, address);
    }
    return found;
}

/* Whether a whole way of the graph avoids the subject. */
static bool can_avoid(const Subject *s, const Graph *graph, const Neighbours *n) {
    int *marks = ZEROED(int, graph->addresses.count), *at_place = ZEROED(int, graph->nodes.count);
    List reached = {0};
    for (int e = 0; e < graph->count; e++)
        ROWS(k, graph->edges[e].addresses) {
            int known = position(n->addresses, graph->addresses.at[k]);
            at_place[graph->edges[e].far] |= marks[k] = known == NONE ? 0 : n->marks[known];
        }
    if (graph->count) push(&reached, 0);
    EACH(place, reached) {
        /* A flow that was last heard before the subject has not gone round it. */
        if (is_end(graph, place) && !(at_place[place] & LEADS_IN)) return true;
        if (at_place[place] & BARRED) continue;
        ROWS(e, edges_from(graph, place))
            ROWS(k, graph->edges[e].addresses) {
                const Edge *edge = &graph->edges[e];
                List crossed = {0};
                if (marks[k] & FAR) add_link(s, graph, edge, graph->addresses.at[k], &crossed);
                /* Behind a per-packet balancer, a reference path may mix branches and so skip a router. */
                bool skips = edge->arc == NONE && at_place[place] & LEADS_IN && marks[k] & PAST;
                if (!(marks[k] & BARRED || crossed.count || skips)) enter(&reached, edge->far);
            }
    }
    return false;
}

enum { NOT_CROSSING, NO_WAY_ROUND, INFERRED_WAY_ROUND, SEEN_WAY_ROUND };

/* Also counts the `flows` toward the pair's trees that met the subject. */
static int way_round(const Pair *p, const Subject *s, Crossing c, Id *flows) {
    const Index *ix = p->ix;
    if (!c.parts.count) return NOT_CROSSING;
    Rows own = results_of(&ix->replies_key, p->vantage, p->own);
    List met = {0};
    EACH(sighting, c.listed) push(&met, sighting + KEY(1, 0));
    ROWS(row, own)
        push(&met, KEY(hop_of(at(&ix->replies_key, row)), at(&ix->replies_address, row)));
    EACH(address, c.graph.addresses)
        if (address >= 0) push(&met, KEY(0, address));
    Neighbours n = neighbours_among(ix, s, met);
    take_bearings(&n, s, c.parts);
    for (int k = 0; k < n.addresses.count; k++)
        if (n.marks[k] & (ROUTER | FAR)) *flows += flows_toward_tree(p, n.addresses.at[k]);
    List aside = detours(p, s, &n);
    /* A reply from before or after the subject's hops says nothing of what lies at those. */
    List its_hops = {0}, far_hops = {0};
    EACH(key, met) {
        int marks = n.marks[position(n.addresses, LOW(key))];
        if (marks & (ROUTER | NEAR)) enter(&its_hops, HIGH(key));
        else if (marks & FAR) enter(&far_hops, HIGH(key));
    }
    ROWS(row, own) {
        Id key = at(&ix->replies_key, row), address = at(&ix->replies_address, row);
        bool is_other = holds(its_hops, hop_of(key))
                            ? !at(&s->subject_is_kin, address)
                            : holds(far_hops, hop_of(key)) && !at(&s->subject_is_twin, address);
        /* Behind a per-packet balancer, the hop of a reply does not tell which way it came. */
        if (outcome_of(key) != LATE && is_other && holds(aside, address) && !wavers(p, address))
            return SEEN_WAY_ROUND;
    }
    return aside.count || can_avoid(s, &c.graph, &n) ? INFERRED_WAY_ROUND : NO_WAY_ROUND;
}
