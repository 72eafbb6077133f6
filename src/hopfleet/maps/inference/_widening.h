/* The arcs that a pair's flows take beside its reference path. journal/paths/branches.md has the reasons. */
#include "_reference_path.h"
#include <math.h>

enum { REACH = 6 }; /* nodes ahead that an arc is known to lead to */
/* In nats. A true branch that is left out costs little, and a false one the whole path. */
enum { VETO = 2 };

/* A *row* is an answering hop of the reference path. A *move* is the key of a node or an arc, and of the
   first row that lies ahead of it. */
typedef struct {
    const Pair *p;
    bool takes_base; /* all its measured steps, even those that the tree's flows seem to shun */
    List traced;     /* arcs that lead to the pair's own replies */
    int rows;
    int graft; /* the last row into which the base leads */
    int address[WIDTH], gap[WIDTH], arc[WIDTH];
    bool is_refuted[WIDTH]; /* flows were seen to take only other arcs */
    List nodes;             /* the rows', and then those beside them */
    List arcs;              /* moves beside the reference path; their row is `rows` until they lead back */
    List ends;              /* the nodes at which flows end */
} Growth;

/* Only a whole reference path that passes no node twice can be widened. */
static bool plant(Growth *g, const Cells *cells) {
    const Index *ix = g->p->ix;
    int next = 0;
    if (!is_complete(cells)) return false;
    ANSWERING(column, cells) {
        Id address = cells->at[column], node = node_of(ix, address);
        int row = g->rows++;
        if (enter(&g->nodes, node) != row) return false;
        g->address[row] = address;
        g->gap[row] = column - next;
        g->arc[row] = row ? arc_between(ix, g->nodes.at[row - 1], node, g->gap[row]) : NONE;
        next = column + 1;
    }
    for (; g->graft < g->rows && g->p->base != NONE; g->graft++) {
        Id address = g->address[g->graft], node = g->nodes.at[g->graft];
        if (has(&ix->onward_key, g->p->tree, address)) break;
        if (at(&ix->nodes_has_faces, address) && has(&ix->steps_key, g->p->tree, node)) break;
    }
    if (g->rows) push(&g->ends, g->nodes.at[g->rows - 1]);
    return g->rows;
}

static Id width_of(const Index *ix, Id arc) { return count_of(under(&ix->bundles_key, arc)); }

/* Whether many flows toward the tree, or it and its base, left the arc's node, and none by it. */
static bool is_shunned(const Pair *p, Id arc) {
    const Index *ix = p->ix;
    Id flows = 0, widest = 1, trees[] = {p->tree, p->base};
    for (int n = 0; n < 2 && ix->steps_flows.length; n++) {
        Id width = 0;
        ROWS(row, rows_at(&ix->steps_key, KEY(trees[n], near_of(ix, arc)))) {
            if (!at(&ix->steps_measured, row)) continue;
            if (at(&ix->steps_arc, row) == arc) return false;
            flows += at(&ix->steps_flows, row);
            width += width_of(ix, at(&ix->steps_arc, row));
        }
        widest = Py_MAX(widest, width);
        if (flows > 1 && (flows - 1) * log1p((double)width_of(ix, arc) / widest) >= VETO)
            return true;
    }
    return false;
}

/* Whether the flows of all trees keep off a link, on their way to one of the reference path's next nodes. */
static bool is_avoided(const Growth *g, Id link, int row) {
    const Index *ix = g->p->ix;
    Id key = at(&ix->bundles_key, link), node = near_of(ix, HIGH(key));
    for (int ahead = row; ahead < Py_MIN(row + REACH, g->rows); ahead++) {
        Rows exits = rows_at(&ix->exits_key, KEY(node, g->nodes.at[ahead]));
        bool is_used = !count_of(exits);
        ROWS(n, exits) is_used |= at(&ix->exits_link, n) == link;
        if (!is_used) return true;
    }
    return false;
}

/* The same for all links of an arc, which may be NONE. */
static bool is_barred(const Growth *g, Id arc, int row) {
    ROWS(link, under(&g->p->ix->bundles_key, arc))
        if (!is_avoided(g, link, row)) return false;
    return true;
}

