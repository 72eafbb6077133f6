/* Paths behind a per-packet balancer. No link is proved there, so a spine may mix branches. */
#include "_doubts.h"

static bool wavers(const Pair *p, Id address) {
    return for_tree_or_base(p, &p->ix->wavering_key, address);
}

/* The sightings that take turns with those of the path. */
static List merging(const Pair *p, const Cells *cells) {
    const Index *ix = p->ix;
    List found = {0};
    ANSWERING(balancer, cells) {
        if (!count_of(under(&ix->merges_key, cells->at[balancer]))) continue;
        for (int column = balancer + 1; column < cells->length; column++)
            ROWS(row, rows_at(&ix->merges_key, KEY(cells->at[balancer], cells->at[column]))) {
                Id other = at(&ix->merges_other, row);
                /* Past the graft, the base's branches may be other than the tail's. */
                bool is_own = has(&ix->onward_key, p->tree, cells->at[column - 1]);
                bool is_used = is_own ? has(&ix->wavering_key, p->tree, other) : wavers(p, other);
                if (is_used || !ix->wavering_key.length) push(&found, KEY(column, other));
            }
    }
    return found;
}

/* The nodes on the base's spine after the tail has left it. */
static List past_graft(const Pair *p) {
    Pair base = pair_of(p->ix, p->vantage, p->base);
    Cells spine;
    List nodes = {0};
    walk(&base, &spine);
    int graft = graft_of(p->ix, &spine, p->tree);
    ANSWERING(column, &spine)
        if (column > graft) push(&nodes, node_of(p->ix, spine.at[column]));
    return nodes;
}

/* What the vantage met toward the tree's base, behind such a balancer and not past the graft. */
static List scattered(const Pair *p) {
    const Index *ix = p->ix;
    List passed = {0}, tail = {0}, senders = {0}, shared = {0};
    if (!count_of(under(&ix->wavering_key, p->base))) return shared;
    List heard = listen_toward(p, p->base).heard;
    KEEP(met, heard, has(&ix->wavering_key, p->base, LOW(met)));
    if (!heard.count) return heard;
    sort(&heard);

    Pair tree = pair_of(ix, p->vantage, p->tree);
    Cells spine;
    walk(&tree, &spine);
    ANSWERING(column, &spine) {
        push(&passed, node_of(ix, spine.at[column]));
        if (has(&ix->onward_key, p->tree, spine.at[column]))
            push(&tail, node_of(ix, spine.at[column]));
    }
    int graft = graft_of(ix, &spine, p->tree), furthest = 0;
    EACH(met, heard) {
        Id node = node_of(ix, LOW(met));
        if (holds(tail, node)) graft = Py_MIN(graft, HIGH(met));
        if (holds(passed, node) && !holds(senders, LOW(met))) furthest = HIGH(met);
        enter(&senders, LOW(met));
    }
    /* Whatever it met nearer than a router of the tail's own is on the way there. Longer branches
       put a router at later hops too, and shorter ones put those after the graft at earlier hops.
     */
    EACH(met, heard)
        if ((graft < WIDTH && HIGH(met) <= graft) || HIGH(met) < furthest) enter(&shared, LOW(met));
    List past = past_graft(p);
    KEEP(node, past, !holds(passed, node));
    KEEP(met, heard, holds(shared, LOW(met)) && !holds(past, node_of(ix, LOW(met))));
    return heard;
}
