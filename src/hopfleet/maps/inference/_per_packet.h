/* Paths behind a per-packet balancer. No link is proved there, so a reference path may mix branches. */
#include "_doubts.h"

static bool wavers(const Pair *p, Id address) {
    return for_tree_or_base(p, &p->ix->wavering_key, address);
}

/* Other vantages' sightings, as this one would have had them. */
static List as_seen(const Pair *p, List sightings) {
    List found = {0};
    if (!has_branches(p->ix)) return sightings;
    EACH(met, sightings) {
        Id address = LOW(met);
        if (at(&p->ix->nodes_has_faces, address)) address = face_of(p, address, NONE);
        if (address != NONE) push(&found, KEY(HIGH(met), address));
    }
    return found;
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

/* The nodes on the base's reference path after the tail has left it. */
static List past_graft(const Pair *p) {
    Pair base = pair_of(p->ix, p->vantage, p->base);
    Cells reference_path;
    List nodes = {0};
    walk(&base, &reference_path);
    int graft = graft_of(p->ix, &reference_path, p->tree);
    ANSWERING(column, &reference_path)
        if (column > graft) push(&nodes, node_of(p->ix, reference_path.at[column]));
    return nodes;
}

/* The sightings past the reference path's steady routers, from all vantages toward a tree. */
static List scatter_toward(const Index *ix, const Cells *reference_path, Id tree) {
    List found = {0};
    ANSWERING(column, reference_path)
        ROWS(row, rows_at(&ix->scatter_key, KEY(tree, node_of(ix, reference_path->at[column]))))
            push(&found, KEY(column + at(&ix->scatter_hops, row), at(&ix->scatter_address, row)));
    KEEP(met, found, HIGH(met) < MAX_HOP_LIMIT);
    sort(&found);
    return found;
}

/* The base's addresses that lie past all that answered toward the tail too. A short branch brings
   them to early hops, so only the furthest sightings tell the order. */
static List past_shared(const Pair *p, const Cells *reference_path) {
    const Index *ix = p->ix;
    List shared = {0}, found = {0};
    if (p->loops || !count_of(under(&ix->scatter_key, p->base))) return found;
    List base = scatter_toward(ix, reference_path, p->base);
    int furthest = 0;
    EACH(met, base)
        if (has(&ix->wavering_key, p->tree, LOW(met))) enter(&shared, node_of(ix, LOW(met)));
    EACH(met, base)
        if (holds(shared, node_of(ix, LOW(met)))) furthest = HIGH(met);
    EACH(met, base)
        if (furthest && HIGH(met) > furthest) enter(&found, LOW(met));
    return found;
}

static bool strays_into_base(const Pair *p, const Cells *reference_path) {
    List beyond = past_shared(p, reference_path);
    EACH(address, beyond)
        if (passes(reference_path, address)) return true;
    return false;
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
    Cells reference_path;
    walk(&tree, &reference_path);
    ANSWERING(column, &reference_path) {
        push(&passed, node_of(ix, reference_path.at[column]));
        if (has(&ix->onward_key, p->tree, reference_path.at[column]))
            push(&tail, node_of(ix, reference_path.at[column]));
    }
    int graft = graft_of(ix, &reference_path, p->tree), furthest = 0;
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

static bool has_scatter(const Pair *p) {
    return !p->loops && count_of(under(&p->ix->scatter_key, p->tree));
}

/* Whether a reference path takes a router of its base's alone, misses its last hop, or leaves its steady
   part by an unproved silence. */
static bool seems_mixed(const Pair *p, const Cells *reference_path) {
    Id last_hop = at(&p->ix->prefixes_last_hop, p->prefix), near = NONE;
    int next = 0;
    if (strays_into_base(p, reference_path)) return true;
    ANSWERING(column, reference_path) {
        Id node = node_of(p->ix, reference_path->at[column]);
        if (column > next && near != NONE && has(&p->ix->scatter_key, p->tree, near) &&
            arc_between(p->ix, near, node, column - next) == NONE)
            return true;
        if (last_hop == NONE || may_be_one_router(p->ix, reference_path->at[column], last_hop)) return false;
        near = node, next = column + 1;
    }
    return true;
}

/* Replaces the rest of a reference path by such sightings, which it returns, up to the nearest of its last
   hop. It returns none if they do not get there. */
static List rebuild(const Pair *p, Cells *reference_path) {
    const Index *ix = p->ix;
    Id last_hop = at(&ix->prefixes_last_hop, p->prefix);
    List found = scatter_toward(ix, reference_path, p->tree), base = scatter_toward(ix, reference_path, p->base);
    List shared = {0}, beyond = past_shared(p, reference_path);
    int graft = 0, end = WIDTH;
    /* The base's count as far as the tail is known to share its routers. */
    KEEP(met, base, !holds(beyond, LOW(met)));
    EACH(met, base) {
        bool is_own = has(&ix->wavering_key, p->tree, LOW(met));
        is_own |= has(&ix->onward_key, p->tree, LOW(met));
        if (is_own && !holds(shared, LOW(met))) push(&shared, LOW(met)), graft = HIGH(met);
    }
    EACH(met, base)
        if (HIGH(met) < graft || holds(shared, LOW(met))) push(&found, met);
    sort(&found);
    EACH(met, found)
        if (last_hop != NONE && node_of(ix, LOW(met)) == node_of(ix, last_hop))
            end = Py_MIN(end, HIGH(met));
    if (end == WIDTH) return (List){0};
    KEEP(met, found, HIGH(met) <= end);
    cut(reference_path, HIGH(found.at[0]));
    EACH(met, found) {
        pad(reference_path, HIGH(met), UNKNOWN);
        pad(reference_path, HIGH(met) + 1, LOW(met));
        if (node_of(ix, LOW(met)) == node_of(ix, last_hop)) reference_path->at[end] = LOW(met);
    }
    show_faces(p, reference_path);
    return found;
}