/* Adds the other sides of the diamonds that begin with this arc and end on the reference path. */
static void add_twins(const Growth *g, Id arc, int row, List *twins) {
    const Index *ix = g->p->ix;
    if (!count_of(under(&ix->forks_key, arc))) return;
    for (int ahead = row; ahead < Py_MIN(row + REACH, g->rows); ahead++)
        ROWS(fork, rows_at(&ix->forks_key, KEY(arc, g->nodes.at[ahead])))
            push(twins, KEY(at(&ix->forks_arc, fork), ahead));
}

static bool are_twins(const Growth *g, Id one, Id other, int row) {
    List twins = {0};
    add_twins(g, one, row, &twins);
    EACH(twin, twins)
        if (HIGH(twin) == other) return true;
    return false;
}

/* Adds the arcs that flows were seen to take from the node before this row. A step that was only
   inferred is no reason to leave a reference path. */
static void add_measured(Growth *g, Id tree, int row, List *taken) {
    const Index *ix = g->p->ix;
    ROWS(step, rows_at(&ix->steps_key, KEY(tree, g->nodes.at[row - 1]))) {
        Id arc = at(&ix->steps_arc, step);
        if (arc == NONE && tree == g->p->tree) push(&g->ends, g->nodes.at[row - 1]);
        if (arc == NONE || !at(&ix->steps_measured, step)) continue;
        if (tree == g->p->tree || g->takes_base || !is_shunned(g->p, arc))
            push(taken, KEY(arc, row));
    }
}

/* Adds the base's steps from a node before its last network, where all its tails go alike. */
static void add_outer(const Growth *g, Id node, int row, List *moves) {
    const Index *ix = g->p->ix;
    ROWS(step, rows_at(&ix->outer_key, KEY(g->p->base, node)))
        push(moves, KEY(at(&ix->outer_arc, step), row));
}

/* Marks the rows whose arc is neither among the steps that were taken nor among their twins. */
static void refute(Growth *g, List taken) {
    EACH(move, taken) g->is_refuted[LOW(move)] = true;
    EACH(move, taken) g->is_refuted[LOW(move)] &= HIGH(move) != g->arc[LOW(move)];
    EACH(move, taken) {
        int row = LOW(move);
        if (!g->is_refuted[row] || is_barred(g, g->arc[row], row)) continue;
        List twins = {0};
        add_twins(g, HIGH(move), row, &twins);
        EACH(twin, twins) g->is_refuted[row] &= HIGH(twin) != g->arc[row];
        /* A reply from an address with several ways in is no step, but may be by this one. */
        g->is_refuted[row] &= !for_tree_or_base(g->p, &g->p->ix->responders_key, g->address[row]);
    }
}

/* Adds the way on from a node that the tree does not have, by other trees' ways to the reference path.

   Before the graft, the base's ways count. Others part with this tree somewhere, so one arc must
   lead both furthest along the reference path and to more of its nodes, and the base must not take another.
   The sides of a diamond count as one. Or else the branch is left open. */
static void add_guesses(const Growth *g, Id node, int row, List *guesses) {
    const Index *ix = g->p->ix;
    List leads = {0}, in_base = {0};
    for (int ahead = row; ahead < g->rows; ahead++)
        ROWS(lead, rows_at(&ix->leads_key, KEY(node, g->nodes.at[ahead])))
            push(&leads, KEY(at(&ix->leads_arc, lead), ahead));
    if (!leads.count) return;
    Id furthest = LOW(leads.at[leads.count - 1]), best = NONE;
    int most = 0, votes = 0, choices = 0;
    sort(&leads);
    for (int n = 0; n < leads.count; n++) {
        Id lead = leads.at[n];
        votes++;
        if (n + 1 < leads.count && HIGH(leads.at[n + 1]) == HIGH(lead)) continue;
        bool is_twin = votes == most && best != NONE && are_twins(g, best, HIGH(lead), row);
        if (votes >= most && !is_twin)
            best = votes > most && LOW(lead) == furthest ? HIGH(lead) : NONE;
        most = Py_MAX(most, votes);
        votes = 0;
        leads.at[choices++] = HIGH(lead);
    }
    leads.count = choices;
    /* Any way may cross the reference path once. It has joined if it stays for another node, or ends. */
    if (most == 1 && furthest < g->rows - 1) best = NONE;
    ROWS(step, rows_at(&ix->steps_key, KEY(g->p->base, node)))
        push(&in_base, at(&ix->steps_arc, step));
    EACH(arc, leads)
        if (in_base.count ? holds(in_base, arc) && (arc == best || row <= g->graft) : arc == best)
            push(guesses, KEY(arc, row));
}

static bool has_arc(const Growth *g, Id arc) {
    for (int row = 0; row < g->rows; row++)
        if (g->arc[row] == arc) return true;
    EACH(move, g->arcs)
        if (HIGH(move) == arc) return true;
    return false;
}

/* Adds these arcs, and a way on from each node that is new. */
static void follow(Growth *g, List moves) {
    const Index *ix = g->p->ix;
    while (moves.count) {
        List fresh = {0}, guesses = {0};
        EACH(move, moves) {
            if (has_arc(g, HIGH(move))) continue;
            push(&g->arcs, KEY(HIGH(move), g->rows));
            Id far = far_of(ix, HIGH(move));
            if (!holds(g->nodes, far)) push(&g->nodes, far), push(&fresh, KEY(far, LOW(move)));
        }
        sort(&fresh);
        moves.count = 0;
        EACH(move, fresh) {
            Rows steps = rows_at(&ix->steps_key, KEY(g->p->tree, HIGH(move)));
            add_outer(g, HIGH(move), LOW(move), &moves);
            if (!count_of(steps)) add_guesses(g, HIGH(move), LOW(move), &guesses);
            ROWS(step, steps) {
                Id arc = at(&ix->steps_arc, step);
                if (arc == NONE) push(&g->ends, HIGH(move));
                else push(&moves, KEY(arc, LOW(move)));
            }
        }
        extend(&moves, guesses);
    }
}

/* The twins of the arcs that are newly known to lead back to the reference path, or to an earlier row. */
static List rejoin(Growth *g) {
    List twins = {0}, edges = {0};
    int *rows = allot(g->nodes.count * sizeof(int));
    for (int n = 0; n < g->nodes.count; n++) rows[n] = Py_MIN(n, g->rows);
    sort(&g->arcs);
    EACH(move, g->arcs) {
        Id near = near_of(g->p->ix, HIGH(move)), far = far_of(g->p->ix, HIGH(move));
        push(&edges, KEY(position(g->nodes, near), position(g->nodes, far)));
    }
    for (bool has_changed = true; has_changed;) {
        has_changed = false;
        EACH(edge, edges)
            if (HIGH(edge) >= g->rows && rows[LOW(edge)] < rows[HIGH(edge)])
                rows[HIGH(edge)] = rows[LOW(edge)], has_changed = true;
    }
    for (int n = 0; n < edges.count; n++) {
        Id arc = HIGH(g->arcs.at[n]), row = rows[LOW(edges.at[n])];
        if (row < LOW(g->arcs.at[n])) add_twins(g, arc, row, &twins);
        g->arcs.at[n] = KEY(arc, row);
    }
    return twins;
}

static bool grow(Growth *g, const Cells *reference_path) {
    List moves = {0}, twins = {0};
    if (!plant(g, reference_path)) return false;
    for (int row = 1; row < g->rows; row++) add_measured(g, g->p->tree, row, &moves);
    for (int row = 1; row < g->rows && row <= g->graft; row++)
        add_measured(g, g->p->base, row, &moves);
    refute(g, moves);
    for (int row = g->graft + 1; row < g->rows; row++)
        add_outer(g, g->nodes.at[row - 1], row, &moves);
    for (int row = 1; row < g->rows; row++)
        if (!g->is_refuted[row]) add_twins(g, g->arc[row], row, &twins);
    for (;; twins = rejoin(g), moves.count = 0) {
        EACH(twin, twins)
            if (!has_arc(g, HIGH(twin)) && !is_shunned(g->p, HIGH(twin)) &&
                !is_barred(g, HIGH(twin), LOW(twin)))
                push(&moves, twin);
        if (!moves.count) break;
        follow(g, moves);
    }
    EACH(arc, g->traced) push(&moves, KEY(arc, 0));
    follow(g, moves);
    return true;
}
